//! Listing and accepting the losses of volumes (R21).

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::message::control::{
    ControlError, GetStatus, ListOutdatedClients, VolumeCommand,
};
use qblock_protocol::{
    BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, ClusterState, LossScope, PageMask, RecordKind,
    STRIPE_BYTES, StripeIndex, VolumeEntry, VolumeId, compute_device_bytes, compute_group_id,
    guard,
};
use qblock_quorum::{QuorumError, ReadTarget};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::{Admin, AdminError};
use crate::block_range::get_block_offset;
use crate::leader_contact::STALE_STATE_TIMEOUT;
use crate::{Volume, VolumeError};

const CONCURRENT_REQUEST_COUNT: usize = 32;
/// Time in which a running client finds the leader and confirms a revision.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The doubtful blocks of a volume or snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct LossReport {
    /// `NAME` or `NAME@SNAPSHOT`.
    pub name: String,
    /// The volumes that have the losses: this one, or those from which it is cloned.
    pub source_volumes: Vec<String>,
    /// Ascending. Empty once every block is overwritten, although snapshots can still have some.
    pub ranges: Vec<DoubtfulRange>,
}

/// A range whose reads fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct DoubtfulRange {
    pub offset_bytes: u64,
    pub length_bytes: u64,
    /// Whether a record of each block remains, which an acceptance exposes. Otherwise the blocks then
    /// read as zeros, or as the parent's. `None` until their group is rebuilt.
    pub has_candidate: Option<bool>,
}

/// A volume or snapshot, and then each parent snapshot through which it reads.
type Chain = Vec<(Arc<VolumeEntry>, ReadTarget)>;

fn iter_ancestry<'a>(
    state: &'a ClusterState,
    volume: &'a Arc<VolumeEntry>,
) -> impl Iterator<Item = &'a Arc<VolumeEntry>> {
    successors(Some(volume), |volume| state.get_volume(volume.parent?.volume_id))
}

/// Lists the volumes of `volume_ids`, and those that descend from them.
fn list_with_clones(state: &ClusterState, volume_ids: &BTreeSet<VolumeId>) -> Vec<VolumeId> {
    let is_listed = |volume: &Arc<VolumeEntry>| volume_ids.contains(&volume.volume_id);
    let volumes = state.iter_volumes().filter(|volume| iter_ancestry(state, volume).any(is_listed));
    volumes.map(|volume| volume.volume_id).collect()
}

fn list_chain(state: &ClusterState, volume: &Arc<VolumeEntry>, target: ReadTarget) -> Chain {
    Vec::from_iter(successors(Some((Arc::clone(volume), target)), |(volume, _)| {
        let parent = volume.parent?;
        Some((
            Arc::clone(state.get_volume(parent.volume_id)?),
            ReadTarget::Snapshot(parent.layer_id),
        ))
    }))
}

impl Admin {
    /// Lists the volumes that have losses, and their clones.
    pub async fn list_losses(&self) -> Result<Vec<LossReport>, AdminError> {
        let chains: Vec<_> = {
            let state = self.fetch_state().await?;
            (state.iter_volumes())
                .filter(|volume| iter_ancestry(&state, volume).any(|it| !it.losses.is_empty()))
                .map(|volume| list_chain(&state, volume, ReadTarget::Head))
                .collect()
        };
        let mut reports = Vec::new();
        for chain in chains {
            let (volume, _) = &chain[0];
            reports.push(self.create_loss_report(&volume.name, &chain, volume.size_bytes).await?);
        }
        reports.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(reports)
    }

    /// Returns the doubtful blocks of `NAME` or `NAME@SNAPSHOT`, or `None` if neither it nor a volume
    /// from which it is cloned has a loss.
    pub async fn find_losses(&self, export_name: &str) -> Result<Option<LossReport>, AdminError> {
        let (name, snapshot_name) = export_name.split_once('@').unzip();
        let volume = self.fetch_volume_or_trashed(name.unwrap_or(export_name)).await?;
        let (target, size_bytes) = match snapshot_name {
            None => (ReadTarget::Head, volume.size_bytes),
            Some(snapshot_name) => {
                let snapshot = volume.find_snapshot(snapshot_name).ok_or_else(|| {
                    let (name, snapshot_name) = (volume.name.clone(), snapshot_name.to_owned());
                    ControlError::SnapshotNotFound { name, snapshot_name }
                })?;
                (ReadTarget::Snapshot(snapshot.layer_id), snapshot.size_bytes)
            }
        };
        let chain = list_chain(&self.cluster.state(), &volume, target);
        if chain.iter().all(|(volume, _)| volume.losses.is_empty()) {
            return Ok(None);
        }
        Ok(Some(self.create_loss_report(export_name, &chain, size_bytes).await?))
    }

