//! Latency recording and the report of one phase.

use std::time::Duration;

use hdrhistogram::Histogram;
use qblock_nbd::ErrorCode;
use serde::{Deserialize, Serialize};

use crate::{LoadError, Pacing, Phase};

/// Writes up to this size count towards the latency target.
const SMALL_WRITE_BYTES: usize = 64 << 10;
const BYTES_PER_MEGABYTE: f64 = 1e6;

/// Percentiles are rounded up by at most 1%.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// The requests that completed in one second of a phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SecondReport {
    pub written_bytes: u64,
    pub small_writes: LatencySummary,
    pub error_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseReport {
    pub pacing: Pacing,
    /// Includes the time to complete the requests that were pending at the end.
    pub elapsed_seconds: f64,
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub write_megabytes_per_second: f64,
    pub write_iops: f64,
    /// Writes of at most 64 KiB.
    pub small_writes: LatencySummary,
    pub large_writes: LatencySummary,
    pub reads: LatencySummary,
    /// All failed requests, including those counted in `out_of_space_count`.
    pub error_count: u64,
    pub out_of_space_count: u64,
    pub first_error: Option<String>,
    /// Whether scheduled requests were still unsent at the end of an open-loop phase.
    pub is_overloaded: bool,
    pub seconds: Vec<SecondReport>,
}

impl PhaseReport {
    pub fn get_longest_write_ms(&self) -> f64 {
        self.small_writes.max_ms.max(self.large_writes.max_ms)
    }

    /// Returns the completed reads and writes per second.
    pub fn get_request_rate(&self) -> f64 {
        self.write_iops + self.reads.count as f64 / self.elapsed_seconds
    }
}

/// Latencies in microseconds.
#[derive(Clone)]
struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 is a valid precision"))
    }
}

impl Latencies {
    fn record(&mut self, latency: Duration) {
        self.0 += latency.as_micros() as u64;
    }

    fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    fn to_summary(&self) -> LatencySummary {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        LatencySummary { count: self.0.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

#[derive(Clone, Default)]
struct SecondRecorder {
    written_bytes: u64,
    small_writes: Latencies,
    error_count: u64,
}

/// Results of one thread, or of several after merging. `elapsed` counts from the phase's start.
#[derive(Default)]
pub(crate) struct Recorder {
    seconds: Vec<SecondRecorder>,
    large_writes: Latencies,
    reads: Latencies,
    read_bytes: u64,
    pub(crate) out_of_space_count: u64,
    first_error: Option<String>,
    pub(crate) is_overloaded: bool,
}

impl Recorder {
    pub(crate) fn record_write(&mut self, elapsed: Duration, size_bytes: usize, latency: Duration) {
        let second = self.get_second(elapsed.as_secs() as usize);
        second.written_bytes += size_bytes as u64;
        if size_bytes <= SMALL_WRITE_BYTES {
            second.small_writes.record(latency);
        } else {
            self.large_writes.record(latency);
        }
    }

    pub(crate) fn record_read(&mut self, size_bytes: usize, latency: Duration) {
        self.read_bytes += size_bytes as u64;
        self.reads.record(latency);
    }

    /// Counts a failed request, and returns any other error.
    pub(crate) fn record_error(
        &mut self,
        elapsed: Duration,
        error: LoadError,
    ) -> Result<(), LoadError> {
        let LoadError::Request { source, .. } = &error else { return Err(error) };
        let Some(code) = source.get_code() else { return Err(error) };
        self.out_of_space_count += u64::from(code == ErrorCode::NoSpace);
        self.get_second(elapsed.as_secs() as usize).error_count += 1;
        self.first_error.get_or_insert_with(|| error.to_string());
        Ok(())
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        for (index, other_second) in other.seconds.iter().enumerate() {
            let second = self.get_second(index);
            second.written_bytes += other_second.written_bytes;
            second.small_writes.merge(&other_second.small_writes);
            second.error_count += other_second.error_count;
        }
        self.large_writes.merge(&other.large_writes);
        self.reads.merge(&other.reads);
        self.read_bytes += other.read_bytes;
        self.out_of_space_count += other.out_of_space_count;
        self.first_error = self.first_error.or(other.first_error);
        self.is_overloaded |= other.is_overloaded;
        self
    }

    pub(crate) fn into_report(self, phase: Phase, elapsed: Duration) -> PhaseReport {
        let mut small_writes = Latencies::default();
        self.seconds.iter().for_each(|second| small_writes.merge(&second.small_writes));
        let (small_writes, large_writes) =
            (small_writes.to_summary(), self.large_writes.to_summary());
        let written_bytes = self.seconds.iter().map(|second| second.written_bytes).sum();
        let elapsed_seconds = elapsed.as_secs_f64();
        let seconds = self.seconds.iter().map(|second| SecondReport {
            written_bytes: second.written_bytes,
            small_writes: second.small_writes.to_summary(),
            error_count: second.error_count,
        });
        PhaseReport {
            pacing: phase.pacing,
            elapsed_seconds,
            written_bytes,
            read_bytes: self.read_bytes,
            write_megabytes_per_second: written_bytes as f64 / BYTES_PER_MEGABYTE / elapsed_seconds,
            write_iops: (small_writes.count + large_writes.count) as f64 / elapsed_seconds,
            small_writes,
            large_writes,
            reads: self.reads.to_summary(),
            error_count: self.seconds.iter().map(|second| second.error_count).sum(),
            out_of_space_count: self.out_of_space_count,
            first_error: self.first_error,
            is_overloaded: self.is_overloaded,
            seconds: seconds.collect(),
        }
    }

    fn get_second(&mut self, index: usize) -> &mut SecondRecorder {
        self.seconds.resize_with(self.seconds.len().max(index + 1), SecondRecorder::default);
        &mut self.seconds[index]
    }
}
