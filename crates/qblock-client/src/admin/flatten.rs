//! Making a clone independent of its parent while it is in use.

use std::rc::Rc;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::{BLOCK_BYTES, BlockIndex, STRIPE_BYTES, VolumeEntry};
use qblock_quorum::{QuorumError, ReadTarget};

use super::{Admin, AdminError};
use crate::block_range::get_block_offset;
use crate::read::Reader;
use crate::volume_state::VolumeState;
use crate::{Client, ClientConfig, ErrorKind, VolumeError};

const MAX_CONCURRENT_STRIPES: usize = 8;

impl Admin {
    /// Copies the blocks that the volume and its snapshots inherit, and then removes its parent.
    /// After a failure, another call copies only what is left. Returns the size of what this call
    /// copied, or `None` if the volume has no parent.
    ///
    /// `report_progress` receives the offset below which all blocks are done. No client may ever use
    /// this cluster view, because the call starts one with `config`.
    pub async fn flatten_volume(
        &self,
        name: &str,
        config: ClientConfig,
        report_progress: impl Fn(u64),
    ) -> Result<Option<u64>, AdminError> {
        // The client's polls keep the cached state current.
        let client = Client::new(Rc::clone(&self.cluster), config);
        self.fetch_state().await?;
        let command =
            AdminCommand::Volume { name: name.into(), command: VolumeCommand::BeginFlatten };
        let volume_id = self.run_command(command).await?.expect("the reply names the volume");
        let get_entry = || client.context().get_volume(volume_id).map_err(VolumeError::from);
        let mut entry = get_entry()?;
        if entry.parent.is_none() {
            return Ok(None);
        }
        let volume = VolumeState::new(client.context(), &entry);
        let mut copied_bytes = 0;
        while entry.parent.is_some() {
            let result = copy_volume(&volume, &entry, &report_progress).await;
            volume.flush_replicas().await;
            copied_bytes += result?;
            // A loss can have removed copies whose source is intact (R21).
            self.fetch_state().await?;
            let previous_entry = std::mem::replace(&mut entry, get_entry()?);
            if entry.loss_change_count == previous_entry.loss_change_count {
                break;
            }
        }
        self.change_volume(&get_entry()?.name, VolumeCommand::FinishFlatten { volume_id }).await?;
        Ok(Some(copied_bytes))
    }
}

async fn copy_volume(
    volume: &Rc<VolumeState>,
    entry: &VolumeEntry,
    report_progress: impl Fn(u64),
) -> Result<u64, VolumeError> {
    let parent = entry.parent.expect("the volume is a clone");
    let parent =
        Reader::new(&volume.context, parent.volume_id, ReadTarget::Snapshot(parent.layer_id));
    let mut stripe_indexes = 0..entry.size_bytes.div_ceil(STRIPE_BYTES as u64) as u32;
    let mut copied_bytes = 0;
    while !stripe_indexes.is_empty() {
        let candidates = parent.list_candidates(stripe_indexes.clone()).await?;
        let mut copies = stream::iter(candidates.iter_stripes())
            .map(async |block_indexes| {
                let block_count = copy_stripe(volume, &block_indexes).await?;
                Ok::<_, VolumeError>((block_indexes[0], block_count))
            })
            .buffered(MAX_CONCURRENT_STRIPES);
        while let Some((block_index, block_count)) = copies.try_next().await? {
            copied_bytes += (block_count * BLOCK_BYTES) as u64;
            report_progress(get_block_offset(block_index));
        }
        stripe_indexes.start = candidates.end_index;
    }
    Ok(copied_bytes)
}

/// Starts again from the reads after a failure that the volume's use can cause: a guest has
/// overwritten one of the blocks, a snapshot was deleted, or the attach epoch has changed.
async fn copy_stripe(
    volume: &Rc<VolumeState>,
    block_indexes: &[BlockIndex],
) -> Result<usize, VolumeError> {
    let mut backoff = volume.context.create_backoff(volume.context.compute_deadline());
    loop {
        let result = volume.copy_inherited_blocks(block_indexes).await;
        let is_transient = match &result {
            Ok(_) | Err(VolumeError::Quorum(QuorumError::BlockLost { .. })) => false,
            Err(VolumeError::Quorum(QuorumError::NotFound(_))) => {
                volume.context.get_volume(volume.volume_id).is_ok()
            }
            Err(error) => error.kind() == ErrorKind::Io,
        };
        if !is_transient || !backoff.wait_for_retry().await {
            return result;
        }
    }
}
