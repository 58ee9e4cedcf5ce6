//! Registration, heartbeats, liveness and removal.

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, ControlError, ListCandidates, NodeCommand, RegisterNode, Setting, SpaceReport,
};
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{Liveness, Role};
use tokio::time::sleep;

use crate::harness::{GIB, GROUP_COUNT, Peer, TestCluster, describe_node, run_test};

async fn start_with_short_grace_period() -> TestCluster {
    let cluster = TestCluster::start(3, 4).await;
    let setting = Setting::ReplacementGracePeriod(Duration::from_secs(20));
    cluster.run_command(AdminCommand::ChangeSetting(setting)).await.unwrap();
    cluster
}

fn create_position(boot_count: u32, sequence: u64) -> LogPosition {
    LogPosition { boot_count, sequence, boot_id: boot_count }
}

#[tokio::test(start_paused = true)]
async fn issues_one_incarnation_per_registration_despite_duplicates() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        let node = &cluster.nodes[0];
        let register = async |request_id, replaces| {
            node.peer.register_node(request_id, replaces, describe_node(0)).await
        };
        let mismatch = |current| ControlError::IncarnationMismatch { current };

        assert_eq!(register(2, None).await, Err(mismatch(node.member)));
        let second = register(2, Some(node.member)).await.unwrap();
        assert_eq!(register(2, Some(node.member)).await, Ok(second));
        let third = register(2, Some(second)).await.unwrap();

        assert_eq!((third.node_id, third.incarnation.get()), (node.member.node_id, 3));
        assert_eq!(register(2, Some(node.member)).await, Err(mismatch(third)));
        let old_heartbeat = node.create_heartbeat(LogPosition::default());
        assert_eq!(node.peer.call_leader(&old_heartbeat).await.unwrap_err(), mismatch(third));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn takes_address_only_from_latest_boot_of_node_itself_and_keeps_operator_quota() {
    run_test(async {
        let cluster = TestCluster::start(3, 4).await;
        cluster
            .change_node("node-0", NodeCommand::SetQuota { quota_bytes: GIB / 2 })
            .await
            .unwrap();

        for (sender_index, boot_count, address) in [(0, 2, "new"), (0, 1, "old"), (1, 3, "other")] {
            let mut heartbeat = cluster.nodes[0].create_heartbeat(create_position(boot_count, 0));
            heartbeat.description.address = address.into();
            let result = cluster.nodes[sender_index].peer.call_leader(&heartbeat).await;
            assert_eq!(result.is_ok(), sender_index == 0, "result={result:?}");
        }

        let node = cluster.fetch_state().await.find_node("node-0").unwrap().clone();
        assert_eq!((node.address.as_str(), node.quota_bytes), ("new", GIB / 2));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn summarizes_space_and_sorts_candidates_by_fill() {
    run_test(async {
        let cluster = TestCluster::register_nodes((0..3).map(describe_node).collect(), 4).await;
        let send_heartbeat = async |index: usize, required_bytes| {
            let mut heartbeat = cluster.nodes[index].create_heartbeat(LogPosition::default());
            heartbeat.report.space =
                SpaceReport { capacity_bytes: 4 * GIB, required_bytes, ..SpaceReport::default() };
            cluster.nodes[index].peer.call_leader(&heartbeat).await.unwrap().space
        };

        assert!(send_heartbeat(0, 3 * GIB).await.has_free_space, "two nodes have yet to report");
        send_heartbeat(1, GIB).await;
        sleep(Duration::from_secs(1)).await;
        let summary = send_heartbeat(2, 2 * GIB).await;

        assert_eq!(
            (summary.mean_fill, summary.min_fill, summary.has_free_space),
            (0.5, 0.25, false)
        );
        let candidates = cluster.0.call_leader(&ListCandidates).await.unwrap();
        let indexes = candidates.iter().map(|candidate| cluster.find_node_index(candidate.member));
        assert_eq!(Vec::from_iter(indexes), [1, 2, 0]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn declares_node_dead_after_grace_period_and_changes_nothing_on_new_leader() {
    run_test(async {
        let mut cluster = start_with_short_grace_period().await;
        cluster.nodes[0].stop_tasks().await;

        sleep(Duration::from_secs(18)).await;
        assert_eq!(cluster.get_liveness(0), Liveness::Down);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.get_liveness(0), Liveness::Dead);

        let state = cluster.fetch_state().await;
        cluster.log.rotate_leader();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.fetch_state().await, state);
        cluster.nodes[0].start_tasks();
        cluster.wait_for_liveness(0, Liveness::Up).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn declares_no_node_down_after_leader_was_paused() {
    run_test(async {
        let cluster = TestCluster::register_nodes((0..3).map(describe_node).collect(), 4).await;

        tokio::time::advance(Duration::from_secs(3600)).await;
        sleep(Duration::from_secs(2)).await;

        assert_eq!(cluster.get_liveness(0), Liveness::Up);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn pauses_replacement_while_two_racks_are_silent_and_then_restarts_grace_period() {
    run_test(async {
        let mut cluster = start_with_short_grace_period().await;
        cluster.nodes[0].stop_tasks().await;
        cluster.nodes[1].stop_tasks().await;

        sleep(Duration::from_secs(600)).await;
        assert_eq!([0, 1].map(|index| cluster.get_liveness(index)), [Liveness::Held; 2]);
        assert_eq!(cluster.fetch_status().await.unwrap().failed_racks, ["rack-0", "rack-1"]);

        cluster.nodes[0].start_tasks();
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.get_liveness(1), Liveness::Down);
        cluster.wait_for_liveness(1, Liveness::Dead).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn removes_member_only_when_it_is_silent_and_its_partners_are_up() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        let removal = NodeCommand::Remove { is_forced: false };
        let is_refused = |result| matches!(result, Err(ControlError::NodeRequired { .. }));
        assert!(is_refused(cluster.change_node("node-0", removal).await));
        cluster.nodes[0].stop_tasks().await;
        cluster.nodes[1].stop_tasks().await;
        cluster.wait_for_liveness(0, Liveness::Held).await;
        assert!(is_refused(cluster.change_node("node-0", removal).await));
        cluster.nodes[1].start_tasks();
        cluster.wait_for_liveness(1, Liveness::Up).await;

        cluster.change_node("node-0", removal).await.unwrap();

        let request = RegisterNode {
            request_id: 2,
            replaces: None,
            description: describe_node(0),
            history: None,
            group_count: GROUP_COUNT.get(),
        };
        let result = cluster.nodes[0].peer.cluster.call_controller(&request).await;
        let expected = qblock_rpc::Refusal::CertificateRevoked { name: "node-0".into() };
        assert_eq!(result.unwrap_err().refusal, Some(expected));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_cloned_node_whose_heartbeat_reaches_new_leader_first() {
    run_test(async {
        let mut cluster = TestCluster::start(3, 4).await;
        sleep(Duration::from_secs(5)).await;
        let position = LogPosition { boot_count: 1, sequence: 0, boot_id: 1 };
        let heartbeat = cluster.nodes[0].create_heartbeat(position);
        let clone = Peer::new(&cluster.network, Role::Node, "node-0");
        cluster.nodes[0].stop_tasks().await;
        cluster.log.rotate_leader();
        let reconnect_original = async {
            sleep(Duration::from_secs(1)).await;
            cluster.nodes[0].start_tasks();
        };

        let (result, ()) = tokio::join!(clone.call_leader(&heartbeat), reconnect_original);

        let error = result.map(drop).unwrap_err();
        assert!(error.to_string().contains("is already running"), "error={error}");
    })
    .await;
}
