//! What all commands share: global options, units, output and termination signals.

mod options;
pub mod output;
mod termination;
pub mod units;

pub use options::GlobalOptions;
pub use termination::{listen_for_signals, listen_for_termination};