    /// Deletes the losses that `volume` lists, so that its doubtful blocks read as their candidates.
    /// For `is_forced`, see [`RebuildOptions`](super::RebuildOptions).
    pub async fn accept_losses(
        &self,
        volume: &VolumeEntry,
        is_forced: bool,
    ) -> Result<(), AdminError> {
        // A group's rebuild has done this for its own losses.
        if volume.losses.iter().any(|loss| matches!(loss.scope, LossScope::Block { .. })) {
            let is_affected = |other: &VolumeEntry| other.volume_id == volume.volume_id;
            self.invalidate_snapshot_caches(is_affected, is_forced).await?;
        }
        let loss_change_count = volume.loss_change_count;
        self.change_volume(&volume.name, VolumeCommand::AcceptLosses { loss_change_count }).await?;
        if let Err(error) = self.wait_for_readers(volume.volume_id).await {
            tracing::warn!(%error, "the gateways give EIO until they reach a leader");
        }
        Ok(())
    }

    /// Waits until the clients that can read the volume know the cached state, except for the gateways
    /// that are down. One that misses an acceptance only keeps failing the reads, until it reaches the
    /// leader.
    async fn wait_for_readers(&self, volume_id: VolumeId) -> Result<(), AdminError> {
        let request = {
            let state = self.cluster.state();
            let volume_ids = list_with_clones(&state, &BTreeSet::from([volume_id]));
            ListOutdatedClients { revision: state.highest_revision(), volume_ids }
        };
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        loop {
            let mut client_names = self.call_leader(&request).await?;
            if !client_names.is_empty() {
                let status =
                    self.query_leader(&GetStatus { known_revision: request.revision }).await?;
                client_names.retain(|name| !status.down_gateway_names.contains(name));
            }
            if client_names.is_empty() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                tracing::warn!(?client_names, "these clients give EIO until they reach the leader");
                return Ok(());
            }
        }
    }

    /// Discards the doubtful blocks of `volume`, whose name is `name`, that would otherwise not read
    /// as zeros after an acceptance. Refused if it has snapshots, which no discard changes, or is
    /// multi-attach, so that the attachment excludes no other writer.
    pub async fn discard_candidates(&self, name: &str, volume: &Volume) -> Result<(), AdminError> {
        let check_entry = async || {
            let entry = self.fetch_volume(name).await?;
            if !entry.snapshots.is_empty() {
                return Err(AdminError::ZerosNeedNoSnapshots { name: name.into() });
            }
            if guard!("R21.zeros-need-one-writer") && entry.is_multi_attach {
                return Err(AdminError::ZerosNeedOneWriter { name: name.into() });
            }
            Ok(entry)
        };
        check_entry().await?;
        // No other client can then overwrite a listed block without making this handle stale.
        volume.attach().await?;
        let is_clone = check_entry().await?.parent.is_some();
        let ranges = self.find_losses(name).await?.map(|report| report.ranges).unwrap_or_default();
        let ranges = ranges.iter().filter(|range| is_clone || range.has_candidate != Some(false));
        let discards = stream::iter(ranges)
            .map(|range| volume.discard(range.offset_bytes, range.length_bytes))
            .buffer_unordered(CONCURRENT_REQUEST_COUNT);
        discards.try_collect::<()>().await?;
        check_entry().await.map(drop)
    }

    /// Returns once no client answers from its cache of a snapshot of an affected volume without
    /// knowing the cached state (W9).
    pub(super) async fn invalidate_snapshot_caches(
        &self,
        is_affected: impl Fn(&VolumeEntry) -> bool,
        is_forced: bool,
    ) -> Result<(), AdminError> {
        let request = {
            let state = self.cluster.state();
            let affected_ids: BTreeSet<_> = (state.iter_volumes())
                .filter(|volume| !volume.snapshots.is_empty() && is_affected(volume))
                .map(|volume| volume.volume_id)
                .collect();
            let volume_ids = list_with_clones(&state, &affected_ids);
            ListOutdatedClients { revision: state.revision(), volume_ids }
        };
        if request.volume_ids.is_empty() {
            return Ok(());
        }
        let start_time = Instant::now();
        while guard!("W9.rebuild-confirmation")
            && !is_forced
            && let client_names = self.call_leader(&request).await?
            && !client_names.is_empty()
        {
            if start_time.elapsed() >= CONFIRMATION_TIMEOUT {
                return Err(AdminError::ClientsSilent {
                    client_names: Vec::from_iter(client_names),
                });
            }
        }
        // A client that the controllers do not know stops using its cache when its lease ends.
        if guard!("W9.rebuild-lease") {
            sleep_until(start_time + STALE_STATE_TIMEOUT).await;
        }
        Ok(())
    }

    async fn create_loss_report(
        &self,
        name: &str,
        chain: &Chain,
        size_bytes: u64,
    ) -> Result<LossReport, AdminError> {
        let device_bytes = compute_device_bytes(size_bytes);
        let stripe_indexes = (0..size_bytes.div_ceil(STRIPE_BYTES as u64) as u32)
            .map(StripeIndex::new)
            .filter(|&index| chain.iter().any(|(volume, _)| volume.compute_loss_mask(index) != 0));
        let mut stripes = stream::iter(stripe_indexes)
            .map(|stripe_index| self.find_doubtful_blocks(chain, stripe_index))
            .buffered(CONCURRENT_REQUEST_COUNT);
        let mut ranges = Vec::<DoubtfulRange>::new();
        while let Some(blocks) = stripes.try_next().await.map_err(VolumeError::from)? {
            for (block_index, has_candidate) in blocks {
                let offset_bytes = get_block_offset(block_index);
                let length_bytes =
                    device_bytes.saturating_sub(offset_bytes).min(BLOCK_BYTES as u64);
                match ranges.last_mut() {
                    _ if length_bytes == 0 => {}
                    Some(last)
                        if last.offset_bytes + last.length_bytes == offset_bytes
                            && last.has_candidate == has_candidate =>
                    {
                        last.length_bytes += length_bytes;
                    }
                    _ => ranges.push(DoubtfulRange { offset_bytes, length_bytes, has_candidate }),
                }
            }
        }
        let sources = chain.iter().filter(|(volume, _)| !volume.losses.is_empty());
        let source_volumes = sources.map(|(volume, _)| volume.name.clone()).collect();
        Ok(LossReport { name: name.into(), source_volumes, ranges })
    }

    /// Returns the doubtful blocks of one stripe in ascending order, each with its `has_candidate`.
    async fn find_doubtful_blocks(
        &self,
        chain: &Chain,
        stripe_index: StripeIndex,
    ) -> Result<Vec<(BlockIndex, Option<bool>)>, QuorumError> {
        let mut queries = Vec::from_iter((0..BLOCKS_PER_STRIPE).map(|offset| BlockQuery {
            block_index: stripe_index.to_block_index(offset),
            pages: PageMask::EMPTY,
            cached_version: None,
        }));
        let mut blocks = Vec::new();
        for (volume, target) in chain {
            if queries.is_empty() {
                break;
            }
            if self.is_stripe_unavailable(volume, stripe_index) {
                blocks.extend(queries.iter().map(|query| (query.block_index, None)));
                break;
            }
            let stripe = self.cluster.read_blocks(volume.volume_id, *target, &queries).await?;
            let mut values = stripe.blocks.iter();
            queries.retain(|query| {
                let value = values.next().expect("each query has a value");
                let is_absent = value.record.kind == RecordKind::Absent;
                let is_doubtful = value.is_doubtful(&stripe.volume, *target);
                blocks.extend(is_doubtful.then_some((query.block_index, Some(!is_absent))));
                is_absent && !is_doubtful
            });
        }
        blocks.sort();
        Ok(blocks)
    }

    fn is_stripe_unavailable(&self, volume: &VolumeEntry, stripe_index: StripeIndex) -> bool {
        let state = self.cluster.state();
        let group_id = compute_group_id(volume.volume_id, stripe_index, state.group_count());
        state.get_group(group_id).is_some_and(|group| state.is_majority_lost(group))
    }
}
