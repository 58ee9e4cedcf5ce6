//! Converts a store from an earlier format, in place and in one superblock update.
//!
//! A store of format 2 or 3 is valid in format 4, and gets its row digest from its next frame. In format 1
//! the log's frames differ. The update limits
//! the log to the valid frames of format 1, and the rest of the log area joins it after being
//! formatted, as in a new store.

use std::collections::BTreeMap;
use std::io;

use qblock_protocol::{BlockKey, PAGE_BYTES, PageMask};

use super::Engine;
use super::files::Files;
use super::replay::read_extents;
use crate::format::{
    DISK_FORMAT_VERSION, Frame, LogExtents, SlotIndex, Superblock, decode_version_1_frame,
    is_version_1_frame_damaged,
};
use crate::index::CopyKey;
use crate::state::ReadMode;
use crate::{LogSequence, StoreFailed};

/// Changes `superblock` to the current format. The caller writes it.
pub(super) async fn migrate_superblock(
    files: &Files,
    superblock: &mut Superblock,
) -> io::Result<()> {
    if superblock.format_version == 1 {
        migrate_log(files, superblock).await?;
    }
    superblock.format_version = DISK_FORMAT_VERSION;
    Ok(())
}

async fn migrate_log(files: &Files, superblock: &mut Superblock) -> io::Result<()> {
    let (tail, area) = (superblock.log_tail, files.layout.get_log_area());
    let tail_offset = area.start + tail.position % files.layout.log_bytes;
    let extents = LogExtents::from_iter([tail_offset..area.end, area.start..tail_offset]);
    let ring = read_extents(files, extents.locate_bytes(0..u64::MAX)).await?;
    let frames: BTreeMap<u64, Frame> = (0..ring.len())
        .step_by(PAGE_BYTES)
        .filter_map(|offset| {
            let position = tail.position + offset as u64;
            Some((position, decode_version_1_frame(&ring[offset..], position, files.salt)?))
        })
        .collect();
    // A frame that follows one with a higher open count was discarded by that open.
    let mut open_count = tail.open_count;
    let mut proven_sequence = superblock.durable_sequence;
    for Frame { header, .. } in frames.values() {
        if header.open_count >= open_count {
            open_count = header.open_count;
            proven_sequence = proven_sequence.max(header.proven_sequence);
        }
    }

    let mut end = tail;
    while let Some(frame) = frames.get(&end.position)
        && frame.header.open_count >= end.open_count
    {
        end = frame.get_end();
    }
    let remainder = &ring[(end.position - tail.position) as usize..];
    if is_version_1_frame_damaged(remainder, end.position, files.salt) {
        proven_sequence = proven_sequence.max(LogSequence(end.sequence.0 + 1));
    }
    tracing::info!(sequence = ?end.sequence, "migrating the store from format 1");
    superblock.log_extents = extents.locate_bytes(0..end.position - tail.position).collect();
    superblock.version_1_end = end.position;
    // A sequence above the end makes recovery report damage.
    superblock.durable_sequence = proven_sequence.max(end.sequence);
    Ok(())
}

