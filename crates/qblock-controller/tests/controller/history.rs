//! Empty controllers that start a second history, and rebuilds that overlap.

use std::time::Duration;

use qblock_controller::{RebuildOptions, RebuildReport, RecoveryError, rebuild_controllers};
use qblock_protocol::message::control::{
    AdminCommand, AttachWriter, BeginRebuild, ClaimStatus, ControlError, PollSession, ReportClaims,
    RestoreState, Setting,
};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{HistoryId, Role, StateUpdate};
use tokio::time::sleep;

use crate::harness::{
    GROUP_COUNT, Peer, TestCluster, TestNode, describe_node, run_test, wait_until,
};

async fn run_rebuild(cluster: &TestCluster) -> Result<RebuildReport, RecoveryError> {
    rebuild_controllers(&cluster.0.cluster, &cluster.0.network, RebuildOptions::default()).await
}

/// Creates the volume `old`, stops the nodes, and empties the controllers.
async fn start_and_lose_controllers() -> TestCluster {
    let mut cluster = TestCluster::start(3, 4).await;
    cluster.create_volume("old").await;
    cluster.wait_for_distribution().await;
    for node in &mut cluster.nodes {
        node.stop_tasks().await;
    }
    cluster.replace_with_empty_controllers().await;
    cluster
}

/// Returns three empty nodes, once the empty controllers have placed the groups on them.
async fn start_second_history(cluster: &TestCluster) -> Vec<TestNode> {
    let mut nodes = Vec::new();
    for index in 3..6 {
        nodes.push(TestNode::register(&cluster.network, describe_node(index)).await);
    }
    nodes.iter_mut().for_each(TestNode::start_tasks);
    wait_until("the nodes have a map", async || {
        nodes.iter().all(|node| node.peer.cluster.state().group_count() > 0)
    })
    .await;
    nodes
}

#[tokio::test(start_paused = true)]
async fn rebuilds_history_with_volumes_although_second_one_has_higher_revision() {
    run_test(async {
        let mut cluster = start_and_lose_controllers().await;
        let second_nodes = start_second_history(&cluster).await;
        for index in 0..20 {
            let name = format!("gateway-{index}");
            cluster.run_command(AdminCommand::Revoke { role: Role::Gateway, name }).await.unwrap();
        }
        cluster.run_command(AdminCommand::ChangeSetting(Setting::ReadCopies(false))).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        sleep(Duration::from_secs(2)).await;

        let report = run_rebuild(&cluster).await.unwrap();

        assert_eq!(report.other_history_node_names, ["node-3", "node-4", "node-5"]);
        cluster.wait_for_distribution().await;
        let state = cluster.fetch_state().await;
        assert_eq!(*cluster.nodes[0].peer.cluster.state(), state);
        assert!(state.find_volume("old").is_some() && state.find_node("node-3").is_none());
        assert!(state.revocations().contains(Role::Gateway, "gateway-19"));
        assert!(!state.settings().read_copies);
        let heartbeat = second_nodes[0].create_heartbeat(LogPosition::default());
        let result = second_nodes[0].peer.call_leader(&heartbeat).await;
        assert!(matches!(result, Err(ControlError::OtherHistory { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_rebuild_until_only_one_history_with_volumes_runs() {
    run_test(async {
        let mut cluster = start_and_lose_controllers().await;
        let mut second_nodes = start_second_history(&cluster).await;
        cluster.create_volume("new").await;
        sleep(Duration::from_secs(2)).await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        sleep(Duration::from_secs(2)).await;

        let result = run_rebuild(&cluster).await;
        assert!(matches!(result, Err(RecoveryError::SeveralHistories { .. })), "result={result:?}");
        for node in &mut second_nodes {
            node.stop_tasks().await;
        }
        run_rebuild(&cluster).await.unwrap();

        second_nodes.iter_mut().for_each(TestNode::start_tasks);
        sleep(Duration::from_secs(2)).await;
        assert!(cluster.fetch_state().await.find_volume("old").is_some());
        assert!(second_nodes[0].peer.cluster.state().find_volume("new").is_some());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_result_of_rebuild_that_a_later_one_has_replaced() {
    run_test(async {
        let mut cluster = start_and_lose_controllers().await;
        let update = StateUpdate::from(cluster.nodes[0].peer.cluster.state().clone());
        let request = BeginRebuild { request_id: 1, highest_revision: update.revision };
        let revision = cluster.0.call_leader(&request).await.unwrap().next();
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        let report = run_rebuild(&cluster).await.unwrap();

        let state = StateUpdate { revision, ..update }.into();
        let error = cluster.0.call_leader(&RestoreState { state }).await.unwrap_err();

        assert!(report.revision > revision && error.to_string().contains("has replaced this one"));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_registration_with_other_group_count() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        GROUP_COUNT.set(8);

        let peer = Peer::new(&cluster.network, Role::Node, "node-3");
        let error = peer.register_node(1, None, describe_node(3)).await.unwrap_err();

        assert!(error.to_string().contains("group_count=8"), "error={error}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_session_of_other_history() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let volume_id = cluster.create_volume("disk").await;
        let (session, state) =
            (cluster.create_session("gateway-0", 1), cluster.fetch_state().await);
        let (holder, history_id) =
            (session.holder.clone(), state.history_id().map(|id| HistoryId::new(!id.get())));
        let poll = PollSession {
            holder: holder.clone(),
            history_id,
            known_revision: state.revision(),
            known_request_ids: Vec::new(),
            confirmed_check_id: 0,
        };
        let report = ReportClaims {
            is_read_only: false,
            is_gateway: false,
            holder,
            history_id,
            sequence: 1,
            changes: Vec::new(),
        };
        let volume = session.report_claim(volume_id, ClaimStatus::Opening).await.unwrap();
        let attach = AttachWriter { history_id, ..session.build_attach(&volume) };

        let errors = [
            session.peer.call_leader(&poll).await.err(),
            session.peer.call_leader(&report).await.err(),
            session.peer.call_leader(&attach).await.err(),
        ];

        let expected = Some(ControlError::OtherHistory { name: "gateway-0".into() });
        assert!(errors.iter().all(|error| *error == expected), "errors={errors:?}");
    })
    .await;
}
