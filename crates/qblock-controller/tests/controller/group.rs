//! Replica set changes and group epochs (R6, R7).

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, BeginChanges, ChangeRefusal, ChangeRequest, ControlError, DecidedChange,
    HoldScope, NodeCommand, NodeDescription, RaiseEpochs, RecordOutcomes, ReportResolved,
    VolumeCommand,
};
use qblock_protocol::{ChangeOutcome, GroupEpoch, GroupId, Liveness, Member, ReplicaSetChange};

use crate::harness::{Peer, TestCluster, TestNode, describe_node, run_test};

const GROUP_ID: GroupId = GroupId::ZERO;

/// Returns a cluster whose only group is on nodes 0 to 2. Nodes 3 and 4 are empty.
async fn start_with_empty_nodes() -> TestCluster {
    let mut cluster = TestCluster::start(3, 1).await;
    for index in 3..5 {
        let mut node = TestNode::register(&cluster.network, describe_node(index)).await;
        node.start_tasks();
        cluster.nodes.push(node);
    }
    cluster
}

async fn begin_change(
    sender: &Peer,
    epoch: u64,
    leaving: Member,
    joining: Member,
) -> Result<(), ChangeRefusal> {
    let change = ReplicaSetChange { leaving, joining };
    let request =
        ChangeRequest { group_id: GROUP_ID, expected_epoch: GroupEpoch::new(epoch), change };
    sender.call_leader(&BeginChanges { changes: vec![request] }).await.unwrap().results[0]
}

/// Has node `joining_index` ask to replace node `leaving_index`.
async fn replace_node(
    cluster: &TestCluster,
    epoch: u64,
    leaving_index: usize,
    joining_index: usize,
) -> Result<(), ChangeRefusal> {
    let joining = &cluster.nodes[joining_index];
    begin_change(&joining.peer, epoch, cluster.nodes[leaving_index].member, joining.member).await
}

