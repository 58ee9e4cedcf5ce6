//! Decides from the faults and the committed catalog whether a promise allows a request's error.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use qblock_client::admin::AdminError;
use qblock_client::{ErrorKind, VolumeError};
use qblock_protocol::message::control::{ControlError, MAX_CONTROL_WAIT};
use qblock_protocol::{
    AccessRefusal, ClaimState, ClusterState, QUORUM_SIZE, VolumeEntry, VolumeId,
};
use tokio::time::Instant;

use super::{AMPLE_SLOT_COUNT, Schedule};
use crate::{Cluster, RequestError};

/// A request of a burst, as it was at its start.
#[derive(Debug)]
pub(super) struct StartedRequest {
    start_time: Instant,
    gateway: String,
    export: String,
    volume: Arc<VolumeEntry>,
    is_write: bool,
    /// The running nodes whose catalog had the export.
    informed_node_names: Vec<Rc<str>>,
    /// Whether the gateway could take the volume's name for that of a deleted volume.
    may_use_predecessor: bool,
}

/// The events so far that can justify a refusal.
#[derive(Default)]
struct RefusalCauses {
    /// Whether a node has had a small quota or a full filesystem.
    is_space_limited: bool,
    /// The gateways that have held each volume.
    holder_names: BTreeMap<VolumeId, BTreeSet<String>>,
    /// Each volume with a gateway that was locked out of it.
    locks: BTreeSet<(VolumeId, String)>,
    /// Each name with a gateway whose claim on an earlier volume of that name was locked.
    inherited_locks: BTreeSet<(String, String)>,
    /// Each volume with a gateway whose attach epoch has ended uncleanly.
    fences: BTreeSet<(VolumeId, String)>,
    /// The latest entry of each volume, deleted or not.
    volumes: BTreeMap<VolumeId, Arc<VolumeEntry>>,
    /// The volumes that were reverted or detached by force.
    reverted_ids: BTreeSet<VolumeId>,
    /// The nodes whose disk has hung, which takes them out of service.
    hung_node_names: BTreeSet<String>,
}

impl RefusalCauses {
    fn observe_state(&mut self, state: &ClusterState, ample_quota_bytes: u64) {
        self.is_space_limited |=
            state.iter_nodes().any(|node| node.quota_bytes < ample_quota_bytes);
        for volume in state.iter_volumes() {
            let volume_id = volume.volume_id;
            let holder_name = volume.holder.as_ref().map(|holder| holder.name.clone());
            self.holder_names.entry(volume_id).or_default().extend(holder_name);
            let claims = volume.claims.iter().filter(|claim| !claim.state.is_active());
            self.locks.extend(claims.map(|claim| (volume_id, claim.owner.name.clone())));
            let inherited_locks = (volume.claims.iter())
                .filter(|it| it.state == ClaimState::Locked && it.target.volume_id != volume_id);
            self.inherited_locks
                .extend(inherited_locks.map(|it| (volume.name.clone(), it.owner.name.clone())));
            let previous = self.volumes.insert(volume_id, volume.clone());
            let fenced =
                previous.as_ref().filter(|it| volume.unclean_epoch == Some(it.attach_epoch));
            let fenced_holder = fenced.and_then(|it| it.holder.as_ref());
            self.fences.extend(fenced_holder.map(|holder| (volume_id, holder.name.clone())));
            // Only a command changes the writer revision and leaves no holder.
            if volume.holder.is_none()
                && previous
                    .is_some_and(|previous| previous.writer_revision != volume.writer_revision)
            {
                self.reverted_ids.insert(volume_id);
            }
        }
    }

    fn has_write_conflict(&self, volume_id: VolumeId, gateway: &str) -> bool {
        self.holder_names.get(&volume_id).into_iter().flatten().any(|name| name != gateway)
            || self.locks.contains(&(volume_id, gateway.to_owned()))
            || self.reverted_ids.contains(&volume_id)
    }

    fn has_predecessor(&self, volume: &VolumeEntry) -> bool {
        self.volumes.range(..volume.volume_id).any(|(_, earlier)| earlier.name == volume.name)
    }

    /// Also counts a successor, because a request that overlaps a deletion can resolve its name afterwards.
    fn is_name_reused(&self, volume: &VolumeEntry) -> bool {
        (self.volumes.values())
            .any(|other| other.name == volume.name && other.volume_id != volume.volume_id)
    }
}

