//! Requests and replies, one module per subject.

pub mod authority;
pub mod block;
pub mod change;
pub mod control;
pub mod demand;
pub mod floor;
pub mod inspect;
pub mod lag;
pub mod link;
pub mod pending_limit;
pub mod position;
pub mod relay;
pub mod repair;
pub mod rows;
pub mod session;
pub mod traffic;
pub mod upgrade;
mod volume_list;
