//! Verified NBD load generator.
//!
//! Every written page is unique and incompressible, and every read is checked against the writes
//! that were acknowledged before it was sent.

mod content;
mod echo;
mod error;
mod generator;
mod pacing;
mod report;
mod search;
mod timer;
mod volume;
mod worker;
mod workload;

pub use content::ContentGenerator;
pub use echo::{EchoClient, start_echo_server};
pub use error::LoadError;
pub use generator::{LoadGenerator, Target};
pub use report::{LatencySummary, PhaseReport, SecondReport};
pub use search::{RateSearch, RateSearchReport};
pub use timer::Timer;
pub use workload::{Pacing, Phase, Workload, sample_pages};
