//! The `qblock` command line, and the launcher of local clusters.

mod authority;
mod commands;
mod config_file;
mod data_directory;
mod image;
pub mod launcher;
mod monitor;
mod output;
mod process_report;
mod provisioning;
mod service;
mod units;

pub use commands::run_command_line;
