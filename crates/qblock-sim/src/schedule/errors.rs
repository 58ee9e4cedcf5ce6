//! Decides from the faults and the committed catalog whether a promise allows a request's error.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use qblock_client::admin::AdminError;
use qblock_client::{ErrorKind, VolumeError};
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{ClusterState, VolumeEntry};
use tokio::time::Instant;

use super::{AMPLE_SLOT_COUNT, Schedule};
use crate::{Cluster, RequestError};

/// A request of a burst, as it was at its start.
#[derive(Debug)]
pub(super) struct StartedRequest {
    pub(super) start_time: Instant,
    pub(super) gateway: String,
    pub(super) export: String,
    pub(super) volume: Arc<VolumeEntry>,
    pub(super) is_write: bool,
}

/// The events so far that can justify a refusal.
#[derive(Default)]
struct RefusalCauses {
    /// Whether a node has had a small quota or a full filesystem.
    is_space_limited: bool,
    /// The gateways that have held each volume name.
    holder_names: BTreeMap<String, BTreeSet<String>>,
    /// Each volume name with a gateway that was locked out of it.
    locks: BTreeSet<(String, String)>,
    volumes: BTreeMap<String, Arc<VolumeEntry>>,
    /// The names of the volumes that were reverted or detached by force.
    reverted_names: BTreeSet<String>,
    deleted_names: BTreeSet<String>,
}

impl RefusalCauses {
    fn observe_state(&mut self, state: &ClusterState, ample_quota_bytes: u64) {
        self.is_space_limited |=
            state.iter_nodes().any(|node| node.quota_bytes < ample_quota_bytes);
        let deleted = self.volumes.values().filter(|old| state.is_volume_deleted(old.volume_id));
        self.deleted_names.extend(deleted.map(|volume| volume.name.clone()));
        for volume in state.iter_volumes() {
            let name = &volume.name;
            let holder_name = volume.holder.as_ref().map(|holder| holder.name.clone());
            self.holder_names.entry(name.clone()).or_default().extend(holder_name);
            let locked_gateways = volume.locked_gateways.iter().cloned();
            self.locks.extend(locked_gateways.map(|gateway| (name.clone(), gateway)));
            let get_epochs = |entry: &VolumeEntry| (entry.revert_epoch, entry.forced_detach_epoch);
            let previous = self.volumes.insert(name.clone(), volume.clone());
            if previous.is_some_and(|previous| get_epochs(&previous) != get_epochs(volume)) {
                self.reverted_names.insert(name.clone());
            }
        }
    }

    fn has_write_conflict(&self, name: &str, gateway: &str) -> bool {
        self.holder_names.get(name).into_iter().flatten().any(|holder_name| holder_name != gateway)
            || self.locks.contains(&(name.to_owned(), gateway.to_owned()))
            || self.reverted_names.contains(name)
            // A restarted gateway cannot tell a guest of the deleted volume from one of the new one.
            || self.deleted_names.contains(name)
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
        use ControlError::{HasClones, SnapshotNotFound, VolumeOpen};
        let is_conflict = matches!(
            error,
            AdminError::Refused(HasClones { .. } | SnapshotNotFound { .. } | VolumeOpen { .. })
        );
        assert!(
            is_conflict || !self.schedule.is_always_available,
            "a command failed with one faulty node: {error:?}"
        );
    }

    fn is_error_allowed(&self, request: &StartedRequest, error: &VolumeError) -> bool {
        let StartedRequest { gateway, export, volume, is_write, .. } = request;
        let (causes, state) = (self.refusal_causes.borrow(), self.cluster.borrow_state());
        let current = state.get_volume(volume.volume_id);
        if error.kind() == ErrorKind::Io && self.schedule.is_always_available {
            return false;
        }
        match (error, error.kind()) {
            (VolumeError::Indeterminate(cause), _) => {
                cause.kind() != ErrorKind::OutOfSpace && self.is_error_allowed(request, cause)
            }
            (VolumeError::Fenced { attach_epoch }, _) => {
                causes.deleted_names.contains(&volume.name)
                    || current.is_some_and(|entry| entry.attach_epoch > *attach_epoch)
            }
            // An open does not wait if neither a node nor a controller replies.
            (VolumeError::ClusterUnreachable(_), _) => true,
            (_, ErrorKind::InvalidArgument) => false,
            (_, ErrorKind::NotFound) => {
                let is_snapshot_deleted = |(_, name): (&str, &str)| {
                    !current.is_some_and(|entry| {
                        entry.snapshots.iter().any(|snapshot| snapshot.name == name)
                    })
                };
                causes.deleted_names.contains(&volume.name)
                    || export.split_once('@').is_some_and(is_snapshot_deleted)
            }
            (_, ErrorKind::NotPermitted) => {
                *is_write && causes.has_write_conflict(&volume.name, gateway)
            }
            (_, ErrorKind::OutOfSpace) => *is_write && causes.is_space_limited,
            (_, ErrorKind::Io) => {
                let timeout = self.schedule.options.request_timeout;
                !self.schedule.is_strict && request.start_time.elapsed() >= timeout
            }
        }
    }
}
