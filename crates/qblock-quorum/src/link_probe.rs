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
/// Several, so that an unreachable or stopping node interrupts no announcement.
const ANNOUNCEMENT_NODE_COUNT: usize = 3;

impl Cluster {
    pub async fn run_link_probes(&self) -> Infallible {
        let mut report = ReportLinks::default();
        loop {
            if let Ok(Ok(assignment)) = self.call_controller(&report).await {
                let probes = assignment.targets.into_iter().map(async |(target, address)| {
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
