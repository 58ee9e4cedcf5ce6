//! Tests of the controllers through their messages.

mod attachment;
mod catalog;
mod claims;
mod cluster_restore;
mod deletion;
mod group;
mod harness;
mod history;
mod links;
mod losses;
mod node;
mod placement;
mod raft;
mod recovery;
mod trash;
mod updates;
