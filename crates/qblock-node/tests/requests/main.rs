//! Sends single protocol messages to real nodes, including ones that no client would send.

mod credits;
mod durability;
mod floors;
mod harness;
mod listing;
mod patches;
mod pushed_state;
mod reclamation;
mod retention;
mod staging;
mod two_phase;
mod voting;
