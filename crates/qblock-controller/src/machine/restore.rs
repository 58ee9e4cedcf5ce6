//! Detection of lost state, and its replacement by a rebuilt state.

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{
    AttachEpoch, ClusterState, Incarnation, LayerId, NodeId, Revision, Settings, StateUpdate,
    VolumeEntry, VolumeId, guard,
};

use super::{CommandResult, Output, StateMachine, list_overlapping_claim_ids};
use crate::validation::ensure_argument;

/// Number of epochs or identifiers that a rebuild skips. It bounds what the lost controllers can
/// have issued without any reachable node learning of it.
pub(crate) const REBUILD_MARGIN: u32 = 1 << 16;

pub(crate) fn count_rebuilds(revision: Revision) -> u64 {
    revision.count_rebuilds()
}

/// Ends every attachment that the lost controllers can have issued. The new head layer lies above
/// any layer that they started, so writes that were acknowledged in such a layer stay visible.
pub(crate) fn fence_volume(volume: &mut VolumeEntry) {
    // The nodes store a claim before the leader asks the holder, so its mark can be lost (W3).
    let overlapping_ids = list_overlapping_claim_ids(volume);
    for claim in volume.claims.iter_mut().filter(|_| guard!("W3.rebuild-marks-overlap")) {
        claim.overlaps_writer |= overlapping_ids.contains(&claim.claim_id);
    }
    // A reserved epoch follows each issued one.
    let unclean_epoch =
        AttachEpoch::new(volume.attach_epoch.get().saturating_add(2 * REBUILD_MARGIN));
    (volume.holder, volume.is_epoch_reserved) = (None, false);
    volume.unclean_epoch = Some(unclean_epoch);
    volume.attach_epoch = unclean_epoch.next();
    volume.head_layer_id =
        LayerId::new(volume.head_layer_id.get().saturating_add(REBUILD_MARGIN)).next();
}

/// Overrides `restored` with the values of `changed` that are not the default. The space limits
/// count as one value, because they must stay ordered.
fn merge_settings(restored: &Settings, changed: &Settings) -> Settings {
    let default = Settings::default();
    let select = |is_default: bool| if is_default { restored } else { changed };
    let get_limits = |it: &Settings| [it.low_water, it.high_water, it.write_limit, it.repair_limit];
    let grace_period = changed.replacement_grace_period;
    Settings {
        replacement_grace_period: select(grace_period == default.replacement_grace_period)
            .replacement_grace_period,
        scrub_interval: select(changed.scrub_interval == default.scrub_interval).scrub_interval,
        read_copies: select(changed.read_copies == default.read_copies).read_copies,
        ..*select(get_limits(changed) == get_limits(&default))
    }
}

impl StateMachine {
    /// Returns the last identifier that the rebuild at `revision` skips after the `highest` known one.
    ///
    /// The nodes may have no record of earlier skips, so each rebuild skips further than the one before.
    pub fn add_rebuild_margin(highest: Option<u32>, revision: Revision) -> u32 {
        let margin = (count_rebuilds(revision) as u32).saturating_mul(REBUILD_MARGIN);
        highest.unwrap_or(0).saturating_add(margin)
    }

    /// Checks that the controllers hold no usable state, so that a rebuild may replace it.
    pub fn check_restore_permitted(&self) -> Result<(), ControlError> {
        ensure_argument!(
            self.loss_evidence.is_some() || !self.are_groups_placed(),
            "the controllers hold the cluster's current state, so there is nothing to rebuild"
        );
        Ok(())
    }

    /// Counts the latest revisions that a rebuild may not find on any node.
    pub fn count_undistributed_revisions(&self) -> u64 {
        let revision = self.cluster().revision();
        // The nodes store the result of a rebuild before the controllers do.
        let first_revision = count_rebuilds(revision) << Revision::BITS_PER_REBUILD;
        revision.get().saturating_sub(self.distributed_revision.get().max(first_revision))
    }

    pub(super) fn check_revision(
        &mut self,
        node_name: &str,
        revision: Revision,
    ) -> Result<(), ControlError> {
        let own_revision = self.cluster().revision();
        if revision > own_revision {
            self.loss_evidence = Some(format!(
                "node {node_name:?} has revision={revision}, \
                 and the controllers have revision={own_revision}"
            ));
        }
        self.check_not_lost()
    }

    /// The lost state's revision records the latest rebuild.
    pub(super) fn begin_rebuild(&mut self, highest_revision: Revision) -> CommandResult {
        self.check_restore_permitted()?;
        let highest_revision = highest_revision.max(self.cluster().revision());
        ensure_argument!(
            highest_revision.get() <= u64::MAX / 2,
            "revision={highest_revision} is in the upper half of its range"
        );
        let rebuild_count = count_rebuilds(highest_revision) + 1;
        let revision = Revision::new(rebuild_count << Revision::BITS_PER_REBUILD);
        self.loss_evidence.get_or_insert_with(|| "a rebuild has started and not finished".into());
        self.state.skip_revisions(revision);
        Ok(Output::Revision(revision))
    }

