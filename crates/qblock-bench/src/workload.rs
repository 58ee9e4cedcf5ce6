//! Request mixes and pacing.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

/// Request sizes in pages, with their percentages.
const SIZE_WEIGHTS: [(usize, u32); 6] = [(1, 45), (2, 15), (4, 15), (16, 20), (64, 4), (256, 1)];
pub(crate) const MAX_REQUEST_PAGES: usize = 256;
pub(crate) const WRITES_PER_FLUSH: u32 = 8;
const ZIPF_EXPONENT: f64 = 0.99;
/// A prime above any page count, so multiplying by it permutes the pages of a volume.
const PERMUTATION_PRIME: u128 = 0x9e37_79b9_7f4a_7c55;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Workload {
    /// Three writes per read, of 4 KiB to 1 MiB, at Zipf-distributed page offsets. Every fifth
    /// volume gets 16 times the load of the others.
    Workstation,
    /// Reads with the sizes and offsets of `Workstation`, spread evenly over the volumes.
    ReadOnly,
    /// Sequential 64 KiB writes that continue from each volume's previous position.
    SequentialWrite,
    /// Like `SequentialWrite`, but the first out-of-space error ends the phase.
    Growth,
    /// Aligned writes of `page_count` pages, at most 1 MiB, at uniformly distributed offsets.
    RandomWrite { page_count: usize },
    /// Like `RandomWrite`, but reads.
    RandomRead { page_count: usize },
    /// Every volume reads the same sequence of offsets, with the sizes of `Workstation`.
    Boot,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pacing {
    /// Poisson arrivals. Latency counts from the scheduled send time.
    OpenLoop { requests_per_second: f64 },
    /// A fixed number of requests in flight over all volumes.
    ClosedLoop { depth: usize },
}

#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub workload: Workload,
    pub pacing: Pacing,
    pub duration: Duration,
}

impl Workload {
    pub fn get_volume_weight(self, volume_index: usize) -> f64 {
        if self == Self::Workstation && volume_index.is_multiple_of(5) { 16.0 } else { 1.0 }
    }

    pub fn get_write_probability(self) -> f64 {
        match self {
            Self::Workstation => 0.75,
            Self::ReadOnly | Self::RandomRead { .. } | Self::Boot => 0.0,
            Self::SequentialWrite | Self::Growth | Self::RandomWrite { .. } => 1.0,
        }
    }
}

/// Returns the pages of one request. The popular offsets are scattered over the volume.
pub fn sample_pages(random: &mut impl Rng, page_count: usize) -> Range<usize> {
    let length = sample_length(random);
    let rank =
        random.sample(Zipf::new(page_count as f64, ZIPF_EXPONENT).expect("page_count is positive"));
    let start =
        ((rank as u128 * PERMUTATION_PRIME % page_count as u128) as usize).min(page_count - length);
    start..start + length
}

/// Returns the pages of the read at `request_index` in the sequence of [`Workload::Boot`].
pub(crate) fn compute_boot_pages(request_index: u64, page_count: usize) -> Range<usize> {
    let mut random = SmallRng::seed_from_u64(request_index);
    let length = sample_length(&mut random);
    let start = random.random_range(0..=page_count - length);
    start..start + length
}

fn sample_length(random: &mut impl Rng) -> usize {
    SIZE_WEIGHTS.choose_weighted(random, |&(_, weight)| weight).expect("weights are positive").0
}
