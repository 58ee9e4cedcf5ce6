//! Demoting a volume to a replica, changing it without a receive, handing it over and promoting it (M1 to M4).

use qblock_protocol::message::control::{
    AdminCommand, ControlError, MirrorCondition, OpenTarget, ReceivedSnapshot,
};
use qblock_protocol::{
    ClaimState, ClusterId, ClusterVersion, LayerId, MirrorTerm, Replica, ReplicaRole,
    SnapshotCreator, SnapshotOrigin, Successor, VolumeEntry, format_name_timestamp, guard,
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
    /// Refuses a mirror's command that was decided from an outdated entry (M3).
    pub(super) fn check_mirror_condition(
        &self,
        command: &AdminCommand,
        condition: Option<&MirrorCondition>,
    ) -> Result<(), ControlError> {
        let Some(condition) = condition else {
            return match command.needs_mirror_condition() && guard!("M3.command-needs-condition") {
                true => Err(create_earlier_mirror_error()),
                false => Ok(()),
            };
        };
        self.check_terms_enabled("a mirror")?;
        match self.find_target(command) {
            Some(volume) if guard!("M3.compare-and-swap") && !condition.is_met_by(volume) => {
                Err(ControlError::TargetReplaced { name: volume.name.clone() })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_terms_enabled(&self, subject: &str) -> Result<(), ControlError> {
        ensure_argument!(
            self.are_terms_enabled(),
            "{subject} needs cluster version 5; run `qblock upgrade finalize` at both sites"
        );
        Ok(())
    }

    fn are_terms_enabled(&self) -> bool {
        self.cluster().cluster_version() >= ClusterVersion::V5
    }

    /// Returns the term of `volume`, or the first one of a new branch. It is `None` before cluster version 5.
    fn select_term(&self, volume: &VolumeEntry, context: &CommandContext) -> Option<MirrorTerm> {
        let first_term = MirrorTerm { branch_id: context.request_id, promotion_count: 0 };
        volume.term.or(self.are_terms_enabled().then_some(first_term))
    }

    fn raise_term(&self, volume: &mut VolumeEntry, context: &CommandContext) {
        volume.term = self.select_term(volume, context);
        if let Some(term) = volume.term.as_mut().filter(|_| guard!("M1.promotion-raises-count")) {
            term.promotion_count = term.promotion_count.saturating_add(1);
        }
    }

    pub(super) fn ensure_term(
        &mut self,
        mut volume: VolumeEntry,
        context: &CommandContext,
    ) -> Output {
        if volume.term.is_some() || !volume.is_original() || volume.may_have_handed_over() {
            return Output::Volume(volume.volume_id);
        }
        volume.term = self.select_term(&volume, context);
        self.publish_volume(volume)
    }

    pub(super) fn demote_volume(
        &mut self,
        mut volume: VolumeEntry,
        is_resync: bool,
        context: &CommandContext,
    ) -> CommandResult {
        check_not_receiving(&volume)?;
        check_complete(&volume)?;
        match volume.get_role() {
            None if guard!("protection.demotion-needs-closed-volume") => {
                check_closed(&volume, OpenTarget::Head)?;
                volume.term = self.select_term(&volume, context);
            }
            // This equals a promotion and a demotion, so the former source can follow it.
            Some(ReplicaRole::Synchronized) if !is_resync => {
                self.check_terms_enabled("the demotion of a synchronized replica")?;
                self.raise_term(&mut volume, context);
            }
            Some(role) if !is_resync || role == ReplicaRole::Resyncing => {
                return Ok(Output::Volume(volume.volume_id));
            }
            _ => {}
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
        (volume.replica, volume.successor) = (Some(Replica { role, link_id: 0 }), None);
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
        context: &CommandContext,
    ) -> CommandResult {
        if volume.replica.is_none() {
            return Ok(Output::Volume(volume.volume_id));
        }
        ensure_argument!(
            !volume.is_incomplete,
            "the first copy of volume {:?} is unfinished, so it has no content to promote",
            volume.name
        );
        let has_latest_content = volume.has_latest_content();
        ensure_argument!(
            is_forced || has_latest_content || !guard!("protection.promotion-needs-all-writes"),
            "the other site can have later writes to volume {:?}{}; run `qblock mirror demote {}` \
             there and one more cycle here, or add --force to continue from the last complete snapshot",
            volume.name,
            if volume.is_demoted() { ", which was handed over to it" } else { "" },
            quote(&volume.name)
        );
        if guard!("protection.promotion-rolls-back") {
            self.roll_back_head(&mut volume, context.unix_seconds);
        }
        self.raise_term(&mut volume, context);
        if let Some(term) = &mut volume.term
            && !has_latest_content
            && guard!("M1.forced-promotion-starts-branch")
        {
            term.branch_id = context.request_id;
        }
        (volume.replica, volume.successor) = (None, None);
        let pool_name = volume.pool.clone();
        let output = self.publish_volume(volume);
        pool_name.inspect(|name| self.remove_unused_mirrors(name));
        Ok(output)
    }

    /// No limit of the catalog or of a pool applies.
    pub(super) fn adopt_term(
        &mut self,
        mut volume: VolumeEntry,
        term: Option<MirrorTerm>,
        link_id: u32,
        retained_layer_ids: &[LayerId],
        context: &CommandContext,
    ) -> CommandResult {
        let role = get_replica(&volume)?.role;
        if !volume.is_incomplete {
            check_not_receiving(&volume)?;
        }
        // The head layer of a following replica is empty.
        if role == (ReplicaRole::Demoted { head_layer_id: volume.head_layer_id }) {
            if let Some(obstacle) = context.find_release_obstacle(&volume) {
                return Ok(obstacle);
            }
            self.start_layer(&mut volume);
        }
        let snapshots = volume.snapshots.iter_mut();
        let retained = snapshots.filter(|it| retained_layer_ids.contains(&it.layer_id));
        for origin in retained.filter_map(|snapshot| snapshot.origin.as_mut()) {
            origin.is_mirrored = false;
        }
        volume.replica = Some(Replica { role: ReplicaRole::Following, link_id });
        (volume.term, volume.successor) = (term, None);
        Ok(self.publish_volume(volume))
    }

    pub(super) fn hand_over_volume(
        &mut self,
        mut volume: VolumeEntry,
        successor: Successor,
        cluster_id: ClusterId,
        end_layer_id: LayerId,
    ) -> CommandResult {
        ensure_argument!(
            volume.is_demoted()
                && (volume.successor.is_none_or(|it| it == successor)
                    || !guard!("M2.one-successor")),
            "volume {:?} is not demoted, or was handed over to another replica",
            volume.name
        );
        for index in 0..volume.snapshots.len() {
            let snapshot = &volume.snapshots[index];
            if snapshot.layer_id < end_layer_id
                && snapshot.creator != SnapshotCreator::Mirror
                && guard!("M2.successor-decides-on-snapshots")
            {
                let origin = volume.compute_snapshot_origin(cluster_id, snapshot);
                volume.snapshots[index].origin =
                    Some(SnapshotOrigin { is_mirrored: true, ..origin });
            }
        }
        volume.successor = Some(successor);
        Ok(self.publish_volume(volume))
    }

    pub(super) fn mark_replica_synchronized(&mut self, mut volume: VolumeEntry) -> CommandResult {
        check_not_receiving(&volume)?;
        volume.replica = Some(Replica { role: ReplicaRole::Synchronized, ..get_replica(&volume)? });
        Ok(self.publish_volume(volume))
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
        context: &CommandContext,
    ) -> CommandResult {
        ensure_argument!(
            volume.is_replica_of_snapshot(base_layer_id)
                || !guard!("protection.unchanged-snapshot-needs-empty-head"),
            "another command has changed volume {:?} meanwhile",
            volume.name
        );
        self.check_snapshot_limit(&volume)?;
        self.finish_receive(volume, snapshot, loss_change_count, false, context)
    }
}

pub(super) fn create_earlier_mirror_error() -> ControlError {
    ControlError::InvalidArgument(
        "this mirror's release is no longer served; restart it with the current one, and run `qblock \
         upgrade finalize` at both sites"
            .into(),
    )
}

pub(super) fn get_replica(volume: &VolumeEntry) -> Result<Replica, ControlError> {
    let message = || format!("volume {:?} was promoted", volume.name);
    volume.replica.ok_or_else(|| ControlError::InvalidArgument(message()))
}
