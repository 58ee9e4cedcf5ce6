//! Probes the links that the leader assigns to a controller or gateway.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::link::{PROBE_BYTES, ProbeLink, ProcessName, ReportLinks};
use qblock_rpc::Connection;
use tokio::time::{sleep, timeout};

use crate::Cluster;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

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

    /// Uses a connection of its own, because a lost packet stalls every later message.
    pub(crate) async fn probe_link(&self, (role, name): &ProcessName, address: &str) -> bool {
        let connection = Connection::connect(&self.network, address, *role);
        connection.wait_until_connected().await.is_ok_and(|peer| peer.name == *name)
            && connection.call(&ProbeLink { padding: vec![0; PROBE_BYTES] }).await.is_ok()
    }
}
