//! Search for the highest open-loop rate that meets a latency target.

use std::time::Duration;

use serde::Serialize;

use crate::{Pacing, Phase, PhaseReport, Workload};

const BISECTION_STEP_COUNT: usize = 5;
const MAX_CONFIRMATION_COUNT: usize = 4;
/// Factor by which the rate is lowered after a failed confirmation.
const CONFIRMATION_RATE_FACTOR: f64 = 0.85;

#[derive(Clone, Copy, Debug)]
pub struct RateSearch {
    /// Limit of the p99 latency of writes of at most 64 KiB.
    pub target_p99: Duration,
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
    fn is_target_met(&self, report: &PhaseReport) -> bool {
        report.error_count == 0
            && !report.is_overloaded
            && report.small_writes.p99_ms <= self.target_p99.as_secs_f64() * 1e3
    }

    /// Runs only the confirmation, at `requests_per_second`.
    pub fn measure_rate<E>(
        &self,
        requests_per_second: f64,
        run_phase: impl FnOnce(Phase) -> Result<PhaseReport, E>,
    ) -> Result<RateSearchReport, E> {
        let result = run_phase(create_phase(requests_per_second, self.confirmation_duration))?;
        Ok(RateSearchReport {
            steps: Vec::new(),
            is_target_met: self.is_target_met(&result),
            result,
        })
    }

    /// Bisects with short runs, then confirms the best rate with a longer one.
    pub fn find_rate<E>(
        &self,
        max_requests_per_second: f64,
        mut run_phase: impl FnMut(Phase) -> Result<PhaseReport, E>,
    ) -> Result<RateSearchReport, E> {
        let mut steps = Vec::new();
        let (mut passed_rate, mut failed_rate) = (None, max_requests_per_second);
        for _ in 0..BISECTION_STEP_COUNT {
            let rate = f64::midpoint(passed_rate.unwrap_or(0.0), failed_rate);
            let report = run_phase(create_phase(rate, self.step_duration))?;
            if self.is_target_met(&report) {
                passed_rate = Some(rate);
            } else {
                failed_rate = rate;
            }
            steps.push(report);
        }
        let mut rate = passed_rate.unwrap_or(failed_rate / 2.0);
        loop {
            let result = run_phase(create_phase(rate, self.confirmation_duration))?;
            let is_target_met = self.is_target_met(&result);
            if is_target_met || steps.len() + 1 == BISECTION_STEP_COUNT + MAX_CONFIRMATION_COUNT {
                return Ok(RateSearchReport { steps, result, is_target_met });
            }
            steps.push(result);
            rate *= CONFIRMATION_RATE_FACTOR;
        }
    }
}

fn create_phase(requests_per_second: f64, duration: Duration) -> Phase {
    Phase {
        workload: Workload::Workstation,
        pacing: Pacing::OpenLoop { requests_per_second },
        duration,
    }
}
