//! Turning changes into a snapshot.
//!
//! The controllers keep the head from before, and reserve the new one for this session. They roll back
//! when the session ends, so a failure or a kill at any step leaves the volume as it was.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, TryStreamExt};
use qblock_client::{DifferenceBase, Volume};
use qblock_protocol::message::control::{
    AdminCommand, MirrorCondition, ProtectionCommand, ReceivedSnapshot, ReceivedVolume,
};
use qblock_protocol::{
    LayerId, Parent, Replica, Snapshot, SnapshotCreator, SnapshotOrigin, VolumeEntry, VolumeId,
    compute_device_bytes,
};
use tokio::time::{Instant, sleep};

use crate::MAX_CONCURRENT_CHANGES;
use crate::site::Site;
use crate::source::list_differences;
use crate::stream::{Change, Header};

/// Covers the time in which the controllers notice the end of a killed receiver's session.
pub(crate) const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(15);
pub(crate) const ROLLBACK_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum Destination {
    /// `parent` has the content of the header's base.
    New { name: String, pool: Option<String>, parent: Option<Parent> },
    /// The snapshot at `base_layer_id` has the content of the header's base.
    Existing { volume: Arc<VolumeEntry>, base_layer_id: Option<LayerId> },
}

/// What a mirror records besides the snapshot.
#[derive(Clone, Copy)]
pub(crate) struct MirrorStep {
    pub replica: Replica,
    pub lineage_id: u64,
    pub creator: SnapshotCreator,
    /// Set for a snapshot that is older than the replica's head.
    pub keeps_head: bool,
}

pub(crate) struct SnapshotTarget<'a> {
    pub site: &'a Site,
    pub header: &'a Header,
    pub mirror: Option<MirrorStep>,
}

impl SnapshotTarget<'_> {
    /// Creates the snapshot only if `changes` ends without an error. Returns the size of their data.
    pub async fn receive_changes(
        &self,
        destination: Destination,
        changes: impl Stream<Item = Result<Change>>,
    ) -> Result<u64> {
        let volume_id = self.begin_receive(&destination).await?;
        let result = self.fill_and_finish(volume_id, &destination, changes).await;
        self.abort_failed_receive(volume_id, result).await
    }

    /// Returns `result`, after a rollback if it is an error.
    pub async fn abort_failed_receive(
        &self,
        volume_id: VolumeId,
        result: Result<u64>,
    ) -> Result<u64> {
        if result.is_err() {
            let command =
                ProtectionCommand::AbortReceive { owner: self.site.client.holder().clone() };
            if let Err(error) = self.site.admin.run_protection_command(volume_id, command).await {
                tracing::debug!(%error, "the controllers roll back when this session ends");
            }
        }
        result
    }

    /// A mirror's receive into an existing volume is refused if that has changed (M3).
    pub async fn begin_receive(&self, destination: &Destination) -> Result<VolumeId> {
        let owner = self.site.client.holder().clone();
        let admin = match (self.mirror, destination) {
            (None, _) => self.site.admin.clone(),
            (Some(_), Destination::New { .. }) => {
                self.site.admin.with_mirror_condition(Default::default())
            }
            (Some(_), Destination::Existing { volume, .. }) => {
                self.site.admin.with_mirror_condition(MirrorCondition::from_target(volume))
            }
        };
        match destination {
            Destination::New { name, pool, parent } => {
                let command = AdminCommand::CreateReceivedVolume(ReceivedVolume {
                    name: name.clone(),
                    size_bytes: self.header.size_bytes,
                    is_multi_attach: self.header.is_multi_attach,
                    parent: *parent,
                    owner,
                    replica: self.mirror.map(|step| (step.replica, step.lineage_id)),
                });
                let volume_id = admin.run_command_in_pool(command, pool.clone()).await?;
                volume_id.context("the reply names no volume")
            }
            Destination::Existing { volume, base_layer_id } => {
                let command = ProtectionCommand::BeginReceive {
                    owner,
                    snapshot_name: self.header.snapshot_name.clone(),
                    // Each revert stays in the entry, so a chain of increments must need none.
                    revert_layer_id: (*base_layer_id)
                        .filter(|&id| volume.get_lower_layer(volume.head_layer_id) != Some(id)),
                    is_mirror: self.mirror.is_some(),
                };
                admin.run_protection_command(volume.volume_id, command).await?;
                Ok(volume.volume_id)
            }
        }
    }

    pub async fn fill_and_finish(
        &self,
        volume_id: VolumeId,
        destination: &Destination,
        changes: impl Stream<Item = Result<Change>>,
    ) -> Result<u64> {
        let Self { site, header, mirror } = *self;
        let (entry, owner) = (site.get_volume(volume_id)?, site.client.holder().clone());
        self.check_base(&entry, destination)?;
        if let Destination::Existing { volume, base_layer_id } = destination
            && mirror.is_none()
        {
            check_previous_head(site, volume, &entry, *base_layer_id).await?;
        }
        if entry.size_bytes < header.size_bytes {
            let size_bytes = header.size_bytes;
            let command = ProtectionCommand::ResizeReceive { owner: owner.clone(), size_bytes };
            site.admin.run_protection_command(volume_id, command).await?;
        }
        let volume = site.client.open_received_volume(&entry.name).await?;
        ensure!(volume.volume_id() == volume_id, "another command has replaced the volume");
        let is_overwrite = matches!(destination, Destination::Existing { base_layer_id: None, .. });
        let result = write_changes(&volume, is_overwrite, changes).await;
        volume.close().await;
        let data_bytes = result?;
        let command = ProtectionCommand::FinishReceive {
            owner,
            snapshot: self.describe_snapshot(),
            loss_change_count: entry.loss_change_count,
            keeps_head: mirror.is_some_and(|step| step.keeps_head),
            replica: None,
        };
        site.admin.run_protection_command(volume_id, command).await?;
        Ok(data_bytes)
    }

    pub fn describe_snapshot(&self) -> ReceivedSnapshot {
        let Self { header, mirror, .. } = *self;
        ReceivedSnapshot {
            name: header.snapshot_name.clone(),
            size_bytes: header.size_bytes,
            created_unix_seconds: header.created_unix_seconds,
            creator: mirror.map(|step| step.creator).unwrap_or_default(),
            origin: SnapshotOrigin { identity: header.identity, is_mirrored: mirror.is_some() },
        }
    }

    /// Repeats the choice of the base with the state in which the receive has begun.
    fn check_base(&self, entry: &Arc<VolumeEntry>, destination: &Destination) -> Result<()> {
        let base = match *destination {
            Destination::New { .. } => self.site.find_parent(entry.parent),
            Destination::Existing { base_layer_id, .. } => (base_layer_id)
                .and_then(|layer_id| entry.find_layer_snapshot(layer_id))
                .map(|snapshot| (Arc::clone(entry), snapshot.clone())),
        };
        let content_id =
            base.map(|(volume, it)| self.site.compute_identity(&volume, &it).content_id);
        ensure!(
            content_id == self.header.base.as_ref().map(|base| base.content_id),
            "the base was deleted or has lost blocks meanwhile"
        );
        Ok(())
    }
}

