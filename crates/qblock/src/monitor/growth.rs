//! Each volume's growth over the last minute, so that one burst does not rank it first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qblock_client::admin::UsageReport;
use tokio::time::Instant;

const AVERAGING_WINDOW: Duration = Duration::from_mins(1);

/// The nonzero rates of each recent sample, by volume name.
#[derive(Default)]
pub(super) struct GrowthAverage(VecDeque<(Instant, BTreeMap<String, f64>)>);

impl GrowthAverage {
    /// Adds `report`, and replaces its growth rates by the means of the recent reports.
    pub fn average_report(&mut self, mut report: UsageReport) -> UsageReport {
        if report.is_measured {
            let rates = report.volumes.iter().map(|it| (&it.name, it.growth_bytes_per_second));
            self.add_sample(rates);
            for volume in &mut report.volumes {
                volume.growth_bytes_per_second = self.compute_mean(&volume.name);
            }
        }
        report
    }

    fn add_sample<'a>(&mut self, rates: impl Iterator<Item = (&'a String, f64)>) {
        while self.0.pop_front_if(|(time, _)| time.elapsed() >= AVERAGING_WINDOW).is_some() {}
        let rates = rates.filter(|&(_, rate)| rate != 0.0).map(|(name, rate)| (name.clone(), rate));
        self.0.push_back((Instant::now(), rates.collect()));
    }

    fn compute_mean(&self, name: &str) -> f64 {
        let rates = self.0.iter().filter_map(|(_, rates)| rates.get(name));
        rates.fold(0.0, |sum, rate| sum + rate) / self.0.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, GrowthAverage};

    #[tokio::test(start_paused = true)]
    async fn ranks_steady_growth_above_burst_and_forgets_samples_after_minute() {
        let (mut average, names) =
            (GrowthAverage::default(), ["steady", "burst"].map(String::from));
        let samples = [[[900.0, 0.0]; 20].as_slice(), &[[100.0, 0.0]; 19], &[[100.0, 400.0]]];

        for rates in samples.concat() {
            tokio::time::advance(Duration::from_secs(3)).await;
            average.add_sample(names.iter().zip(rates));
        }

        assert_eq!(names.map(|name| average.compute_mean(&name)), [100.0, 20.0]);
    }
}
