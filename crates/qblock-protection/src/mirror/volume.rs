//! One volume's part of a cycle: it adopts, expires, copies, and hands over (M2, M4).

use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use qblock_client::DifferenceBase;
use qblock_client::admin::AdminError;
use qblock_protocol::message::control::{
    ControlError, MirrorCondition, ProtectionCommand, VolumeCommand,
};
use qblock_protocol::{LayerId, Replica, ReplicaRole, VolumeId, compute_device_bytes, guard};

use super::Cycle;
use super::decision::{Conflict, Decision, find_demotion_layer};
use super::entries::{Entries, OutdatedEntries};
use super::plan::{Step, format_snapshot_prefix};
use super::tasks::Task;
use crate::source::list_differences;

/// A further one is needed only if another command deletes it, or changes the replica's head.
const MAX_SNAPSHOTS_PER_ATTEMPT: usize = 3;

impl Cycle<'_> {
    /// Returns whether the replica now has a current mirror snapshot.
    pub(super) async fn run_task(&self, volume_id: VolumeId, task: &Task) -> Result<bool> {
        let Ok(cached) = self.get_cached_entries(volume_id) else { return Ok(false) };
        let is_idle =
            !task.is_in_pool || cached.decide_direction(task.is_parent()) == Decision::Skip;
        if is_idle && !task.is_parent() {
            return Ok(false);
        }
        let mut start = None;
        let run_attempt = async |entries: &mut Entries<'_>| {
            let is_copied = task.is_in_pool && entries.mirror_volume(task, &mut start).await?;
            if !is_copied {
                entries.copy_parent(task).await?;
            }
            Ok(is_copied)
        };
        let result = self.run_with_restarts(volume_id, run_attempt).await;
        if result.is_err() {
            self.failed_volume_ids.borrow_mut().insert(volume_id);
        }
        let is_copied =
            result.with_context(|| format!("cannot mirror volume {:?}", cached.source.name))?;
        Ok(is_copied == Some(true))
    }
}

