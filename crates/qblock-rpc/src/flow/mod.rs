//! Flow control: when a request is sent, but never what it contains.
//!
//! A node grants each volume the same window ([`WindowGrantor`]), and appends it to its replies.
//! A caller also limits each connection by the delay outside the node (`path`). Requests beyond
//! either window wait in the caller, in one queue for each volume (`scheduler`, `volume_queue`).
//! These structs perform no I/O and read no clock.

mod feedback;
mod grantor;
mod heavy_volume;
mod path;
mod scheduler;
mod sharing;
mod speed;
mod volume_queue;
mod window;

pub(crate) use feedback::Feedback;
pub(crate) use grantor::Arrival;
pub use grantor::WindowGrantor;
pub use scheduler::{FlowStatus, FlowTotals};
pub(crate) use scheduler::{Scheduler, SchedulerAction};
pub(crate) use volume_queue::LagTicket;

#[cfg(test)]
mod tests;