pub(super) struct ErrorChecker {
    cluster: Rc<Cluster>,
    schedule: Schedule,
    refusal_causes: Rc<RefCell<RefusalCauses>>,
}

impl ErrorChecker {
    pub(super) fn new(cluster: Rc<Cluster>, schedule: Schedule) -> Self {
        let refusal_causes = Rc::new(RefCell::new(RefusalCauses::default()));
        let (causes, quota_bytes) =
            (refusal_causes.clone(), cluster.compute_quota_bytes(AMPLE_SLOT_COUNT));
        let observe_state =
            move |state: &ClusterState| causes.borrow_mut().observe_state(state, quota_bytes);
        observe_state(&cluster.borrow_state());
        cluster.controller_log().add_state_observer(observe_state);
        Self { cluster, schedule, refusal_causes }
    }

    pub(super) fn record_full_filesystem(&self) {
        self.refusal_causes.borrow_mut().is_space_limited = true;
    }

    pub(super) fn record_hung_disk(&self, name: &str) {
        self.refusal_causes.borrow_mut().hung_node_names.insert(name.into());
    }

    /// Call it when the request starts.
    pub(super) fn describe_request(
        &self,
        gateway: String,
        export: String,
        volume: Arc<VolumeEntry>,
        is_write: bool,
    ) -> StartedRequest {
        let informed_node_names = (self.cluster.list_running_nodes().iter())
            .filter(|node| has_export(&node.cluster().state(), volume.volume_id, &export))
            .map(|node| node.name.clone())
            .collect();
        let may_use_predecessor = self.refusal_causes.borrow().has_predecessor(&volume)
            && !self.cluster.is_volume_known(&gateway, volume.volume_id);
        StartedRequest {
            start_time: Instant::now(),
            gateway,
            export,
            volume,
            is_write,
            informed_node_names,
            may_use_predecessor,
        }
    }

    pub(super) fn check_error(&self, request: &StartedRequest, error: &RequestError) {
        let is_allowed = match error {
            RequestError::GatewayStopped => !self.schedule.is_always_available,
            RequestError::Volume(error) => self.is_error_allowed(request, error),
        };
        assert!(
            is_allowed,
            "no promise allows error={error:?} after {:?}\n  of {request:?}",
            request.start_time.elapsed()
        );
    }

    /// With one faulty node, only the state of the catalog can justify a failed command.
    pub(super) fn check_command_error(&self, error: &AdminError) {
        use ControlError::{BeingDeleted, HasClones, SnapshotNotFound, VolumeOpen};
        let is_conflict = matches!(
            error,
            AdminError::Refused(
                BeingDeleted { .. }
                    | HasClones { .. }
                    | SnapshotNotFound { .. }
                    | VolumeOpen { .. }
            )
        );
        assert!(
            is_conflict || !self.schedule.is_always_available,
            "a command failed with one faulty node: {error:?}"
        );
    }