impl Engine {
    /// Reads the blocks that format 1 wrote concurrently with its last frames. One that is invalid was
    /// either torn, or acknowledged and then damaged, so its record stands until the members agree
    /// that none has an intact copy (R17).
    pub(super) async fn verify_version_1_blocks(
        &self,
        blocks: impl IntoIterator<Item = (BlockKey, SlotIndex)>,
    ) -> Result<(), StoreFailed> {
        for (key, slot_index) in blocks {
            for copy_key in [CopyKey::for_cached_copy(key), CopyKey::for_entry(key)] {
                let entry = self.state().index.get_copy(copy_key);
                if let Some(version) = entry.and_then(|entry| entry.find_slot_version(slot_index))
                    && self
                        .read_pages(key, version, PageMask::ALL, ReadMode::Background)
                        .await
                        .is_err()
                {
                    self.wait_for_log_space(1, 0).await?;
                    self.update_state(|state| state.mark_possibly_torn(key, version));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use qblock_disk::{AlignedBuffer, Durability, MemoryDisk};
    use qblock_protocol::{
        AttachEpoch, BlockIndex, BlockKey, BlockState, ClusterId, LayerId, PAGE_BYTES, PageMask,
        Pages, PayloadStatus, Record, RecordKind, Version, VolumeId,
    };
    use tokio::task::LocalSet;

    use crate::engine::open::open_files;
    use crate::format::{Checksums, LogEntry, RowHeader, RowIndex, SlotIndex, compute_crc};
    use crate::{RecoveryOutcome, Store, StoreConfig};

    const KEY: BlockKey = BlockKey {
        volume_id: VolumeId::new(1),
        block_index: BlockIndex::ZERO,
        layer_id: LayerId::ZERO,
    };
    const VERSION: Version = Version { attach_epoch: AttachEpoch::new(1), sequence: 1 };

    /// Returns the store that results from one frame of format 1, whose block is not in its slot.
    async fn migrate_incomplete_write(seed: u64) -> Store {
        let (disk, config) =
            (MemoryDisk::new(seed), StoreConfig::with_slot_count(ClusterId::ZERO, 1, 32, seed));
        let (files, mut superblock, _) = open_files(&disk, &config).await.unwrap();
        (superblock.format_version, superblock.slot_count) = (1, 8);
        files.data.allocate(0, files.layout.compute_data_bytes(8)).await.unwrap();
        files.write_superblock(&mut superblock).await.unwrap();
        let block = Pages::new(KEY, PageMask::from_index(0), vec![7; PAGE_BYTES].into());
        let (checksums, slot_index) = (Checksums::from_pages(PageMask::ALL, &block), SlotIndex(0));
        let record = Record { version: VERSION, kind: RecordKind::Payload };
        let state = BlockState { ballot: VERSION.to_ballot(), record, ..BlockState::UNWRITTEN };
        let header = RowHeader { key: KEY, is_cached: false, state, slot_index: Some(slot_index) };
        let entries = (
            LogEntry::WriteSlot { key: KEY, slot_index, checksums },
            LogEntry::PutRow { row_index: RowIndex(0), header, checksums },
        );
        let body = postcard::to_stdvec(&entries).unwrap();
        let mut frame = (body.len() as u32).to_le_bytes().to_vec();
        // The salt, the position, the last and the proven sequence; then the open count.
        frame.extend([files.salt, 0, 2, 0].into_iter().flat_map(u64::to_le_bytes));
        frame.extend(1u32.to_le_bytes().into_iter().chain(body));
        let mut page = AlignedBuffer::zeroed(PAGE_BYTES);
        page[..4].copy_from_slice(&compute_crc(&frame).to_le_bytes());
        page[4..][..frame.len()].copy_from_slice(&frame);
        let offset_bytes = files.layout.get_log_area().start;
        files.data.write(offset_bytes, page.into_bytes(), Durability::Durable).await.unwrap();

        disk.crash_after_operations(seed);
        drop(Store::open(Rc::new(disk.clone()), config.clone()).await);
        disk.crash();
        let (store, recovery) = Store::open(Rc::new(disk), config).await.unwrap();
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        store
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_last_write_with_invalid_block_under_ballot_of_its_own() {
        let test = async {
            let mut ballots = vec![VERSION.to_ballot()];
            for seed in 0..30 {
                let store = migrate_incomplete_write(seed).await;

                let state = store.get_state(KEY).expect("the write may have been acknowledged");

                assert_eq!(state.record.version, VERSION);
                assert_eq!(state.payload_status, PayloadStatus::Damaged);
                assert!(!ballots.contains(&state.ballot), "state={state:?}");
                ballots.push(state.ballot);
                store.discard_torn_version(KEY, state.ballot).unwrap();
                let expected = BlockState { prepared: state.ballot, ..BlockState::UNWRITTEN };
                assert_eq!(store.get_state(KEY), Some(expected));
            }
        };
        LocalSet::new().run_until(test).await;
    }
}
