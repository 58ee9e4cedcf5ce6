//! Search for the highest open-loop rate that meets a latency target.

use std::time::Duration;

use serde::Serialize;

use crate::{Pacing, Phase, PhaseReport, Workload};

const BISECTION_STEP_COUNT: usize = 5;
/// A step is repeated if it fails, because one stall of the host would otherwise halve the result.
const MAX_RUNS_PER_STEP: usize = 2;
/// The rates of successive confirmations, as fractions of the bisection's result.
const CONFIRMATION_RATE_FACTORS: [f64; 6] = [1.0, 0.94, 0.87, 0.78, 0.65, 0.5];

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

    /// Runs a confirmation at each of `rates`, in requests per second. The last one is the result.
    ///
    /// # Panics
    /// If `rates` is empty.
    pub fn measure_rates<E>(
        &self,
        rates: &[u32],
        run_phase: impl FnMut(Phase) -> Result<PhaseReport, E>,
    ) -> Result<RateSearchReport, E> {
        let phases =
            rates.iter().map(|&rate| create_phase(rate.into(), self.confirmation_duration));
        Ok(self.create_report(phases.map(run_phase).collect::<Result<_, E>>()?))
    }

    fn create_report(&self, mut steps: Vec<PhaseReport>) -> RateSearchReport {
        let result = steps.pop().expect("a confirmation has run");
        RateSearchReport { steps, is_target_met: self.is_target_met(&result), result }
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
            for _ in 0..MAX_RUNS_PER_STEP {
                let report = run_phase(create_phase(rate, self.step_duration))?;
                let is_target_met = self.is_target_met(&report);
                steps.push(report);
                if is_target_met {
                    passed_rate = Some(rate);
                    break;
                }
            }
            if passed_rate != Some(rate) {
                failed_rate = rate;
            }
        }
        let rate = passed_rate.unwrap_or(failed_rate / 2.0);
        for factor in CONFIRMATION_RATE_FACTORS {
            steps.push(run_phase(create_phase(rate * factor, self.confirmation_duration))?);
            if steps.last().is_some_and(|report| self.is_target_met(report)) {
                break;
            }
        }
        Ok(self.create_report(steps))
    }
}

fn create_phase(requests_per_second: f64, duration: Duration) -> Phase {
    Phase {
        workload: Workload::Workstation,
        pacing: Pacing::OpenLoop { requests_per_second },
        duration,
    }
}