    fn is_error_allowed(&self, request: &StartedRequest, error: &VolumeError) -> bool {
        let StartedRequest { gateway, export, volume, is_write, .. } = request;
        let (causes, state) = (self.refusal_causes.borrow(), self.cluster.borrow_state());
        let current = state.get_volume(volume.volume_id).filter(|entry| !entry.is_deleting());
        let may_use_other_volume = current.is_none() || request.may_use_predecessor;
        let is_reachable = |name: &str| {
            !causes.hung_node_names.contains(name)
                && self.cluster.is_reachable_since(name, gateway, request.start_time)
        };
        let is_deleted = !has_export(&state, volume.volume_id, export);
        if error.kind() == ErrorKind::Io && self.schedule.is_always_available {
            return false;
        }
        match (error, error.kind()) {
            (VolumeError::Indeterminate(cause), _) => {
                cause.kind() != ErrorKind::OutOfSpace && self.is_error_allowed(request, cause)
            }
            (VolumeError::Fenced { attach_epoch }, _) => {
                may_use_other_volume
                    || current.is_some_and(|entry| entry.attach_epoch > *attach_epoch)
            }
            // Such a write has waited through a fence, after which another gateway has written (W3).
            (VolumeError::StaleRequest { .. }, _) => {
                *is_write
                    && volume.is_multi_attach
                    && causes.fences.contains(&(volume.volume_id, gateway.clone()))
                    && causes.has_write_conflict(volume.volume_id, gateway)
            }
            // An open without a leader needs a majority of one group (W5), and does not wait for it.
            (VolumeError::ClusterUnreachable(_), _) => state.iter_groups().all(|(_, group)| {
                let nodes = group.members.iter().filter_map(|it| state.get_node(it.node_id));
                nodes.filter(|node| is_reachable(&node.name)).count() < QUORUM_SIZE
            }),
            (VolumeError::NameUnconfirmed { .. }, _) => {
                // After a lost poll the leader counts as silent, and a poll's timeout is longer.
                let poll_time = request.start_time - MAX_CONTROL_WAIT;
                !(self.cluster.list_controller_names().iter())
                    .all(|name| self.cluster.is_reachable_since(name, gateway, poll_time))
                    && (is_deleted
                        || !request.informed_node_names.iter().any(|name| is_reachable(name)))
            }
            // A restarted gateway cannot tell a guest of the deleted volume from one of the new one.
            // A lock keeps a running gateway's claim on the deleted volume until an unlock (W3, W4).
            (
                VolumeError::Refused(ControlError::AccessRefused(AccessRefusal::NameReused {
                    ..
                })),
                _,
            ) if causes.is_name_reused(volume) && self.cluster.was_stopped(gateway)
                || causes.inherited_locks.contains(&(volume.name.clone(), gateway.clone())) =>
            {
                true
            }
            (_, ErrorKind::InvalidArgument) => false,
            (_, ErrorKind::NotFound) => is_deleted || may_use_other_volume,
            (_, ErrorKind::NotPermitted) => {
                *is_write
                    && (may_use_other_volume
                        || causes.has_write_conflict(volume.volume_id, gateway))
            }
            (_, ErrorKind::OutOfSpace) => *is_write && causes.is_space_limited,
            (_, ErrorKind::Io) => {
                let timeout = self.schedule.options.request_timeout;
                !self.schedule.is_strict && request.start_time.elapsed() >= timeout
            }
        }
    }
}

