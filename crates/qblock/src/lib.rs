//! The `qblock` command line.

mod authority;
mod commands;
mod config_file;
mod data_directory;
mod earlier_release;
mod export_uri;
mod gateway_signals;
mod image;
mod log_limit;
mod log_writer;
mod monitor;
mod process_report;
mod restore_marker;
mod runtime_directory;
mod service;

pub use commands::run_command_line;
use qblock_console::{output, units};
pub use qblock_launcher as launcher;
use qblock_launcher::provisioning;
