//! Sends single protocol messages to real nodes, including ones that no client would send.

mod credits;
mod durability;
mod floors;
mod harness;
mod listing;
mod patches;
mod pending_limits;
mod pushed_state;
mod reclamation;
mod staging;
mod start;
mod two_phase;
mod voting;
