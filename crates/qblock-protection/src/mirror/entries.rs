//! The entries from which a cycle decides, and the commands that hold only while they are current (M3).

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qblock_client::admin::{Admin, AdminError};
use qblock_protocol::message::control::{ControlError, MirrorCondition, ProtectionCommand};
use qblock_protocol::{LayerId, Successor, VolumeEntry, VolumeId};
use tokio::time::{Instant, sleep};

use super::Cycle;
use super::decision::{Decision, TargetFacts};
use super::plan::Pair;
use crate::site::is_present;
use crate::target::{ROLLBACK_POLL_INTERVAL, ROLLBACK_TIMEOUT};

/// Each restart follows another process's command, or a failed call of a leader.
const MAX_ATTEMPT_COUNT: u32 = 16;
const RESTART_DELAY: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
#[error("other commands keep changing it")]
pub(super) struct OutdatedEntries;

/// A volume of the source, and its replica as it was earlier. Whatever the replica has received is thus no
/// later than `source`.
pub(super) struct Entries<'a> {
    pub cycle: &'a Cycle<'a>,
    pub source: Arc<VolumeEntry>,
    pub target: Option<Arc<VolumeEntry>>,
    /// The source's snapshots that the latest copy reads.
    pub used_layer_ids: Vec<LayerId>,
}

impl Cycle<'_> {
    /// The entries can be in the wrong order, so no command may depend on them.
    pub(super) fn get_cached_entries(&self, volume_id: VolumeId) -> Result<Entries<'_>> {
        let source = self.source.get_volume(volume_id)?;
        let target = self.find_replica(&source);
        Ok(Entries { cycle: self, source, target, used_layer_ids: Vec::new() })
    }

    /// Returns entries without a receive. The replica's can be outdated, and the leader then refuses the commands.
    pub(super) async fn read_entries(&self, volume_id: VolumeId) -> Result<Entries<'_>> {
        loop {
            let entries = self.get_cached_entries(volume_id)?;
            if let Some(target) = entries.target.as_ref().filter(|it| it.receive.is_some()) {
                self.wait_for_receive(target.volume_id).await?;
                continue;
            }
            self.source.admin.merge_leader_state().await.context("cannot reach the source")?;
            return Ok(Entries { source: self.source.get_volume(volume_id)?, ..entries });
        }
    }

    /// Runs `action` on current entries, and again if it fails because they have changed. Returns `None` if the
    /// source's volume was deleted.
    pub(super) async fn run_with_restarts<T>(
        &self,
        volume_id: VolumeId,
        mut action: impl AsyncFnMut(&mut Entries<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (error, entries) = match self.read_entries(volume_id).await {
                Ok(mut entries) => match action(&mut entries).await {
                    Ok(output) => return Ok(Some(output)),
                    Err(error) => (error, Some(entries)),
                },
                Err(error) => (error, None),
            };
            if self.fetch_both_states().await.is_err() {
                return Err(error);
            }
            let Ok(current) = self.get_cached_entries(volume_id) else { return Ok(None) };
            let is_outdated = entries.is_some_and(|entries| entries.is_outdated_by(&current));
            if attempt_count == MAX_ATTEMPT_COUNT || !(is_outdated || is_transient(&error)) {
                return Err(error);
            }
            tracing::debug!(%volume_id, attempt_count, "restarting after: {error:#}");
            sleep(RESTART_DELAY * attempt_count).await;
        }
    }

    async fn fetch_both_states(&self) -> Result<(), AdminError> {
        self.target.admin.merge_leader_state().await?;
        self.source.admin.merge_leader_state().await
    }

    /// Waits until the target's `volume_id` has no receive. A service waits only for the rollback of a killed one,
    /// so that a paused process stops no other volume.
    pub(super) async fn wait_for_receive(&self, volume_id: VolumeId) -> Result<()> {
        let mut deadline = Instant::now() + ROLLBACK_TIMEOUT;
        while let Ok(volume) = self.target.get_volume(volume_id)
            && let Some(receive) = &volume.receive
        {
            if receive.owner == *self.target.client.holder() {
                let command = ProtectionCommand::AbortReceive { owner: receive.owner.clone() };
                self.target.admin.run_protection_command(volume_id, command).await?;
                continue;
            }
            if Instant::now() >= deadline {
                anyhow::ensure!(self.mirror.is_single_cycle, "another mirror is still copying it");
                tracing::warn!(name = volume.name, "waiting for another mirror's copy");
                deadline += 4 * ROLLBACK_TIMEOUT;
            }
            sleep(ROLLBACK_POLL_INTERVAL).await;
            self.target.admin.merge_leader_state().await?;
        }
        Ok(())
    }

    /// Finds the target's volume that stems from `source`, or from which `source` stems. The trash can have
    /// returned further ones.
    pub(super) fn find_replica(&self, source: &VolumeEntry) -> Option<Arc<VolumeEntry>> {
        let (state, lineage_id) =
            (self.target.get_state(), source.compute_lineage_id(self.source.cluster_id));
        let is_related = |volume: &&Arc<VolumeEntry>| {
            is_present(volume) && volume.compute_lineage_id(self.target.cluster_id) == lineage_id
        };
        let successor = source.successor.filter(|it| it.cluster_id == self.target.cluster_id);
        (successor.and_then(|it| state.get_volume(it.volume_id)).filter(is_related))
            .or_else(|| state.find_volume(&source.name).filter(is_related))
            .or_else(|| {
                state.iter_volumes().filter(is_related).max_by_key(|it| it.get_promotion_count())
            })
            .cloned()
    }

    /// Lists the target's volumes of the lineage of `source`, including those in the trash.
    pub(super) fn list_related_volumes(&self, source: &VolumeEntry) -> Vec<Arc<VolumeEntry>> {
        let (state, lineage_id) =
            (self.target.get_state(), source.compute_lineage_id(self.source.cluster_id));
        let volumes = state.iter_volumes().filter(|volume| !volume.is_deleting());
        volumes
            .filter(|it| it.compute_lineage_id(self.target.cluster_id) == lineage_id)
            .cloned()
            .collect()
    }

    /// Returns an `Admin` whose commands are refused once the target's `volume` has changed.
    pub(super) fn bind_target(&self, volume: &VolumeEntry) -> Admin {
        self.target.admin.with_mirror_condition(MirrorCondition::from_target(volume))
    }
}

