//! What the leader asks of the gateways before and after a command (W1, W6, W9).

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_controller::{RebuildOptions, rebuild_controllers};
use qblock_protocol::message::control::{
    AdminCommand, Administer, ClaimStatus, Connections, ControlError, DeclineRelease, HolderAction,
    HolderRequest, PollSession, ProcessReport, ReportConnections, ReportProcess, VolumeCommand,
};
use qblock_protocol::message::link::CheckLinks;
use qblock_protocol::{AttachmentId, ClaimState, Revision, Role, VolumeId};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::harness::{Peer, TestAdmin, TestCluster, TestSession, run_test};

const DELETE: VolumeCommand = VolumeCommand::Delete { is_forced: false };
const DETACH: VolumeCommand = VolumeCommand::Detach { gateway_name: None, is_forced: false };

/// A session that polls and answers until it is dropped.
struct RunningSession {
    session: Rc<TestSession>,
    connections: Rc<RefCell<Connections>>,
    known_revision: Rc<Cell<Revision>>,
    _tasks: JoinSet<()>,
}

impl RunningSession {
    async fn start(session: TestSession) -> Self {
        let report = ReportProcess { report: Some(ProcessReport::default()) };
        session.peer.call_leader(&report).await.unwrap();
        let mut running = Self {
            session: Rc::new(session),
            connections: Rc::default(),
            known_revision: Rc::default(),
            _tasks: JoinSet::new(),
        };
        let (session, connections, revision) =
            (running.session.clone(), running.connections.clone(), running.known_revision.clone());
        running._tasks.spawn_local(async move {
            let mut poll = PollSession {
                history_id: None,
                holder: session.holder.clone(),
                known_revision: Revision::ZERO,
                known_request_ids: Vec::new(),
                confirmed_check_id: 0,
            };
            loop {
                let Ok(reply) = session.peer.call_leader(&poll).await else {
                    sleep(Duration::from_millis(250)).await;
                    continue;
                };
                (poll.known_revision, poll.confirmed_check_id) =
                    (reply.update.decode().revision, reply.check_id);
                revision.set(poll.known_revision);
                poll.known_request_ids = reply.requests.iter().map(|it| it.request_id).collect();
                for request in reply.requests {
                    let connections = connections.borrow().clone();
                    answer_request(&session, request, connections).await;
                }
            }
        });
        sleep(Duration::from_millis(100)).await;
        running
    }

    async fn open_bare_name(&self, volume_id: VolumeId) {
        let volume = self.session.report_claim(volume_id, ClaimStatus::Opening).await.unwrap();
        self.connections.borrow_mut().claim_ids.extend(self.session.find_claim_id(&volume));
    }

    async fn stop_cleanly(self) {
        self.session.peer.call_leader(&ReportProcess { report: None }).await.unwrap();
    }

    fn to_admin(&self) -> TestAdmin {
        TestAdmin(self.session.peer.clone())
    }
}

async fn answer_request(session: &TestSession, request: HolderRequest, connections: Connections) {
    let (peer, holder, request_id) = (&session.peer, session.holder.clone(), request.request_id);
    match request.action {
        HolderAction::ReportConnections => {
            peer.call_leader(&ReportConnections { holder, request_id, connections }).await.unwrap()
        }
        HolderAction::ReleaseIfClosed if connections != Connections::default() => {
            let decline = DeclineRelease { holder, request_id, missing_node_names: Vec::new() };
            peer.call_leader(&decline).await.unwrap()
        }
        _ => _ = peer.call_leader(&session.build_detach(request)).await.unwrap(),
    }
}

/// Returns a cluster with the volume `disk` and the running `gateway-0` and `gateway-1`.
async fn start_cluster() -> (TestCluster, VolumeId, RunningSession, RunningSession) {
    let cluster = TestCluster::start(3, 2).await;
    let volume_id = cluster.create_volume("disk").await;
    let first = RunningSession::start(cluster.create_session("gateway-0", 1)).await;
    let second = RunningSession::start(cluster.create_session("gateway-1", 1)).await;
    (cluster, volume_id, first, second)
}

async fn attach_by_id(
    admin: &TestAdmin,
    gateway_name: &str,
    is_forced: bool,
) -> Result<AttachmentId, ControlError> {
    let command = VolumeCommand::Attach { gateway_name: gateway_name.into(), is_forced };
    let command = AdminCommand::Volume { name: "disk".into(), command };
    let request = Administer::new(admin.0.cluster.generate_random(), command);
    Ok(admin.0.call_leader(&request).await?.attachment_id.unwrap())
}

fn build_transfer(gateway_name: &str) -> VolumeCommand {
    VolumeCommand::Transfer { gateway_name: gateway_name.into(), source_name: None }
}

