//! Converts a store from an earlier format, in place and in one superblock update.
//!
//! A store of format 2 is valid in format 3. In format 1 the log's frames differ. The update limits
//! the log to the frames that format 1 recovers, and the rest of the log area joins it after being
//! formatted, as in a new store.

use std::collections::BTreeMap;
use std::io;

use qblock_disk::is_medium_error;
use qblock_protocol::PAGE_BYTES;

use super::files::Files;
use super::replay::read_extents;
use crate::format::{
    DISK_FORMAT_VERSION, Frame, LogEntry, LogExtents, Superblock, decode_version_1_frame,
};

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
        && (frame.header.last_sequence <= proven_sequence || verify_blocks(files, frame).await?)
    {
        end = frame.get_end();
    }
    tracing::info!(sequence = ?end.sequence, "migrating the store from format 1");
    superblock.log_extents = extents.locate_bytes(0..end.position - tail.position).collect();
    superblock.version_1_end = end.position;
    // A sequence above the end makes recovery report damage.
    superblock.durable_sequence = proven_sequence.max(end.sequence);
    Ok(())
}

/// Returns whether all blocks that format 1 wrote concurrently with `frame` reached their slots.
async fn verify_blocks(files: &Files, frame: &Frame<'_>) -> io::Result<bool> {
    for (entry, _) in frame.decode_entries().into_iter().flatten() {
        if let LogEntry::WriteSlot { key, slot_index, checksums } = entry
            && match files.read_slot(key, slot_index, &checksums).await {
                Err(error) if is_medium_error(&error) => true,
                result => result?.is_none(),
            }
        {
            return Ok(false);
        }
    }
    Ok(true)
}