    /// Installs the result of the latest rebuild, and keeps the revocations and settings that these
    /// controllers confirmed before they noticed the loss, except those of revoked administrators.
    pub(super) fn finish_rebuild(&mut self, cluster: ClusterState) -> Result<(), ControlError> {
        let lost = self.cluster();
        let is_repeated = cluster.revision() <= lost.revision();
        ensure_argument!(
            count_rebuilds(cluster.revision()) == count_rebuilds(lost.revision())
                && count_rebuilds(lost.revision()) > 0,
            "a later `qblock controller rebuild` has replaced this one"
        );
        if is_repeated {
            return self.check_not_lost();
        }
        let revocations = self.authors.filter_revocations(lost.revocations(), &cluster);
        let is_new_history =
            !self.are_groups_placed() || lost.is_other_history(cluster.history_id());
        let changed_settings = (is_new_history && self.authors.are_settings_authorized(&cluster))
            .then(|| lost.settings().clone());
        self.restore_state(cluster)?;
        for (role, name) in revocations.iter() {
            if !self.cluster().revocations().contains(role, name) {
                self.state.publish_revocation(role, name);
            }
        }
        self.restore_gateway_table();
        // The nodes store the result of a rebuild before the controllers do.
        if guard!("R22.rebuild-completes-intents") {
            self.complete_deletions(Revision::MAX);
        }
        if let Some(changed) = changed_settings.filter(|changed| *changed != Settings::default()) {
            self.state.publish_settings(merge_settings(self.cluster().settings(), &changed));
        }
        Ok(())
    }

    pub(super) fn restore_state(&mut self, cluster: ClusterState) -> Result<(), ControlError> {
        let revision = cluster.revision();
        if revision <= self.cluster().revision() {
            // A duplicate of the request that restored the current state.
            return self.check_not_lost();
        }
        self.check_restore_permitted()?;
        let add_margin = |highest| Self::add_rebuild_margin(highest, revision);
        let update = StateUpdate::from(cluster);
        let StateUpdate { nodes, volumes, deleted_volumes, .. } = &update;
        let volume_ids = (volumes.iter().map(|volume| volume.volume_id))
            .chain(deleted_volumes.as_ref().and_then(|deleted| deleted.value.last()));
        let restored = Self {
            last_node_id: NodeId::new(add_margin(
                nodes.iter().map(|node| node.node_id.get()).max(),
            )),
            last_volume_id: VolumeId::new(add_margin(volume_ids.map(VolumeId::get).max())),
            incarnation_floor: Incarnation::new(add_margin(
                nodes.iter().map(|node| node.incarnation.get()).max(),
            )),
            unclean_revisions: (volumes.iter())
                .filter(|volume| volume.unclean_epoch.is_some())
                .map(|volume| (volume.volume_id, revision))
                .collect(),
            holds: (update.holds.clone().filter(|_| guard!("R22.rebuild-keeps-holds")))
                .unwrap_or_default()
                .value,
            state: update.into(),
            audit_lines: self.audit_lines.clone(),
            last_audit_sequence: self.last_audit_sequence,
            ..Self::default()
        };
        ensure_argument!(
            restored.has_counter_headroom(),
            "the rebuilt state has an identifier, epoch or revision in the upper half of its range"
        );
        *self = restored;
        Ok(())
    }

    /// Returns whether a rebuild has omitted `volume`, and the catalog has its parent snapshot.
    pub fn can_adopt_volume(&self, volume: &VolumeEntry) -> bool {
        let (state, volume_id) = (self.cluster(), volume.volume_id);
        count_rebuilds(volume.revision) < count_rebuilds(state.revision())
            && volume_id <= self.last_volume_id
            && state.get_volume(volume_id).is_none()
            && !state.is_volume_deleted(volume_id)
            && volume.attach_epoch.get().max(volume.head_layer_id.get()) <= u32::MAX / 2
            && volume.parent.is_none_or(|parent| {
                let mut snapshots =
                    state.get_volume(parent.volume_id).into_iter().flat_map(|it| &it.snapshots);
                snapshots.any(|snapshot| snapshot.layer_id == parent.layer_id)
            })
    }

    pub(super) fn adopt_volume(&mut self, mut volume: VolumeEntry) {
        if !self.can_adopt_volume(&volume) {
            return;
        }
        let volume_id = volume.volume_id;
        fence_volume(&mut volume);
        while self.state.find_volume(&volume.name).is_some()
            || self.released_names.contains_key(&volume.name)
        {
            volume.name = format!("{}.{volume_id}", volume.name);
        }
        volume.pool.take_if(|name| self.get_pool(name).is_err());
        self.unclean_revisions.insert(volume_id, self.state.get_next_revision());
        self.state.publish_volumes([volume]);
    }

    /// Returns whether every counter is far from the overflow that would stop all controllers.
    fn has_counter_headroom(&self) -> bool {
        let cluster = self.cluster();
        let mut short_counters = (cluster.iter_volumes())
            .flat_map(|volume| [volume.attach_epoch.get(), volume.head_layer_id.get()])
            .chain([
                self.last_node_id.get(),
                self.last_volume_id.get(),
                self.incarnation_floor.get(),
            ]);
        let mut long_counters = cluster
            .iter_groups()
            .map(|(_, group)| group.epoch.get())
            .chain([cluster.revision().get()]);
        short_counters.all(|value| value <= u32::MAX / 2)
            && long_counters.all(|value| value <= u64::MAX / 2)
    }
}