/// Refuses to replace a head that has writes which no permanent snapshot keeps. `previous` is the entry from which
/// the receive was planned, and `current` the one after its start.
async fn check_previous_head(
    site: &Site,
    previous: &VolumeEntry,
    current: &VolumeEntry,
    base_layer_id: Option<LayerId>,
) -> Result<()> {
    let VolumeEntry { volume_id, ref name, head_layer_id, size_bytes, .. } = *previous;
    ensure!(
        current.receive.as_ref().and_then(|it| it.rollback_layer_id) == Some(head_layer_id),
        "another command has changed volume {name:?} meanwhile"
    );
    let snapshot = find_permanent_snapshot(previous, base_layer_id);
    let base = snapshot.map_or(DifferenceBase::Zeros, |it| DifferenceBase::Snapshot(it.layer_id));
    let size_bytes = compute_device_bytes(size_bytes.max(current.size_bytes));
    let mut differences =
        pin!(list_differences(site, volume_id, Some(head_layer_id), base, size_bytes));
    if differences.try_next().await?.is_none() {
        return Ok(());
    }
    bail!(
        "volume {name:?} was written after its latest snapshot, not counting those that a mirror or schedule \
         deletes; keep those writes with `qblock snapshot \
         create`, or discard them with `qblock snapshot revert`, and run the command again"
    )
}

/// Returns the first snapshot below the head that is the stream's base, or that only a user deletes.
fn find_permanent_snapshot(
    volume: &VolumeEntry,
    base_layer_id: Option<LayerId>,
) -> Option<&Snapshot> {
    (volume.iter_live_snapshots())
        .filter(|it| it.creator == SnapshotCreator::User || Some(it.layer_id) == base_layer_id)
        .filter(|snapshot| volume.is_in_chain(snapshot.layer_id, volume.head_layer_id))
        .last()
}

async fn write_changes(
    volume: &Volume,
    is_overwrite: bool,
    changes: impl Stream<Item = Result<Change>>,
) -> Result<u64> {
    if is_overwrite {
        volume.discard(0, volume.size_bytes()).await?;
    }
    let data_bytes = Cell::new(0);
    let write_change = async |Change { offset, length, mut parts }| {
        let data = match parts.len() {
            0 => return Ok(volume.discard(offset, length.into()).await?),
            1 => parts.remove(0),
            _ => parts.concat().into(),
        };
        data_bytes.update(|bytes| bytes + u64::from(length));
        Ok(volume.write(offset, data).await?)
    };
    changes.try_for_each_concurrent(MAX_CONCURRENT_CHANGES, write_change).await?;
    Ok(data_bytes.get())
}

/// Waits until the controllers have rolled back a killed receive into the volumes that `is_selected`
/// accepts. A receive that is still running afterwards refuses the next one.
pub(crate) async fn wait_for_rollback(
    site: &Site,
    is_selected: impl Fn(&VolumeEntry) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + ROLLBACK_TIMEOUT;
    let is_pending = |volume: &Arc<VolumeEntry>| {
        (volume.receive.is_some() || volume.is_deleting()) && is_selected(volume)
    };
    while site.admin.fetch_state().await?.iter_volumes().any(is_pending)
        && Instant::now() < deadline
    {
        sleep(ROLLBACK_POLL_INTERVAL).await;
    }
    Ok(())
}
