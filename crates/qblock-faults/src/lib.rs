//! Records what NBD clients send and receive while real processes fail, and checks the record.
//!
//! The harness knows a cluster only through NBD, the command line and the process directories, so
//! it can check any build. Its futures are not `Send`, and need no `LocalSet`.

mod churn;
mod command;
mod disk;
mod injection;
mod local;
mod recorder;
mod run;
mod session;
mod workload;

pub use local::{LocalOptions, run_local_cluster};
pub use run::{RecordOptions, Report, record_cluster};
