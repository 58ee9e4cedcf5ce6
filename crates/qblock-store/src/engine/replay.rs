//! Finds the end of the log after a crash, and tells a torn end from damage.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use qblock_protocol::PAGE_BYTES;

use super::files::{Files, MAX_TRANSFER_BYTES};
use crate::LogSequence;
use crate::format::{Frame, LogBoundary, LogEntry, RowIndex, Superblock};
use crate::state::Overlay;

pub(super) struct ReplayedLog {
    pub overlay: Overlay,
    /// These rows are free unless `overlay` has them.
    pub cleared_rows: Vec<RowIndex>,
    /// From the tail to `end`.
    pub boundaries: VecDeque<LogBoundary>,
    pub end: LogBoundary,
    /// Highest sequence that is known to have been synced. Only damage puts it above `end`.
    pub proven_sequence: LogSequence,
    /// Highest open count of any frame in the ring.
    pub open_count: u32,
}

pub(super) async fn replay_log(files: &Files, superblock: &Superblock) -> io::Result<ReplayedLog> {
    let tail = superblock.log_tail;
    let ring = read_ring(files, tail.position).await?;
    let frames: BTreeMap<u64, Frame> = (0..ring.len())
        .step_by(PAGE_BYTES)
        .filter_map(|offset| {
            let frame = Frame::decode(&ring[offset..], files.salt)?;
            let position = tail.position + offset as u64;
            (frame.header.position == position).then_some((position, frame))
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

    let mut overlay = Overlay::default();
    let mut cleared_rows = Vec::new();
    let mut boundaries = VecDeque::from([tail]);
    let (mut end, mut replayed_proof, mut needed_count) = (tail, tail.sequence, 1);
    while let Some(frame) = frames.get(&end.position)
        && frame.header.open_count >= end.open_count
        && let Some(entries) = frame.decode_entries()
        && end.sequence.0 + entries.len() as u64 <= frame.header.last_sequence.0
        && (frame.header.last_sequence <= proven_sequence || verify_blocks(files, &entries).await?)
    {
        let is_needed = frame.header.last_sequence > end.sequence
            || frame.header.proven_sequence > replayed_proof;
        replayed_proof = replayed_proof.max(frame.header.proven_sequence);
        for ((entry, encoded_bytes), sequence) in entries.into_iter().zip(end.sequence.0 + 1..) {
            if let LogEntry::ClearRow { row_index } = entry {
                cleared_rows.push(row_index);
            }
            overlay.apply_entry(entry, encoded_bytes, end.position, LogSequence(sequence));
        }
        end = frame.get_end();
        boundaries.push_back(end);
        if is_needed {
            needed_count = boundaries.len();
        }
    }
    // Overwriting trailing frames that add nothing keeps repeated restarts from filling the log.
    boundaries.truncate(needed_count);
    let end = boundaries[needed_count - 1];
    Ok(ReplayedLog { overlay, cleared_rows, boundaries, end, proven_sequence, open_count })
}

/// Returns the whole ring, rotated so that it starts at `position`.
async fn read_ring(files: &Files, mut position: u64) -> io::Result<Vec<u8>> {
    let log_bytes = files.layout.log_bytes;
    let end_position = position + log_bytes;
    let mut ring = Vec::with_capacity(log_bytes as usize);
    while position < end_position {
        let length_bytes = (end_position - position)
            .min(log_bytes - position % log_bytes)
            .min(MAX_TRANSFER_BYTES as u64);
        let offset_bytes = files.layout.get_log_offset(position);
        ring.extend_from_slice(
            &files.data.read_metadata(offset_bytes, length_bytes as usize).await?,
        );
        position += length_bytes;
    }
    Ok(ring)
}

/// Returns whether all blocks that were written with a frame reached their slots.
async fn verify_blocks(files: &Files, entries: &[(LogEntry, usize)]) -> io::Result<bool> {
    for (entry, _) in entries {
        if let LogEntry::WriteSlot { key, slot_index, checksums } = entry
            && files.read_slot(*key, *slot_index, checksums).await?.is_none()
        {
            return Ok(false);
        }
    }
    Ok(true)
}