impl Entries<'_> {
    /// `start` keeps the source's head layer between attempts, so that a restart needs no further snapshot.
    async fn mirror_volume(
        &mut self,
        task: &Task,
        start: &mut Option<(MirrorCondition, LayerId)>,
    ) -> Result<bool> {
        let source = &self.source;
        if source.term.is_none() && source.is_original() && !source.may_have_handed_over() {
            self.run_at_source(ProtectionCommand::EnsureTerm).await?;
            *self = self.cycle.read_entries(self.source.volume_id).await?;
        }
        match self.decide_direction(task.is_parent()) {
            Decision::Skip => return Ok(false),
            Decision::Warn(conflict) => {
                self.add_warning(conflict);
                return Ok(false);
            }
            Decision::Fail(conflict) => return self.report_conflict(conflict).await,
            Decision::Follow { requires_common_head } => {
                if requires_common_head && !self.has_common_head().await? {
                    return self.report_conflict(Conflict::Diverged).await;
                }
                self.adopt_term(requires_common_head).await?;
            }
        }
        let condition = MirrorCondition::from_source(&self.source);
        start.take_if(|(previous, _)| *previous != condition);
        let (_, head_layer_id) = *start.get_or_insert((condition, self.source.head_layer_id));
        let first_layer_id = find_demotion_layer(&self.source).unwrap_or(head_layer_id);

        let expired_ids = self.create_pair().list_expired_copies();
        if !expired_ids.is_empty() && guard!("M4.expiry-precedes-copy") {
            self.delete_target_snapshots(expired_ids).await?;
            self.reload_entries().await?;
        }
        self.copy_missing_snapshots(first_layer_id, task).await?;
        self.copy_settings().await?;
        self.delete_target_snapshots(
            self.create_pair().list_old_target_layers(&task.parent_layer_ids),
        )
        .await?;
        self.delete_old_source_snapshots(first_layer_id).await?;
        self.hand_over().await?;
        Ok(true)
    }

    /// Fails. The source no longer confirms a synchronized replica, so that then needs a forced promotion.
    async fn report_conflict(&self, conflict: Conflict) -> Result<bool> {
        let link_id = self.cycle.link_id;
        if let Some(target) = &self.target
            && target.replica == Some(Replica { role: ReplicaRole::Synchronized, link_id })
            && guard!("M4.conflict-ends-synchronization")
        {
            let (term, retained_layer_ids) = (target.term, Vec::new());
            self.run_at_target(ProtectionCommand::AdoptTerm { term, link_id, retained_layer_ids })
                .await?;
        }
        bail!(conflict)
    }

    fn add_warning(&self, conflict: Conflict) {
        let message = format!("cannot keep volume {:?} current: {conflict}", self.source.name);
        self.cycle.warnings.borrow_mut().push(message);
    }

    fn is_adopted(&self) -> bool {
        let following = Replica { role: ReplicaRole::Following, link_id: self.cycle.link_id };
        self.target
            .as_ref()
            .is_some_and(|it| (it.replica, it.term) == (Some(following), self.source.term))
    }

    /// Makes an existing replica follow the source's term.
    async fn adopt_term(&mut self, is_other_branch: bool) -> Result<()> {
        let (term, link_id) = (self.source.term, self.cycle.link_id);
        let following = Some(Replica { role: ReplicaRole::Following, link_id });
        let Some(target) = self.target.clone().filter(|_| !self.is_adopted()) else {
            return Ok(());
        };
        // The source can lack a snapshot because it has never had it, or has lost it.
        let is_other_history = is_other_branch || target.get_role() == Some(ReplicaRole::Resyncing);
        let retained_layer_ids = match is_other_history && guard!("M4.other-branch-keeps-snapshots")
        {
            true => self.create_pair().list_layers_without_original(),
            false => Vec::new(),
        };
        // A rebuild of the source's controllers must not forget a term that the replica has.
        self.run_at_source(ProtectionCommand::EnsureTerm).await?;
        self.run_at_target(ProtectionCommand::AdoptTerm { term, link_id, retained_layer_ids })
            .await?;
        let mut adopted = (*target).clone();
        (adopted.replica, adopted.term, adopted.successor) = (following, term, None);
        self.target = Some(adopted.into());
        self.reload_entries().await
    }

    /// Returns whether the replica's head equals a snapshot that the source has with the same content.
    pub async fn has_common_head(&self) -> Result<bool> {
        let target = self.get_target()?;
        let Some(layer_id) = self.create_pair().find_common_head_base() else { return Ok(false) };
        if target.is_replica_of_snapshot(layer_id) {
            return Ok(true);
        }
        let (base, size_bytes) =
            (DifferenceBase::Snapshot(layer_id), compute_device_bytes(target.size_bytes));
        let differences =
            list_differences(&self.cycle.target, target.volume_id, None, base, size_bytes);
        Ok(pin!(differences).try_next().await?.is_none())
    }

    async fn copy_missing_snapshots(&mut self, first_layer_id: LayerId, task: &Task) -> Result<()> {
        let mut snapshot_count = 0;
        loop {
            match self.create_pair().plan_step(first_layer_id, &task.required_layer_ids) {
                None => return Ok(()),
                Some(Step::FreeNames) => self.free_snapshot_names().await?,
                Some(Step::CreateSnapshot) => {
                    snapshot_count += 1;
                    ensure!(snapshot_count <= MAX_SNAPSHOTS_PER_ATTEMPT, OutdatedEntries);
                    // This bounds the space that a stalled mirror retains at the source.
                    self.delete_old_source_snapshots(first_layer_id).await?;
                    let suffix = self.cycle.source.admin.cluster().generate_random() as u32;
                    let snapshot_name =
                        format!("{}{suffix:08x}", format_snapshot_prefix(self.cycle.link_id));
                    self.run_at_source(ProtectionCommand::CreateMirrorSnapshot { snapshot_name })
                        .await?;
                }
                Some(Step::CopySnapshot { layer_id, keeps_head }) => {
                    self.copy_snapshot(layer_id, keeps_head).await?;
                    if self.advance_after_own_seal()? {
                        continue;
                    }
                }
            }
            self.reload_entries().await?;
        }
    }

    /// The replica must have the final content and every snapshot of `self.source`, if that is demoted.
    async fn hand_over(&self) -> Result<()> {
        let (source, pair) = (&self.source, self.create_pair());
        if pair.is_handed_to_third_site() {
            self.add_warning(Conflict::HandedOver);
            return Ok(());
        }
        // With several second sites, the operator selects the successor.
        let is_selected = self.cycle.mirror.is_single_cycle
            || source.successor.is_some()
            || !pair.has_other_link(LayerId::ZERO);
        let successor = self.collect_facts(false).successor;
        let Some(successor) = successor.filter(|_| source.is_demoted() && is_selected) else {
            return Ok(());
        };
        // This also repeats a recorded handover, which the source's nodes may not have stored.
        if guard!("M2.handover-precedes-synchronization") {
            let (cluster_id, end_layer_id) = (self.cycle.source.cluster_id, source.head_layer_id);
            self.run_at_source(ProtectionCommand::HandOver { successor, cluster_id, end_layer_id })
                .await?;
        }
        self.run_at_target(ProtectionCommand::MarkSynchronized).await
    }

    /// Copies the snapshots that new clones need or that a loss has changed, of a volume that this cycle does not
    /// follow (M6).
    async fn copy_parent(&mut self, task: &Task) -> Result<()> {
        if !task.is_parent() || !self.may_receive_parent() {
            return Ok(());
        }
        for &layer_id in &task.parent_layer_ids {
            let pair = self.create_pair();
            let is_needed =
                task.required_layer_ids.contains(&layer_id) || pair.has_damaged_copy(layer_id);
            if !is_needed
                || pair.has_copy(layer_id)
                || self.source.find_layer_snapshot(layer_id).is_none()
            {
                continue;
            }
            let keeps_head = !pair.may_advance_parent_head(layer_id);
            self.free_snapshot_names().await?;
            self.copy_snapshot(layer_id, keeps_head).await?;
            self.reload_entries().await?;
        }
        if self.source.has_latest_content() && self.source.is_original() {
            self.free_snapshot_names().await?;
            self.copy_protection().await?;
        }
        Ok(())
    }

    /// Otherwise its clones are copied whole.
    pub fn may_receive_parent(&self) -> bool {
        use ReplicaRole::{Following, Orphaned, Synchronized};
        match &self.target {
            Some(target) => matches!(target.get_role(), Some(Following | Orphaned | Synchronized)),
            None => self.create_pair().may_create_replica(self.collect_facts(true)),
        }
    }

    async fn copy_settings(&self) -> Result<()> {
        let (source, target) = (&self.source, self.get_target()?);
        if (source.limits, &source.pool) != (target.limits, &target.pool) {
            let command = VolumeCommand::Set {
                max_iops: Some(source.limits.max_iops.unwrap_or(0)),
                max_bandwidth: Some(source.limits.max_bandwidth.unwrap_or(0)),
                pool: Some(Some(self.cycle.mirror.pool_name.clone())),
            };
            self.cycle.bind_target(target).change_volume(&target.name, command).await?;
        }
        self.copy_protection().await
    }

    /// A protection that was set at the target stays.
    async fn copy_protection(&self) -> Result<()> {
        if self.source.is_protected && self.target.as_ref().is_some_and(|it| !it.is_protected) {
            self.run_at_target(ProtectionCommand::SetProtected { is_protected: true }).await?;
        }
        Ok(())
    }

    async fn delete_target_snapshots(&self, layer_ids: Vec<LayerId>) -> Result<()> {
        let target = self.get_target()?;
        for layer_id in layer_ids {
            let (admin, command) =
                (self.cycle.bind_target(target), ProtectionCommand::DeleteSnapshot { layer_id });
            check_deletion(admin.run_protection_command(target.volume_id, command).await)?;
        }
        Ok(())
    }

    async fn delete_old_source_snapshots(&self, first_layer_id: LayerId) -> Result<()> {
        for layer_id in self.create_pair().list_old_source_layers(first_layer_id) {
            check_deletion(
                self.run_at_source(ProtectionCommand::DeleteSnapshot { layer_id }).await,
            )?;
        }
        Ok(())
    }
}

/// A snapshot that has clones stays.
fn check_deletion(result: Result<(), AdminError>) -> Result<(), AdminError> {
    match result {
        Err(AdminError::Refused(
            ControlError::HasClones { .. } | ControlError::SnapshotNotFound { .. },
        )) => Ok(()),
        result => result,
    }
}