async fn fetch_claim_states(cluster: &TestCluster) -> Vec<ClaimState> {
    cluster.fetch_volume("disk").await.claims.iter().map(|claim| claim.state).collect()
}

#[tokio::test(start_paused = true)]
async fn permits_one_hand_over_after_transfer_to_running_gateway() {
    run_test(async {
        let (cluster, volume_id, source, destination) = start_cluster().await;
        source.open_bare_name(volume_id).await;
        source.session.attach_volume(volume_id).await.unwrap();
        let result = cluster.change_volume("disk", build_transfer("gateway-2")).await;
        assert!(matches!(result, Err(ControlError::GatewayNotFound { .. })), "result={result:?}");
        destination.open_bare_name(volume_id).await;
        destination.session.attach_volume(volume_id).await.unwrap_err();

        cluster.change_volume("disk", build_transfer("gateway-1")).await.unwrap();
        destination.session.attach_volume(volume_id).await.unwrap();

        source.session.attach_volume(volume_id).await.unwrap_err();
        let volume = cluster.fetch_volume("disk").await;
        assert_eq!((&volume.transfer, volume.unclean_epoch), (&None, None));
        assert_eq!(fetch_claim_states(&cluster).await, [ClaimState::Standby, ClaimState::Writer]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn permits_gateway_to_transfer_volume_only_from_itself() {
    run_test(async {
        let (_cluster, volume_id, source, destination) = start_cluster().await;
        source.session.attach_volume(volume_id).await.unwrap();
        destination.open_bare_name(volume_id).await;
        let named_transfer = VolumeCommand::Transfer {
            gateway_name: "gateway-1".into(),
            source_name: Some("gateway-0".into()),
        };

        let result = destination.to_admin().change_volume("disk", named_transfer).await;
        assert!(matches!(result, Err(ControlError::PermissionDenied { .. })), "result={result:?}");
        let result =
            destination.to_admin().change_volume("disk", build_transfer("gateway-1")).await;
        assert!(matches!(result, Err(ControlError::InvalidSource { .. })), "result={result:?}");
        source.to_admin().change_volume("disk", build_transfer("gateway-1")).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn permits_gateway_to_force_attach_to_itself_only_while_other_is_silent() {
    run_test(async {
        let (_cluster, _, first, second) = start_cluster().await;
        let id = attach_by_id(&first.to_admin(), "gateway-0", false).await.unwrap();

        for result in [
            attach_by_id(&second.to_admin(), "gateway-0", true).await.map(drop),
            attach_by_id(&second.to_admin(), "gateway-1", true).await.map(drop),
            second.to_admin().change_volume("disk", DETACH).await,
        ] {
            assert!(
                matches!(result, Err(ControlError::PermissionDenied { .. })),
                "result={result:?}"
            );
        }
        drop(first);

        assert_ne!(attach_by_id(&second.to_admin(), "gateway-1", true).await.unwrap(), id);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn returns_from_attach_only_after_both_gateways_know_it() {
    run_test(async {
        let (cluster, _, first, second) = start_cluster().await;
        let id = attach_by_id(&cluster, "gateway-0", false).await.unwrap();
        assert_eq!(attach_by_id(&cluster, "gateway-0", false).await, Ok(id));

        attach_by_id(&cluster, "gateway-1", true).await.unwrap();

        let revision = cluster.log.borrow_state().find_volume("disk").unwrap().revision;
        assert!(first.known_revision.get().min(second.known_revision.get()) >= revision);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn detaches_only_if_no_session_of_gateway_can_have_connection() {
    run_test(async {
        let (cluster, _, first, _second) = start_cluster().await;
        let worker = RunningSession::start(cluster.create_session("gateway-0", 2)).await;
        let id = attach_by_id(&cluster, "gateway-0", false).await.unwrap();
        worker.connections.borrow_mut().attachment_ids.push(id);
        cluster.log.rotate_leader();

        let result = cluster.change_volume("disk", DETACH).await;
        assert!(matches!(result, Err(ControlError::VolumeOpen { .. })), "result={result:?}");
        drop((first, worker));
        let result = cluster.change_volume("disk", DETACH).await;
        assert!(matches!(result, Err(ControlError::GatewaysSilent { .. })), "result={result:?}");
        RunningSession::start(cluster.create_session("gateway-0", 3)).await.stop_cleanly().await;

        cluster.change_volume("disk", DETACH).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_deletion_for_silent_gateway_but_not_for_stopped_one() {
    run_test(async {
        let (cluster, _, first, second) = start_cluster().await;
        first.stop_cleanly().await;
        drop(second);

        let gateway_names = vec!["gateway-1".into()];
        let expected = ControlError::GatewaysSilent { name: "disk".into(), gateway_names };
        assert_eq!(cluster.change_volume("disk", DELETE).await, Err(expected));
        RunningSession::start(cluster.create_session("gateway-1", 2)).await.stop_cleanly().await;

        cluster.change_volume("disk", DELETE).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn lists_stopped_gateway_with_claim_or_attachment_as_serving_until_its_removal() {
    run_test(async {
        let (cluster, volume_id, first, second) = start_cluster().await;
        let fetch_serving_names = async || {
            let status = cluster.0.call_leader(&CheckLinks { max_age: Duration::ZERO }).await;
            Vec::from_iter(status.unwrap().serving_gateway_names)
        };
        attach_by_id(&cluster, "gateway-0", false).await.unwrap();
        second.open_bare_name(volume_id).await;

        first.stop_cleanly().await;
        second.stop_cleanly().await;

        assert_eq!(fetch_serving_names().await, ["gateway-0", "gateway-1"]);
        let removal = AdminCommand::Revoke { role: Role::Gateway, name: "gateway-0".into() };
        cluster.run_command(removal).await.unwrap();
        assert_eq!(fetch_serving_names().await, ["gateway-1"]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refuses_deletion_after_late_report_of_unknown_client_to_new_leader() {
    run_test(async {
        let (cluster, volume_id, _first, _second) = start_cluster().await;
        let entry_revision = cluster.fetch_volume("disk").await.revision;
        cluster.log.rotate_leader();
        let report_late = async {
            sleep(Duration::from_secs(3)).await;
            let status = ClaimStatus::Opened { entry_revision };
            cluster.create_session("gateway-2", 1).report_claim(volume_id, status).await.unwrap();
        };

        let (result, ()) = tokio::join!(cluster.change_volume("disk", DELETE), report_late);

        assert!(matches!(result, Err(ControlError::VolumeOpen { .. })), "result={result:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn deletes_volume_of_revoked_id_although_other_gateway_is_silent() {
    run_test(async {
        let (cluster, _, _first, second) = start_cluster().await;
        attach_by_id(&cluster, "gateway-0", false).await.unwrap();
        drop(second);

        cluster.change_volume("disk", DETACH).await.unwrap();

        cluster.change_volume("disk", DELETE).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn ends_claim_of_ended_client_only_for_reader_or_unfinished_import() {
    for (is_incomplete, is_read_only) in [(true, false), (false, true), (false, false)] {
        run_test(async {
            let cluster = TestCluster::start(3, 2).await;
            let (name, size_bytes) = ("disk".into(), 1 << 20);
            let creation = AdminCommand::CreateVolume {
                name,
                size_bytes,
                is_multi_attach: false,
                is_incomplete,
            };
            let volume_id = cluster.run_command(creation).await.unwrap().unwrap();
            let mut client = cluster.create_session("import", 1);
            client.peer = Peer::new(&cluster.network, Role::Admin, "admin");
            client.is_read_only = is_read_only;
            assert_eq!(client.attach_volume(volume_id).await.is_err(), is_read_only);
            drop(client);
            let start_time = Instant::now();

            let result = cluster.change_volume("disk", DELETE).await;

            assert_eq!(result.is_ok(), is_incomplete || is_read_only, "result={result:?}");
            assert!(start_time.elapsed() >= Duration::from_secs(4));
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_ids_transfers_claims_and_stopped_gateways_across_rebuild() {
    run_test(async {
        let (mut cluster, _, first, second) = start_cluster().await;
        let deleted_id = cluster.create_volume("deleted").await;
        first.open_bare_name(deleted_id).await;
        cluster.change_volume("deleted", VolumeCommand::Delete { is_forced: true }).await.unwrap();
        attach_by_id(&cluster, "gateway-0", false).await.unwrap();
        cluster.change_volume("disk", build_transfer("gateway-1")).await.unwrap();
        let expected = cluster.fetch_volume("disk").await;
        drop(first);
        second.stop_cleanly().await;
        cluster.wait_for_distribution().await;
        cluster.replace_with_empty_controllers().await;

        rebuild_controllers(&cluster.0.cluster, &cluster.0.network, RebuildOptions::default())
            .await
            .unwrap();

        let volume = cluster.fetch_volume("disk").await;
        assert_eq!(
            (&volume.attachments, &volume.transfer),
            (&expected.attachments, &expected.transfer)
        );
        cluster.create_volume("deleted").await;
        assert_eq!(cluster.fetch_volume("deleted").await.claims[0].state, ClaimState::Displaced);
        let gateway_names = vec!["gateway-0".into()];
        let expected = ControlError::GatewaysSilent { name: "deleted".into(), gateway_names };
        assert_eq!(cluster.change_volume("deleted", DELETE).await, Err(expected));
    })
    .await;
}