impl Entries<'_> {
    pub fn create_pair(&self) -> Pair<'_> {
        let Cycle { source, target, link_id, .. } = self.cycle;
        Pair::new(
            &self.source,
            self.target.as_deref(),
            [source.cluster_id, target.cluster_id],
            *link_id,
        )
    }

    pub fn get_target(&self) -> Result<&Arc<VolumeEntry>> {
        Ok(self.target.as_ref().ok_or(OutdatedEntries)?)
    }

    pub fn collect_facts(&self, is_parent: bool) -> TargetFacts {
        let site = &self.cycle.target;
        let successor = self.target.as_ref().map(|target| Successor {
            cluster_id: site.cluster_id,
            history_id: site.get_state().history_id(),
            volume_id: target.volume_id,
        });
        // The search takes time in proportion to the catalog, and matters only in this case.
        let is_trashed = self.target.is_none()
            && self.source.replica.is_some()
            && !self.cycle.list_related_volumes(&self.source).is_empty();
        TargetFacts { successor, is_trashed, is_parent }
    }

    pub fn decide_direction(&self, is_parent: bool) -> Decision {
        self.create_pair().decide_direction(self.collect_facts(is_parent))
    }

    /// Reads both entries again. Fails unless the decision about their direction still holds.
    pub async fn reload_entries(&mut self) -> Result<()> {
        let current = self.cycle.read_entries(self.source.volume_id).await?;
        anyhow::ensure!(self.get_conditions() == current.get_conditions(), OutdatedEntries);
        *self = current;
        Ok(())
    }

    /// Follows a copy. Takes the cached entries if its one seal is the replica's only new layer, because the replica
    /// then has nothing that the known source lacks. That spares each unchanged snapshot a call of the source.
    pub fn advance_after_own_seal(&mut self) -> Result<bool> {
        let cached = self.cycle.get_cached_entries(self.source.volume_id)?;
        let is_own_seal = self.get_conditions() == cached.get_conditions()
            && (self.target.as_ref().zip(cached.target.as_ref())).is_some_and(
                |(previous, next)| next.head_layer_id == previous.head_layer_id.next(),
            );
        if is_own_seal {
            *self = cached;
        }
        Ok(is_own_seal)
    }

    /// Omits the replica's content, which this cycle's copies change.
    fn get_conditions(&self) -> (MirrorCondition, Option<MirrorCondition>) {
        let target = self.target.as_deref().map(MirrorCondition::from_source);
        (MirrorCondition::from_source(&self.source), target)
    }

    fn is_outdated_by(&self, current: &Self) -> bool {
        self.get_conditions() != current.get_conditions()
            || self.source.name != current.source.name
            || self
                .used_layer_ids
                .iter()
                .any(|&id| current.source.find_layer_snapshot(id).is_none())
    }

    pub async fn run_at_source(&self, command: ProtectionCommand) -> Result<(), AdminError> {
        let condition = MirrorCondition::from_source(&self.source);
        let admin = self.cycle.source.admin.with_mirror_condition(condition);
        admin.run_protection_command(self.source.volume_id, command).await
    }

    pub async fn run_at_target(&self, command: ProtectionCommand) -> Result<()> {
        let target = self.get_target()?;
        Ok(self.cycle.bind_target(target).run_protection_command(target.volume_id, command).await?)
    }
}

/// Returns whether another process's command, or a change of the leader, explains `error`.
fn is_transient(error: &anyhow::Error) -> bool {
    use ControlError as E;
    error.is::<OutdatedEntries>()
        || matches!(
            error.downcast_ref(),
            Some(
                AdminError::ControllersUnavailable { .. }
                    | AdminError::OutcomeUnknown { .. }
                    | AdminError::Refused(
                        E::TargetReplaced { .. }
                            | E::VolumeReceiving { .. }
                            | E::VolumeNotFound { .. }
                            | E::SnapshotExists { .. }
                            | E::SnapshotNotFound { .. }
                            | E::BeingDeleted { .. }
                    )
            )
        )
}