#[tokio::test(start_paused = true)]
async fn issues_no_other_epoch_while_change_is_in_progress() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        replace_node(&cluster, 1, 0, 3).await.unwrap();
        let group = cluster.get_group(GROUP_ID);

        assert_eq!(replace_node(&cluster, 1, 0, 3).await, Ok(()));
        let mismatch = ChangeRefusal::EpochMismatch { actual_epoch: group.epoch };
        assert_eq!(replace_node(&cluster, 1, 1, 4).await, Err(mismatch));
        assert_eq!(replace_node(&cluster, 2, 1, 4).await, Err(ChangeRefusal::ChangeInProgress));
        let purge = RaiseEpochs { groups: vec![(GROUP_ID, group.epoch)] };
        assert_eq!(cluster.nodes[1].peer.call_leader(&purge).await.unwrap().raised, []);

        assert_eq!(cluster.get_group(GROUP_ID), group);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn starts_only_first_of_two_changes_of_one_group_in_batch() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        let changes = [(0, 3), (1, 4)].map(|(leaving_index, joining_index)| ChangeRequest {
            group_id: GROUP_ID,
            expected_epoch: GroupEpoch::new(1),
            change: ReplicaSetChange {
                leaving: cluster.nodes[leaving_index].member,
                joining: cluster.nodes[joining_index].member,
            },
        });

        let reply = cluster.0.call_leader(&BeginChanges { changes: changes.into() }).await.unwrap();

        assert!(matches!(reply.results[..], [Ok(()), Err(_)]), "results={:?}", reply.results);
        assert_eq!(cluster.get_group(GROUP_ID).change, Some(changes[0].change));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn records_outcome_once_and_ignores_delayed_request_for_change() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        replace_node(&cluster, 1, 0, 3).await.unwrap();
        let change = DecidedChange {
            group_id: GROUP_ID,
            change_epoch: GroupEpoch::new(2),
            outcome: ChangeOutcome::Activate,
        };

        for node in &cluster.nodes[..2] {
            let update =
                node.peer.call_leader(&RecordOutcomes { changes: vec![change] }).await.unwrap();
            assert_eq!(update.groups[0].1.epoch, GroupEpoch::new(3));
        }
        replace_node(&cluster, 1, 0, 3).await.unwrap_err();

        let status = cluster.fetch_status().await.unwrap();
        let group_counts: Vec<_> = status.nodes.iter().map(|node| node.group_count).collect();
        assert_eq!(group_counts, [0, 1, 1, 1, 0]);
        cluster.wait_for_distribution().await;
        assert_eq!(*cluster.nodes[4].peer.cluster.state(), *cluster.log.borrow_state());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reports_raised_epoch_only_to_call_that_raised_it() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        let purge = RaiseEpochs { groups: vec![(GROUP_ID, GroupEpoch::new(1))] };

        for (sender_index, expected) in [(3, vec![]), (0, vec![GROUP_ID]), (0, vec![])] {
            let reply = cluster.nodes[sender_index].peer.call_leader(&purge).await.unwrap();
            assert_eq!(reply.raised, expected);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_change_with_unsuitable_target_or_sender() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        let description = NodeDescription { rack: "rack-1".into(), ..describe_node(5) };
        let target = TestNode::register(&cluster.network, description).await;
        let [first, second] = [0, 1].map(|index| cluster.nodes[index].member);
        cluster.change_node("node-3", NodeCommand::Drain).await.unwrap();

        assert_eq!(replace_node(&cluster, 1, 0, 3).await, Err(ChangeRefusal::TargetUnavailable));
        assert_eq!(replace_node(&cluster, 1, 3, 4).await, Err(ChangeRefusal::NotAMember));
        assert_eq!(
            replace_node(&cluster, 1, 0, 1).await,
            Err(ChangeRefusal::FailureDomainConflict)
        );
        let result = begin_change(&target.peer, 1, first, target.member).await;
        assert_eq!(result, Err(ChangeRefusal::FailureDomainConflict));
        let result = begin_change(&cluster.nodes[4].peer, 1, second, target.member).await;
        assert_eq!(result, Err(ChangeRefusal::SenderNotInvolved));
        assert_eq!(begin_change(&target.peer, 1, second, target.member).await, Ok(()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn replaces_only_member_that_is_down_and_only_without_hold() {
    run_test(async {
        let mut cluster = start_with_empty_nodes().await;
        let scope = HoldScope::Host("host-0".into());
        cluster
            .run_command(AdminCommand::CreateHold { scope, duration: Duration::from_secs(30) })
            .await
            .unwrap();
        cluster.nodes[0].stop_tasks().await;
        cluster.wait_for_liveness(0, Liveness::Held).await;

        assert_eq!(replace_node(&cluster, 1, 0, 3).await, Err(ChangeRefusal::ReplacementHeld));
        cluster.wait_for_liveness(0, Liveness::Down).await;
        let refusal = ChangeRefusal::MemberUnhealthy(cluster.nodes[0].member.node_id);
        assert_eq!(replace_node(&cluster, 1, 1, 3).await, Err(refusal));
        assert_eq!(replace_node(&cluster, 1, 0, 3).await, Ok(()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn lets_only_administrator_change_group_that_lost_its_majority() {
    run_test(async {
        let mut cluster = start_with_empty_nodes().await;
        for index in 0..2 {
            cluster.nodes[index].stop_tasks().await;
            let removal = NodeCommand::Remove { is_forced: true };
            cluster.change_node(&format!("node-{index}"), removal).await.unwrap();
        }
        let [leaving, lost, joining] = [0, 1, 3].map(|index| cluster.nodes[index].member);

        let refusal = ChangeRefusal::MemberUnhealthy(lost.node_id);
        assert_eq!(replace_node(&cluster, 1, 0, 3).await, Err(refusal));
        assert_eq!(begin_change(&cluster.0, 1, leaving, joining).await, Ok(()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn adds_one_loss_for_each_loss_of_majority() {
    run_test(async {
        let mut cluster = start_with_empty_nodes().await;
        let volume_id = cluster.create_volume("disk").await;
        cluster.create_session("gateway", 1).attach_volume(volume_id).await.unwrap();
        let members = [0, 1, 2, 3, 4].map(|index| cluster.nodes[index].member);
        let mut loss_counts = Vec::new();

        // The second change repeats the first, like that of another group with the same members.
        for (removed_indexes, leaving_index, joining_index, outcome) in [
            (0..2, 0, 3, ChangeOutcome::Abort),
            (0..0, 0, 3, ChangeOutcome::Activate),
            (2..3, 2, 4, ChangeOutcome::Activate),
        ] {
            for index in removed_indexes {
                cluster.nodes[index].stop_tasks().await;
                let removal = NodeCommand::Remove { is_forced: true };
                cluster.change_node(&format!("node-{index}"), removal).await.unwrap();
            }
            let epoch = cluster.get_group(GROUP_ID).epoch;
            let (leaving, joining) = (members[leaving_index], members[joining_index]);
            begin_change(&cluster.0, epoch.get(), leaving, joining).await.unwrap();
            let change = DecidedChange { group_id: GROUP_ID, change_epoch: epoch.next(), outcome };
            cluster.0.call_leader(&RecordOutcomes { changes: vec![change] }).await.unwrap();
            loss_counts.push(cluster.fetch_volume("disk").await.losses.len());
        }

        assert_eq!(loss_counts, [1, 1, 2]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_rebuild_until_every_member_can_store_its_losses() {
    run_test(async {
        let mut cluster = start_with_empty_nodes().await;
        let volume_id = cluster.create_volume("disk").await;
        cluster.create_session("gateway", 1).attach_volume(volume_id).await.unwrap();
        for index in 0..2 {
            cluster.nodes[index].stop_tasks().await;
            let removal = NodeCommand::Remove { is_forced: true };
            cluster.change_node(&format!("node-{index}"), removal).await.unwrap();
        }
        let set_quota = async |quota_bytes| {
            cluster.change_node("node-2", NodeCommand::SetQuota { quota_bytes }).await.unwrap();
        };
        let [leaving, joining] = [0, 3].map(|index| cluster.nodes[index].member);
        let (change, group) = (ReplicaSetChange { leaving, joining }, cluster.get_group(GROUP_ID));
        let request = ChangeRequest { group_id: GROUP_ID, expected_epoch: group.epoch, change };
        let request = BeginChanges { changes: vec![request] };
        set_quota(1024).await;

        let result = cluster.0.call_leader(&request).await;

        assert!(matches!(result, Err(ControlError::CatalogFull(_))), "result={result:?}");
        assert_eq!(cluster.fetch_volume("disk").await.losses, []);
        assert_eq!(cluster.get_group(GROUP_ID), group);
        set_quota(1 << 20).await;
        assert_eq!(cluster.0.call_leader(&request).await.unwrap().results, [Ok(())]);
        assert_eq!(cluster.fetch_volume("disk").await.losses.len(), 1);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_unclean_mark_whose_pass_is_reported_during_change() {
    run_test(async {
        let cluster = start_with_empty_nodes().await;
        let volume_id = cluster.create_volume("disk").await;
        let attach_epoch = cluster.create_session("gateway", 1).attach_volume(volume_id).await;
        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        replace_node(&cluster, 1, 0, 3).await.unwrap();
        let revision = cluster.fetch_state().await.revision();

        for node in &cluster.nodes[..3] {
            let groups = vec![(GROUP_ID, cluster.get_group(GROUP_ID).epoch)];
            let report = ReportResolved { member: node.member, revision, groups };
            node.peer.call_leader(&report).await.unwrap();
        }

        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.fetch_volume("disk").await.unclean_epoch, Some(attach_epoch.unwrap()));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn serves_after_restart_without_leaving_and_joining_node() {
    run_test(async {
        let mut cluster = start_with_empty_nodes().await;
        replace_node(&cluster, cluster.get_group(GROUP_ID).epoch.get(), 0, 3).await.unwrap();
        for index in [0, 3] {
            cluster.nodes[index].stop_tasks().await;
        }

        cluster.restart_controllers().await;

        cluster.create_volume("disk").await;
    })
    .await;
}
