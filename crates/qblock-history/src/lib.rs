//! Linearizability checker for the reads and writes of a block device.
//!
//! Each 64 KiB block is one register of sixteen pages, so a history passes only if every page is
//! linearizable and every request is atomic within each block. A write stores one value, unique in
//! its block, in each of its pages; [`fill_pages`] and [`decode_pages`] convert values to and from
//! bytes. The crate shares no code with the product that it checks.
//!
//! ```
//! use qblock_history::{Action, History, Outcome, Request};
//!
//! let mut history = History::default();
//! let write = Action::Write { value: 7, page_count: 2, outcome: Outcome::Acknowledged };
//! history.requests.push(Request::new(0, 15, 10..=20, write));
//! history.requests.push(Request::new(0, 14, 30..=40, Action::Read { values: vec![0, 7, 7] }));
//! assert!(history.find_violations().is_empty());
//! ```

mod block;
mod content;
mod history;
mod search;

pub use block::{Violation, ViolationKind};
pub use content::{CorruptPage, decode_pages, fill_pages};
pub use history::{Action, History, Outcome, Request};

pub const PAGE_BYTES: usize = 4096;
pub const PAGES_PER_BLOCK: usize = 16;
