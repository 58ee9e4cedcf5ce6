//! Demoting a volume to a replica, changing it without a receive, and promoting it.

use qblock_protocol::message::control::{ControlError, OpenTarget, ReceivedSnapshot};
use qblock_protocol::{
    ClaimState, LayerId, Replica, ReplicaRole, SnapshotOrigin, VolumeEntry, format_name_timestamp,
    guard,
};
use shell_words::quote;

use super::access::{check_closed, retire_snapshot_claims};
use super::catalog::{CommandContext, check_complete};
use super::receive::check_not_receiving;
use super::released_names::format_snapshot_key;
use super::snapshot::{check_snapshot_name, get_layer_snapshot};
use super::{CommandResult, Output, StateMachine};
use crate::validation::ensure_argument;

impl StateMachine {
    pub(super) fn demote_volume(
        &mut self,
        mut volume: VolumeEntry,
        is_resync: bool,
        context: &CommandContext,
    ) -> CommandResult {
        check_not_receiving(&volume)?;
        check_complete(&volume)?;
        if volume.replica.is_some_and(|it| !is_resync || it.role == ReplicaRole::Resyncing) {
            return Ok(Output::Volume(volume.volume_id));
        }
        if volume.replica.is_none() && guard!("protection.demotion-needs-closed-volume") {
            check_closed(&volume, OpenTarget::Head)?;
        }
        if let Some(obstacle) = context.find_release_obstacle(&volume) {
            return Ok(obstacle);
        }
        self.revoke_writers(&mut volume, ClaimState::Displaced);
        let head_layer_id = volume.head_layer_id;
        let role = match is_resync {
            true => ReplicaRole::Resyncing,
            false => ReplicaRole::Demoted { head_layer_id },
        };
        volume.replica = Some(Replica { role, link_id: 0 });
        if !is_resync {
            return Ok(self.publish_volume(volume));
        }
        let name = format!("diverged-{}", format_name_timestamp(context.unix_seconds));
        self.create_snapshot(volume, name, None, Default::default(), context)
    }

    pub(super) fn promote_volume(
        &mut self,
        mut volume: VolumeEntry,
        is_forced: bool,
        unix_seconds: u64,
    ) -> CommandResult {
        let Some(Replica { role, .. }) = volume.replica else {
            return Ok(Output::Volume(volume.volume_id));
        };
        ensure_argument!(
            !volume.is_incomplete,
            "the first copy of volume {:?} is unfinished, so it has no content to promote",
            volume.name
        );
        // Only a later snapshot can have let the other site become writable.
        let is_only_copy = role == ReplicaRole::Demoted { head_layer_id: volume.head_layer_id };
        ensure_argument!(
            is_forced
                || is_only_copy
                || role == ReplicaRole::Synchronized
                || !guard!("protection.promotion-needs-all-writes"),
            "the other site can have later writes to volume {:?}; run `qblock mirror demote {}` \
             there and one more cycle here, or add --force to continue from the last complete snapshot",
            volume.name,
            quote(&volume.name)
        );
        if guard!("protection.promotion-rolls-back") {
            self.roll_back_head(&mut volume, unix_seconds);
        }
        volume.replica = None;
        let pool_name = volume.pool.clone();
        let output = self.publish_volume(volume);
        pool_name.inspect(|name| self.remove_unused_mirror(name));
        Ok(output)
    }

    pub(super) fn mark_replica_orphaned(&mut self, mut volume: VolumeEntry) -> CommandResult {
        volume.replica = Some(Replica { role: ReplicaRole::Orphaned, ..get_replica(&volume)? });
        Ok(self.publish_volume(volume))
    }

    /// The previous name is released as in a deletion, so that no client reconnects to another snapshot (W4).
    pub(super) fn rename_replica_snapshot(
        &mut self,
        mut volume: VolumeEntry,
        layer_id: LayerId,
        new_name: String,
        origin: SnapshotOrigin,
        context: &CommandContext,
    ) -> CommandResult {
        if guard!("protection.mirror-writes-only-replicas") {
            get_replica(&volume)?;
        }
        let name = get_layer_snapshot(&volume, layer_id)?.name.clone();
        check_snapshot_name(&volume, &new_name)?;
        let new_key = format_snapshot_key(&volume, &new_name);
        if let Some(obstacle) = self.find_name_obstacle(&new_key, context) {
            return Ok(obstacle);
        }
        retire_snapshot_claims(&mut volume, &name);
        self.release_name(format_snapshot_key(&volume, &name), &volume);
        let snapshot = volume.snapshots.iter_mut().find(|snapshot| snapshot.layer_id == layer_id);
        let snapshot = snapshot.expect("get_layer_snapshot has found it");
        (snapshot.name, snapshot.origin) = (new_name, Some(origin));
        Ok(self.publish_volume(volume))
    }

    pub(super) fn add_unchanged_snapshot(
        &mut self,
        volume: VolumeEntry,
        base_layer_id: LayerId,
        snapshot: ReceivedSnapshot,
        loss_change_count: u32,
        replica: Replica,
        context: &CommandContext,
    ) -> CommandResult {
        ensure_argument!(
            volume.is_replica_of_snapshot(base_layer_id)
                || !guard!("protection.unchanged-snapshot-needs-empty-head"),
            "another command has changed volume {:?} meanwhile",
            volume.name
        );
        self.check_snapshot_limit(&volume)?;
        self.finish_receive(volume, snapshot, loss_change_count, false, Some(replica), context)
    }

    /// Without this, the pool's last cycle would be overdue for good after a failover.
    fn remove_unused_mirror(&mut self, pool_name: &str) {
        let is_following = |volume: &VolumeEntry| {
            volume.pool.as_deref() == Some(pool_name)
                && volume.trash.is_none()
                && volume.replica.is_some_and(|replica| replica.role != ReplicaRole::Orphaned)
        };
        if !self.cluster().iter_volumes().any(|volume| is_following(volume)) {
            let mut pools = self.cluster().pools().clone();
            if pools.get_mut(pool_name).and_then(|pool| pool.mirror.take()).is_some() {
                self.state.publish_pools(pools);
            }
        }
    }
}

pub(super) fn get_replica(volume: &VolumeEntry) -> Result<Replica, ControlError> {
    let message = || format!("volume {:?} was promoted", volume.name);
    volume.replica.ok_or_else(|| ControlError::InvalidArgument(message()))
}
