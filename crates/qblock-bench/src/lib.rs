//! Verified NBD load generator.
//!
//! Every written page is unique and incompressible, and every read is checked against the writes
//! that were acknowledged before it was sent.

mod content;
mod error;
mod generator;
mod report;
mod search;
mod timer;
mod volume;
mod worker;
mod workload;

pub use content::ContentGenerator;
pub use error::LoadError;
pub use generator::{LoadGenerator, Target};
pub use report::{LatencySummary, PhaseReport, SecondReport};
pub use search::{RateSearch, RateSearchReport};
pub use timer::Timer;
pub use workload::{Pacing, Phase, Workload, sample_pages};
