//! Probes the links that the leader assigns to a controller or gateway.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::link::{
    AnnounceLeaderlessGateway, PROBE_BYTES, ProbeLink, ProcessName, ReportLinks,
};
use qblock_rpc::Connection;
use tokio::time::{sleep, timeout};

use crate::Cluster;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Time between the starts of two probes. A check probes all nodes, and that many handshakes at once would
/// delay the gateway's requests and each other; see `journal/studio-time.md`.
const PROBE_SPACING: Duration = Duration::from_millis(5);
/// With a probe's timeout, this must stay below the leader's timeout for the report.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(5);
/// Several, so that an unreachable or stopping node interrupts no announcement.
const ANNOUNCEMENT_NODE_COUNT: usize = 3;

/// Returns the delay of the probe of each target. That of `first_index`, modulo their number, is zero.
fn compute_probe_delays(target_count: u32, first_index: u32) -> impl Iterator<Item = Duration> {
    (0..target_count).map(move |index| {
        let spacing = PROBE_SPACING.min(MAX_PROBE_DELAY / target_count);
        spacing * ((index + target_count - first_index % target_count) % target_count)
    })
}

impl Cluster {
    pub async fn run_link_probes(&self) -> Infallible {
        let mut report = ReportLinks::default();
        loop {
            if let Ok(Ok(assignment)) = self.call_controller(&report).await {
                // Processes that started at the same target would all probe it at once.
                let first_index = self.generate_random() as u32;
                let delays = compute_probe_delays(assignment.targets.len() as u32, first_index);
                let targets = assignment.targets.into_iter().zip(delays);
                let probes = targets.map(async |((target, address), delay)| {
                    sleep(delay).await;
                    let result =
                        timeout(self.config.call_timeout, self.probe_link(&target, &address));
                    (result.await != Ok(true)).then_some(target)
                });
                let failed_targets = join_all(probes).await.into_iter().flatten().collect();
                report =
                    ReportLinks { assignment_id: Some(assignment.assignment_id), failed_targets };
                if assignment.is_awaited {
                    continue;
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Keeps some of the nodes at `addresses` informed that the gateway `name` reaches no leader, until the
    /// future is dropped.
    pub async fn announce_leaderless_gateway(
        &self,
        name: String,
        addresses: &[String],
    ) -> Infallible {
        let request = &AnnounceLeaderlessGateway { name };
        let inform_node = async |address: &String| {
            let connection = self.connect_node_address(address);
            loop {
                let result = timeout(self.config.call_timeout, connection.call(request)).await;
                sleep(PROBE_INTERVAL).await;
                if !matches!(result, Ok(Ok(()))) {
                    return;
                }
            }
        };
        stream::iter(addresses.iter().cycle())
            .for_each_concurrent(ANNOUNCEMENT_NODE_COUNT, inform_node)
            .await;
        pending().await
    }

    /// Uses a connection of its own, because a lost packet stalls every later message.
    pub(crate) async fn probe_link(&self, (role, name): &ProcessName, address: &str) -> bool {
        let connection = Connection::connect(&self.network, address, *role);
        connection.wait_until_connected().await.is_ok_and(|peer| peer.name == *name)
            && connection.call(&ProbeLink { padding: vec![0; PROBE_BYTES] }).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::{MAX_PROBE_DELAY, compute_probe_delays};

    #[test]
    fn spaces_probes_from_first_index_within_max_delay() {
        let delays = compute_probe_delays(4, 6).map(|delay| delay.as_millis());

        assert_eq!(Vec::from_iter(delays), [10, 15, 0, 5]);
        assert!(compute_probe_delays(2000, u32::MAX).all(|delay| delay < MAX_PROBE_DELAY));
        assert_eq!(compute_probe_delays(0, 1).count(), 0);
    }
}
