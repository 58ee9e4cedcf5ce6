//! Attachments, hand-overs, seals and unclean marks.

use std::time::Duration;

use futures::future::join;
use qblock_protocol::message::control::{
    AttachWriter, ClaimStatus, Connections, ControlError, DeclineRelease, Detach, HolderAction,
    ListProcesses, ProcessReport, RaiseEpochs, RenewAttachment, ReportConnections, ReportProcess,
    ReportResolved, VolumeCommand,
};
use qblock_protocol::{AccessRefusal, AttachEpoch, GroupId, LayerId, Revision, VolumeId};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, TestSession, build_creation, run_test};

/// Returns a cluster whose volume `disk` is held by `gateway-0` under attach epoch 2, the first that is issued.
async fn start_with_holder(is_multi_attach: bool) -> (TestCluster, VolumeId, TestSession) {
    let cluster = TestCluster::start(3, 2).await;
    let volume_id =
        cluster.run_command(build_creation("disk", is_multi_attach)).await.unwrap().unwrap();
    let session = cluster.create_session("gateway-0", 1);
    assert_eq!(session.attach_volume(volume_id).await, Ok(AttachEpoch::new(2)));
    (cluster, volume_id, session)
}

/// Answers one request as a session that has the volume open.
async fn decline_during<T>(holder: &TestSession, operation: impl Future<Output = T>) -> T {
    let answering = holder.answer_request(operation, async |request| {
        let (session, request_id) = (holder.holder.clone(), request.request_id);
        if request.action == HolderAction::ReleaseIfClosed {
            let decline =
                DeclineRelease { holder: session, request_id, missing_node_names: Vec::new() };
            return holder.peer.call_leader(&decline).await.unwrap();
        }
        assert_eq!(request.action, HolderAction::ReportConnections);
        let volume = holder.report_claim(request.volume_id, ClaimStatus::Adopted).await.unwrap();
        let claim_ids = Vec::from_iter(holder.find_claim_id(&volume));
        let connections = Connections { claim_ids, attachment_ids: Vec::new() };
        let report = ReportConnections { holder: session, request_id, connections };
        holder.peer.call_leader(&report).await.unwrap();
    });
    answering.await
}

async fn release_during<T>(holder: &TestSession, operation: impl Future<Output = T>) -> T {
    let answering = holder.answer_request(operation, async |request| {
        assert_eq!(request.action, HolderAction::Release);
        holder.peer.call_leader(&holder.build_detach(request)).await.unwrap();
    });
    answering.await
}

/// Returns the attach epoch and the unclean epoch of the volume `disk`.
async fn fetch_epochs(cluster: &TestCluster) -> (u32, Option<u32>) {
    let volume = cluster.fetch_volume("disk").await;
    (volume.attach_epoch.get(), volume.unclean_epoch.map(AttachEpoch::get))
}