/// Returns whether `state` has the volume, and the snapshot if `export` names one.
fn has_export(state: &ClusterState, volume_id: VolumeId, export: &str) -> bool {
    state.get_volume(volume_id).is_some_and(|volume| {
        !volume.is_deleting()
            && export.split_once('@').is_none_or(|(_, name)| volume.find_snapshot(name).is_some())
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qblock_protocol::message::control::{PollSession, VolumeCommand};
    use tokio::time::sleep;

    use super::{
        AccessRefusal, Cluster, ControlError, ErrorChecker, RequestError, Schedule, VolumeError,
    };
    use crate::schedule::FIRST_STRICT_SEED;
    use crate::{ClusterOptions, RuleAction};

    /// Found by seed 2150001841: the read starts before the deletion, and opens its name after the reuse.
    #[test]
    fn allows_refusal_of_reused_name_only_on_restarted_gateway_after_reuse() {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let checker = ErrorChecker::new(cluster.clone(), Schedule::generate(0, &[]));
            cluster.create_volume("disk", false).await.unwrap();
            cluster.write("gateway-0", "disk", 0..1).await.unwrap();
            cluster.kill_process("gateway-0");
            cluster.start_process("gateway-0");
            let volume = cluster.borrow_state().find_volume("disk").unwrap().clone();
            let [restarted, running] = ["gateway-0", "gateway-1"].map(|gateway| {
                checker.describe_request(gateway.into(), "disk".into(), volume.clone(), false)
            });
            let refusal = ControlError::AccessRefused(AccessRefusal::NameReused {
                name: "disk".into(),
                gateway_name: "gateway-0".into(),
            });
            let expected = VolumeError::Refused(refusal.clone());
            assert!(!checker.is_error_allowed(&restarted, &expected));

            let deletion = VolumeCommand::Delete { is_forced: true };
            cluster.administer_volume("disk", deletion).await.unwrap();
            cluster.create_volume("disk", false).await.unwrap();
            let error = cluster.read("gateway-0", "disk", 0..1).await.unwrap_err();

            assert!(
                matches!(&error, RequestError::Volume(VolumeError::Refused(it)) if *it == refusal),
                "error={error:?}"
            );
            checker.check_error(&restarted, &error);
            assert!(!checker.is_error_allowed(&running, &expected));
        });
    }

    /// Found by seed 1511007018: the new volume is reverted before the gateway learns of the deletion.
    #[test]
    fn allows_refusal_of_reused_name_on_running_gateway_only_after_lock() {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let checker = ErrorChecker::new(cluster.clone(), Schedule::generate(0, &[]));
            cluster.create_volume("disk", false).await.unwrap();
            cluster.read("gateway-0", "disk", 0..1).await.unwrap();
            let volume = cluster.borrow_state().find_volume("disk").unwrap().clone();
            let request =
                checker.describe_request("gateway-0".into(), "disk".into(), volume, false);
            let refusal = ControlError::AccessRefused(AccessRefusal::NameReused {
                name: "disk".into(),
                gateway_name: "gateway-0".into(),
            });
            let expected = VolumeError::Refused(refusal.clone());

            cluster.pause_process("gateway-0");
            let deletion = VolumeCommand::Delete { is_forced: true };
            cluster.administer_volume("disk", deletion).await.unwrap();
            cluster.create_volume("disk", false).await.unwrap();
            let creation = VolumeCommand::CreateSnapshot { snapshot_name: "first".into() };
            cluster.administer_volume("disk", creation).await.unwrap();
            assert!(!checker.is_error_allowed(&request, &expected));

            let revert = VolumeCommand::Revert { snapshot_name: "first".into(), is_forced: true };
            cluster.administer_volume("disk", revert).await.unwrap();
            cluster.restore_process("gateway-0");
            cluster.close_volume("gateway-0", "disk").await.unwrap();
            let error = cluster.read("gateway-0", "disk", 0..1).await.unwrap_err();

            assert!(
                matches!(&error, RequestError::Volume(VolumeError::Refused(it)) if *it == refusal),
                "error={error:?}"
            );
            checker.check_error(&request, &error);
        });
    }

    /// Found by seed 511013192.
    #[test]
    fn allows_unconfirmed_name_only_until_timeout_of_lost_poll() {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let mut schedule = Schedule::generate(0, &[]);
            schedule.is_always_available = false;
            let checker = ErrorChecker::new(cluster.clone(), schedule);
            cluster.create_volume("disk", false).await.unwrap();
            cluster.write("gateway-0", "disk", 0..1).await.unwrap();
            let volume = cluster.borrow_state().find_volume("disk").unwrap().clone();
            let describe_request = || {
                let (export, volume) = ("disk@deleted".into(), volume.clone());
                checker.describe_request("gateway-0".into(), export, volume, false)
            };
            let network = cluster.network();
            let rule_id =
                network.add_rule(RuleAction::Drop, |message| message.is_request::<PollSession>());
            network.wait_for_message(|message| message.is_request::<PollSession>()).await;
            network.remove_rule(rule_id);

            sleep(Duration::from_millis(5200)).await;
            let request = describe_request();
            let error = cluster.read("gateway-0", "disk@deleted", 0..1).await.unwrap_err();

            let RequestError::Volume(error @ VolumeError::NameUnconfirmed { .. }) = error else {
                panic!("error={error:?}");
            };
            assert!(checker.is_error_allowed(&request, &error));
            sleep(Duration::from_secs(1)).await;
            assert!(!checker.is_error_allowed(&describe_request(), &error));
        });
    }

    /// Found by seed 1511004618: the fence falls between two parts of a large discard.
    #[test]
    fn allows_stale_request_only_on_fenced_gateway_of_multi_attach_volume() {
        Cluster::run(ClusterOptions::default(), async |cluster| {
            let mut schedule = Schedule::generate(FIRST_STRICT_SEED, &[]);
            schedule.is_always_available = false;
            let checker = ErrorChecker::new(cluster.clone(), schedule);
            cluster.create_volume("disk", true).await.unwrap();
            let volume = cluster.borrow_state().find_volume("disk").unwrap().clone();
            let cause = VolumeError::StaleRequest { holder_name: None };
            let error = VolumeError::Indeterminate(cause.into());
            let is_allowed = |gateway: &str, is_write| {
                let (export, volume) = ("disk".into(), volume.clone());
                let request = checker.describe_request(gateway.into(), export, volume, is_write);
                checker.is_error_allowed(&request, &error)
            };

            cluster.write("gateway-0", "disk", 0..1).await.unwrap();
            cluster.write("gateway-1", "disk", 0..1).await.unwrap();
            assert!(!is_allowed("gateway-0", true), "after a clean hand-over");

            cluster.pause_process("gateway-1");
            cluster.write("gateway-0", "disk", 0..1).await.unwrap();
            cluster.restore_process("gateway-1");
            assert!(is_allowed("gateway-1", true));
            assert!(!is_allowed("gateway-1", false));
            assert!(!is_allowed("gateway-0", true));
        });
    }
}
