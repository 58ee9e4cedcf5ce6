//! Each volume's request rates, from the totals that the gateways report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qblock_protocol::Role;
use qblock_protocol::message::inspect::VolumeActivity;
use qblock_protocol::message::link::format_admin_gateway_name;
use qblock_protocol::message::traffic::{
    ListRequestRates, MAX_RATE_WINDOW, ReportCompletedRequests, RequestRateList,
};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::process::GATEWAY_REPORT_TIMEOUT;

/// By gateway name.
#[derive(Default)]
pub(super) struct TrafficHistory(BTreeMap<String, GatewayHistory>);

struct GatewayHistory {
    report_time: Instant,
    totals: BTreeMap<String, VolumeActivity>,
    steps: VecDeque<Step>,
}

/// The nonzero differences between two successive reports.
struct Step {
    start_time: Instant,
    increases: Vec<(String, VolumeActivity)>,
}

impl TrafficHistory {
    fn record_totals(&mut self, gateway_name: String, totals: BTreeMap<String, VolumeActivity>) {
        let report_time = Instant::now();
        let mut steps = VecDeque::new();
        if let Some(earlier) = self.0.remove(&gateway_name) {
            let increases = (totals.iter())
                .filter(|&(name, later)| earlier.totals.get(name) != Some(later))
                .map(|(name, &later)| {
                    (name.clone(), subtract_totals(later, earlier.totals.get(name)))
                });
            let step = Step { start_time: earlier.report_time, increases: increases.collect() };
            steps = earlier.steps;
            while steps.pop_front_if(|step| step.start_time.elapsed() > MAX_RATE_WINDOW).is_some() {
            }
            steps.push_back(step);
        }
        self.0.insert(gateway_name, GatewayHistory { report_time, totals, steps });
    }

    fn compute_rates(&mut self, window: Duration) -> RequestRateList {
        self.0.retain(|_, history| history.report_time.elapsed() < GATEWAY_REPORT_TIMEOUT);
        let mut list = RequestRateList::default();
        for (gateway_name, GatewayHistory { report_time, steps, .. }) in &self.0 {
            // The latest step counts even if it is longer than `window`.
            let first_index = (steps.partition_point(|it| *report_time - it.start_time > window))
                .min(steps.len().saturating_sub(1));
            let Some(first) = steps.get(first_index).filter(|it| it.start_time < *report_time)
            else {
                continue;
            };
            let seconds = (*report_time - first.start_time).as_secs_f64();
            for (name, increase) in steps.range(first_index..).flat_map(|step| &step.increases) {
                let rates = list.volumes.entry(name.clone()).or_default();
                rates.reads_per_second += increase.read_count as f64 / seconds;
                rates.read_bytes_per_second += increase.read_bytes as f64 / seconds;
                rates.writes_per_second += increase.write_count as f64 / seconds;
                rates.written_bytes_per_second += increase.written_bytes as f64 / seconds;
            }
            list.gateway_names.insert(gateway_name.clone());
        }
        list
    }
}

/// Returns `later` if the totals have restarted.
fn subtract_totals(later: VolumeActivity, earlier: Option<&VolumeActivity>) -> VolumeActivity {
    let subtract = |earlier: &VolumeActivity| {
        Some(VolumeActivity {
            read_count: later.read_count.checked_sub(earlier.read_count)?,
            read_bytes: later.read_bytes.checked_sub(earlier.read_bytes)?,
            write_count: later.write_count.checked_sub(earlier.write_count)?,
            written_bytes: later.written_bytes.checked_sub(earlier.written_bytes)?,
        })
    };
    earlier.and_then(subtract).unwrap_or(later)
}

impl Leader {
    pub async fn handle_report_completed_requests(
        &self,
        connection: &ServerConnection,
        ReportCompletedRequests { host, totals }: ReportCompletedRequests,
    ) -> HandlerResult<()> {
        let peer = connection.peer();
        let gateway_name = match peer.role {
            Role::Gateway => peer.name.clone(),
            _ => format_admin_gateway_name(&peer.name, &host),
        };
        self.traffic.borrow_mut().record_totals(gateway_name, totals);
        Ok(())
    }

    pub async fn handle_list_request_rates(
        &self,
        _: &ServerConnection,
        ListRequestRates { window }: ListRequestRates,
    ) -> HandlerResult<RequestRateList> {
        Ok(self.traffic.borrow_mut().compute_rates(window))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::{Duration, MAX_RATE_WINDOW, TrafficHistory, VolumeActivity};

    async fn report_each_second(
        history: &mut TrafficHistory,
        read_counts: impl Iterator<Item = u64>,
    ) {
        for read_count in read_counts {
            advance(Duration::from_secs(1)).await;
            let totals = VolumeActivity { read_count, ..VolumeActivity::default() };
            history.record_totals("gateway".into(), [("disk".into(), totals)].into());
        }
    }

    fn compute_read_rate(history: &mut TrafficHistory, window: Duration) -> Option<u64> {
        let list = history.compute_rates(window);
        let rate = list.volumes.get("disk").map_or(0.0, |rates| rates.reads_per_second);
        list.gateway_names.contains("gateway").then_some(rate.round() as u64)
    }

    #[tokio::test(start_paused = true)]
    async fn averages_over_window_and_across_restart_of_totals() {
        let history = &mut TrafficHistory::default();
        report_each_second(history, (0..100).map(|second| 1000 * second)).await;
        report_each_second(history, (1..=30).map(|second| 10 * second)).await;

        assert_eq!(compute_read_rate(history, MAX_RATE_WINDOW), Some(505));
        assert_eq!(compute_read_rate(history, Duration::ZERO), Some(10));
        report_each_second(history, [300; 60].into_iter()).await;
        assert_eq!(compute_read_rate(history, MAX_RATE_WINDOW), Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn covers_gateway_only_from_its_second_report_until_its_silence() {
        let history = &mut TrafficHistory::default();
        report_each_second(history, [5000].into_iter()).await;
        assert_eq!(compute_read_rate(history, MAX_RATE_WINDOW), None);
        report_each_second(history, [5007].into_iter()).await;
        assert_eq!(compute_read_rate(history, MAX_RATE_WINDOW), Some(7));

        advance(Duration::from_secs(8)).await;

        assert_eq!(compute_read_rate(history, MAX_RATE_WINDOW), None);
    }
}