/// Has the nodes report all groups as resolved, and advances the clock past the leader's tick.
async fn report_resolved(cluster: &TestCluster, node_indexes: &[usize], revision: Revision) {
    let state = cluster.fetch_state().await;
    for node in node_indexes.iter().map(|&index| &cluster.nodes[index]) {
        let groups = state.iter_groups().map(|(group_id, group)| (group_id, group.epoch)).collect();
        node.peer
            .call_leader(&ReportResolved { member: node.member, revision, groups })
            .await
            .unwrap();
    }
    sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_attach_and_deletion_while_holder_has_volume_open() {
    run_test(async {
        let (cluster, volume_id, holder) = start_with_holder(false).await;
        let other = cluster.create_session("gateway-1", 1);
        let expected =
            ControlError::VolumeInUse { name: "disk".into(), holder_name: "gateway-0".into() };
        let deletion = cluster.change_volume("disk", VolumeCommand::Delete { is_forced: false });

        assert_eq!(decline_during(&holder, other.attach_volume(volume_id)).await, Err(expected));
        other.report_claim(volume_id, ClaimStatus::Ended).await.unwrap();
        let client_names = vec!["gateway-0".into()];
        let expected = ControlError::VolumeOpen { name: "disk".into(), client_names };
        assert_eq!(decline_during(&holder, deletion).await, Err(expected));
        assert_eq!(fetch_epochs(&cluster).await, (2, None));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn takes_over_uncleanly_only_after_new_leader_has_waited_for_holder() {
    run_test(async {
        let (cluster, volume_id, _holder) = start_with_holder(false).await;
        sleep(Duration::from_secs(60)).await;
        cluster.log.rotate_leader();
        let start = Instant::now();

        cluster.create_session("gateway-1", 1).attach_volume(volume_id).await.unwrap();

        assert!(start.elapsed() >= Duration::from_secs(4), "elapsed={:?}", start.elapsed());
        assert_eq!(fetch_epochs(&cluster).await, (4, Some(2)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reattaches_restarted_gateway_without_timer_and_ignores_its_old_request() {
    run_test(async {
        let (cluster, volume_id, session) = start_with_holder(false).await;
        let request = session.build_attach(&*cluster.fetch_volume("disk").await);
        drop(session);
        let restarted = cluster.create_session("gateway-0", 2);
        let start = Instant::now();

        restarted.attach_volume(volume_id).await.unwrap();
        let duplicate = AttachWriter { expected_epoch: AttachEpoch::ZERO, ..request };

        assert_eq!(start.elapsed(), Duration::ZERO);
        assert_eq!(restarted.peer.call_leader(&duplicate).await.unwrap().attach_epoch, None);
        assert_eq!(fetch_epochs(&cluster).await, (4, Some(2)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_second_running_gateway_with_same_name() {
    run_test(async {
        let (cluster, volume_id, holder) = start_with_holder(false).await;
        let second = cluster.create_session("gateway-0", 2);

        let result = decline_during(&holder, second.attach_volume(volume_id)).await;

        assert!(matches!(result, Err(ControlError::VolumeInUse { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn hands_over_multi_attach_volume_cleanly_without_timer() {
    run_test(async {
        let (cluster, volume_id, first) = start_with_holder(true).await;
        let second = cluster.create_session("gateway-1", 1);
        let start = Instant::now();

        release_during(&first, second.attach_volume(volume_id)).await.unwrap();
        release_during(&second, first.attach_volume(volume_id)).await.unwrap();

        assert_eq!(start.elapsed(), Duration::ZERO);
        assert_eq!(fetch_epochs(&cluster).await, (6, None));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_attach_of_new_session_of_locked_gateway() {
    run_test(async {
        let (cluster, volume_id, _holder) = start_with_holder(false).await;
        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        let result = cluster.create_session("gateway-0", 2).attach_volume(volume_id).await;

        assert!(
            matches!(result, Err(ControlError::AccessRefused(AccessRefusal::StaleClaim { .. }))),
            "result={result:?}"
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_holder_that_was_silent_only_while_leader_had_no_majority() {
    run_test(async {
        let (cluster, volume_id, holder) = start_with_holder(false).await;
        cluster.log.set_commit_delay(Duration::from_secs(6));
        sleep(Duration::from_secs(5)).await;
        cluster.log.set_commit_delay(Duration::ZERO);
        let other = cluster.create_session("gateway-1", 1);
        let decline_late = async {
            sleep(Duration::from_secs(1)).await;
            let waiting = async { sleep(Duration::from_secs(1)).await };
            decline_during(&holder, waiting).await;
        };

        let (result, ()) = join(other.attach_volume(volume_id), decline_late).await;

        assert!(matches!(result, Err(ControlError::VolumeInUse { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn seals_cleanly_and_keeps_holder_when_it_drains() {
    run_test(async {
        let (cluster, _, session) = start_with_holder(false).await;

        let sealing =
            session.answer_request(cluster.create_snapshot("disk", "one"), async |request| {
                assert_eq!(request.action, HolderAction::Seal);
                assert_eq!(cluster.fetch_volume("disk").await.snapshots, []);
                let renewal = RenewAttachment { detach: session.build_detach(request) };
                for _ in 0..2 {
                    let reply = session.peer.call_leader(&renewal).await.unwrap();
                    assert_eq!(reply.attach_epoch, Some(AttachEpoch::new(6)));
                }
            });
        sealing.await;

        let volume = cluster.fetch_volume("disk").await;
        assert_eq!((volume.snapshots.len(), volume.head_layer_id.get()), (1, 1));
        assert_eq!((&volume.holder, volume.unclean_epoch), (&Some(session.holder), None));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn seals_uncleanly_when_holder_is_silent_and_ignores_its_late_detach() {
    run_test(async {
        let (cluster, volume_id, TestSession { peer, holder, .. }) = start_with_holder(false).await;

        cluster.create_snapshot("disk", "one").await;
        let attach_epoch = AttachEpoch::new(2);
        peer.call_leader(&Detach { volume_id, holder, attach_epoch, is_clean: true })
            .await
            .unwrap();

        assert_eq!(fetch_epochs(&cluster).await, (6, Some(2)));
        assert_eq!(cluster.fetch_volume("disk").await.holder, None);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_attach_under_name_of_another_gateway() {
    run_test(async {
        let (cluster, volume_id, session) = start_with_holder(false).await;
        let mut other = cluster.create_session("gateway-1", 1);
        other.holder = session.holder.clone();
        let request = other.build_attach(&*cluster.fetch_volume("disk").await);

        let results = [
            other.report_claim(volume_id, ClaimStatus::Ended).await.map(drop),
            other.peer.call_leader(&request).await.map(drop),
        ];

        for result in results {
            assert!(
                matches!(result, Err(ControlError::PermissionDenied { .. })),
                "result={result:?}"
            );
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn clears_unclean_mark_only_after_three_reports_under_one_group_epoch() {
    run_test(async {
        let (cluster, _, _holder) = start_with_holder(false).await;
        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        let revision = cluster.fetch_state().await.revision();

        report_resolved(&cluster, &[0, 1], revision).await;
        let groups = vec![(GroupId::ZERO, cluster.get_group(GroupId::ZERO).epoch)];
        cluster.0.call_leader(&RaiseEpochs { groups }).await.unwrap();
        report_resolved(&cluster, &[2], revision).await;
        assert_eq!(fetch_epochs(&cluster).await, (4, Some(2)));

        report_resolved(&cluster, &[0, 1], revision).await;
        assert_eq!(fetch_epochs(&cluster).await, (4, None));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_unclean_mark_that_was_raised_after_reported_revision() {
    run_test(async {
        let (cluster, volume_id, session) = start_with_holder(false).await;
        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();
        let revision = cluster.fetch_state().await.revision();
        cluster.change_volume("disk", VolumeCommand::Unlock).await.unwrap();
        session.attach_volume(volume_id).await.unwrap();
        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        report_resolved(&cluster, &[0, 1, 2], revision).await;
        report_resolved(&cluster, &[0, 1, 2], Revision::MAX).await;

        assert_eq!(fetch_epochs(&cluster).await, (8, Some(6)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn keeps_first_unclean_layer_across_later_unclean_detach() {
    run_test(async {
        let (cluster, volume_id, holder) = start_with_holder(false).await;
        let snapshot = VolumeCommand::CreateSnapshot { snapshot_name: "unclean".into() };
        cluster.change_volume("disk", snapshot).await.unwrap();
        holder.attach_volume(volume_id).await.unwrap();

        cluster.change_volume("disk", VolumeCommand::FORCED_DETACH).await.unwrap();

        assert!(cluster.fetch_volume("disk").await.is_chain_unclean(LayerId::ZERO));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn waits_for_holder_of_same_name_that_has_not_found_new_leader() {
    run_test(async {
        let (cluster, volume_id, holder) = start_with_holder(false).await;
        let second = cluster.create_session("gateway-0", 2);
        cluster.log.rotate_leader();
        let decline_late = async {
            sleep(Duration::from_millis(3500)).await;
            decline_during(&holder, sleep(Duration::from_secs(1))).await;
        };

        let (result, ()) = join(second.attach_volume(volume_id), decline_late).await;

        assert!(matches!(result, Err(ControlError::VolumeInUse { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reserves_multi_attach_volume_for_session_that_was_sent_current_epoch() {
    run_test(async {
        let (cluster, volume_id, first) = start_with_holder(true).await;
        let (holder, attach_epoch) = (first.holder.clone(), AttachEpoch::new(2));
        first
            .peer
            .call_leader(&Detach { volume_id, holder, attach_epoch, is_clean: true })
            .await
            .unwrap();
        let distant = cluster.create_session("gateway-1", 1);
        let volume = distant.report_claim(volume_id, ClaimStatus::Opening).await.unwrap();
        let send_attach = async |expected_epoch| {
            let request = AttachWriter { expected_epoch, ..distant.build_attach(&volume) };
            distant.peer.call_leader(&request).await.unwrap().attach_epoch
        };
        assert_eq!(send_attach(AttachEpoch::ZERO).await, None);
        let repeat_attach = async {
            sleep(Duration::from_millis(100)).await;
            send_attach(attach_epoch).await
        };

        let (near_epoch, distant_epoch) = join(first.attach_volume(volume_id), repeat_attach).await;

        assert_eq!(distant_epoch, Some(AttachEpoch::new(4)));
        assert_eq!(near_epoch, Ok(AttachEpoch::new(6)));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn counts_expected_gateway_as_running_until_new_leader_has_listened() {
    run_test(async {
        let (cluster, _, gateway) = start_with_holder(false).await;
        let report = ReportProcess { report: Some(ProcessReport::default()) };
        gateway.peer.call_leader(&report).await.unwrap();

        cluster.log.rotate_leader();

        let request = ListProcesses { includes_unreported: true };
        let processes = cluster.0.call_leader(&request).await.unwrap();
        assert_eq!((&*processes[0].name, processes[0].is_running), ("gateway-0", true));
        sleep(Duration::from_secs(21)).await;
        assert!(cluster.0.call_leader(&request).await.unwrap().is_empty());
    })
    .await;
}
