//! The results of link probes, of processes that share a certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::Role;
use qblock_protocol::message::control::{ProcessReport, ReportProcess};
use qblock_protocol::message::link::{CheckLinks, ProcessName, ReportLinks};

use crate::harness::{Peer, TestCluster, run_test};

async fn start_gateway(cluster: &TestCluster, role: Role, host: &str) -> Peer {
    let peer = Peer::new(&cluster.network, role, "shared");
    let report = Some(ProcessReport { host: host.into(), ..ProcessReport::default() });
    peer.call_leader(&ReportProcess { report }).await.unwrap();
    peer.call_leader(&ReportLinks::default()).await.unwrap();
    peer
}

async fn probe_links(peer: &Peer, failed_targets: BTreeSet<ProcessName>) {
    let assignment = peer.call_leader(&ReportLinks::default()).await.unwrap();
    assert!(assignment.is_awaited, "assignment={assignment:?}");
    let report = ReportLinks { assignment_id: Some(assignment.assignment_id), failed_targets };
    peer.call_leader(&report).await.unwrap();
}

async fn fetch_results(cluster: &TestCluster) -> BTreeMap<ProcessName, BTreeSet<ProcessName>> {
    let request = CheckLinks { max_age: Duration::from_secs(10) };
    cluster.0.call_leader(&request).await.unwrap().failed_targets
}

#[tokio::test(start_paused = true)]
async fn keeps_result_of_each_host_with_administrator_certificate() {
    run_test(async {
        let cluster = TestCluster::start(3, 2).await;
        let first = start_gateway(&cluster, Role::Admin, "first").await;
        let second = start_gateway(&cluster, Role::Admin, "second").await;
        let failed_targets = BTreeSet::from([(Role::Node, "node-1".into())]);
        assert_eq!(fetch_results(&cluster).await, BTreeMap::new());

        probe_links(&first, BTreeSet::new()).await;
        let mut expected =
            BTreeMap::from([((Role::Admin, "shared.first".into()), BTreeSet::new())]);
        assert_eq!(fetch_results(&cluster).await, expected);

        probe_links(&second, failed_targets.clone()).await;
        expected.insert((Role::Admin, "shared.second".into()), failed_targets);
        assert_eq!(fetch_results(&cluster).await, expected);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn awaits_and_unites_results_of_gateways_with_one_name() {
    run_test(async {
        let cluster = TestCluster::start(3, 2).await;
        let first = start_gateway(&cluster, Role::Gateway, "first").await;
        let second = start_gateway(&cluster, Role::Gateway, "second").await;
        let failed_targets = BTreeSet::from([(Role::Node, "node-1".into())]);
        assert_eq!(fetch_results(&cluster).await, BTreeMap::new());

        probe_links(&first, BTreeSet::new()).await;
        assert_eq!(fetch_results(&cluster).await, BTreeMap::new());

        probe_links(&second, failed_targets.clone()).await;
        let expected = BTreeMap::from([((Role::Gateway, "shared".into()), failed_targets)]);
        assert_eq!(fetch_results(&cluster).await, expected);
    })
    .await;
}
