//! Search for the highest open-loop rate that meets a latency target.

use std::time::Duration;

use serde::Serialize;

use crate::{LoadError, Pacing, Phase, PhaseReport, Workload};

const BISECTION_STEP_COUNT: usize = 5;
const MAX_CONFIRMATION_COUNT: usize = 4;
/// Factor by which the rate is lowered after a failed confirmation.
const CONFIRMATION_RATE_FACTOR: f64 = 0.85;

#[derive(Clone, Copy, Debug)]
pub struct RateSearch {
    /// Limit of the p99 latency of writes of at most 64 KiB.
    pub target_p99: Duration,
    /// Upper bound of the search, such as the closed-loop rate.
    pub max_requests_per_second: f64,
    pub step_duration: Duration,
    /// Duration of the run that confirms the result of the bisection.
    pub confirmation_duration: Duration,
}

#[derive(Clone, Debug, Serialize)]
pub struct RateSearchReport {
    /// Every run before `result`, in order.
    pub steps: Vec<PhaseReport>,
    /// The first confirmation that met the target, or the last one if none did.
    pub result: PhaseReport,
    pub is_target_met: bool,
}

impl RateSearch {
    pub fn is_target_met(&self, report: &PhaseReport) -> bool {
        report.error_count == 0
            && !report.is_overloaded
            && report.small_writes.p99_ms <= self.target_p99.as_secs_f64() * 1e3
    }

    /// Bisects with short runs, then confirms the best rate with a longer one.
    pub fn find_rate(
        &self,
        mut run_phase: impl FnMut(Phase) -> Result<PhaseReport, LoadError>,
    ) -> Result<RateSearchReport, LoadError> {
        let mut run_rate = |requests_per_second, duration| {
            run_phase(Phase {
                workload: Workload::Workstation,
                pacing: Pacing::OpenLoop { requests_per_second },
                duration,
            })
        };
        let mut steps = Vec::new();
        let (mut passed_rate, mut failed_rate) = (None, self.max_requests_per_second);
        for _ in 0..BISECTION_STEP_COUNT {
            let rate = f64::midpoint(passed_rate.unwrap_or(0.0), failed_rate);
            let report = run_rate(rate, self.step_duration)?;
            if self.is_target_met(&report) {
                passed_rate = Some(rate);
            } else {
                failed_rate = rate;
            }
            steps.push(report);
        }
        let mut rate = passed_rate.unwrap_or(failed_rate / 2.0);
        loop {
            let result = run_rate(rate, self.confirmation_duration)?;
            let is_target_met = self.is_target_met(&result);
            if is_target_met || steps.len() + 1 == BISECTION_STEP_COUNT + MAX_CONFIRMATION_COUNT {
                return Ok(RateSearchReport { steps, result, is_target_met });
            }
            steps.push(result);
            rate *= CONFIRMATION_RATE_FACTOR;
        }
    }
}
