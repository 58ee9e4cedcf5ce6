//! Directed tests of the volume client against simulated nodes and controllers.

mod admin;
mod allocation;
mod attachment;
mod certificates;
mod discard_space;
mod fencing;
mod flatten;
mod group_rebuild;
mod layer_space;
mod model;
mod names;
mod open_volumes;
mod outages;
mod partial_writes;
mod pauses;
mod pending_limits;
mod pools;
mod racing_reads;
mod read_copies;
mod replication;
mod requests;
mod space;
mod stalls;
mod support;
mod write_back;
mod write_deadline;
