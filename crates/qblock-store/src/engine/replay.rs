//! Reads the log after a start, and finds its end.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use futures::{StreamExt, stream};
use qblock_protocol::{BlockKey, PAGE_BYTES, Pages, guard};

use super::files::{Files, split_transfers};
use crate::LogSequence;
use crate::format::{
    Frame, FrameScanner, LogBoundary, LogEnd, LogEntry, RowIndex, SlotIndex, Superblock,
    decode_version_1_frame,
};
use crate::state::Overlay;

const MAX_CONCURRENT_READS: usize = 8;
const MAX_RECOVERED_KEYS: usize = 16 << 10;

pub(super) struct ReplayedLog {
    pub overlay: Overlay,
    /// These rows are free unless `overlay` has them.
    pub cleared_rows: Vec<RowIndex>,
    /// The keys of the last rows that the log sets, oldest first.
    pub recovered_keys: VecDeque<BlockKey>,
    /// From the tail to the end. Never empty.
    pub boundaries: VecDeque<LogBoundary>,
    /// Highest sequence that is known to have been synced. Only damage puts it above the end.
    pub proven_sequence: LogSequence,
    /// Highest open count of any sector in the log.
    pub open_count: u32,
    /// Whether the frame after the end may have been acknowledged.
    pub is_damaged: bool,
    /// The copied blocks whose write to their slot may be incomplete, oldest first.
    pub unproven_blocks: VecDeque<(LogSequence, SlotIndex, Pages)>,
    /// The blocks in frames of format 1 whose sync no frame of that format proves, oldest first.
    pub version_1_blocks: VecDeque<(LogSequence, BlockKey, SlotIndex)>,
    /// File offsets of the pages after the end that have an invalid sector.
    pub damaged_pages: Vec<u64>,
    /// Number of `boundaries` up to the last frame that adds an entry, a proof or a row digest.
    needed_count: usize,
}

impl ReplayedLog {
    fn new(tail: LogBoundary) -> Self {
        Self {
            overlay: Overlay::default(),
            cleared_rows: Vec::new(),
            recovered_keys: VecDeque::new(),
            boundaries: VecDeque::from([tail]),
            proven_sequence: tail.sequence,
            open_count: tail.open_count,
            is_damaged: false,
            unproven_blocks: VecDeque::new(),
            version_1_blocks: VecDeque::new(),
            damaged_pages: Vec::new(),
            needed_count: 1,
        }
    }

    pub fn get_end(&self) -> LogBoundary {
        self.boundaries[self.boundaries.len() - 1]
    }

    /// Applies `frame`, unless it cannot follow the end, which only damage explains.
    fn apply_frame(&mut self, frame: Frame) {
        let (end, header) = (self.get_end(), frame.header);
        let entries = frame.decode_entries().filter(|entries| {
            header.position == end.position
                && end.sequence.0 + entries.len() as u64 <= header.last_sequence.0
        });
        let Some(entries) = entries else { return self.is_damaged = true };
        for ((entry, encoded_bytes), sequence) in entries.into_iter().zip(end.sequence.0 + 1..) {
            let sequence = LogSequence(sequence);
            match &entry {
                &LogEntry::ClearRow { row_index } => self.cleared_rows.push(row_index),
                LogEntry::PutRow { header, .. } if !header.is_cached => {
                    if self.recovered_keys.len() == MAX_RECOVERED_KEYS {
                        self.recovered_keys.pop_front();
                    }
                    self.recovered_keys.push_back(header.key);
                }
                LogEntry::CopyBlock { slot_index, block } => {
                    self.unproven_blocks.push_back((sequence, *slot_index, block.clone()));
                }
                &LogEntry::WriteSlot { key, slot_index, .. } => {
                    self.version_1_blocks.push_back((sequence, key, slot_index));
                }
                _ => {}
            }
            self.overlay.apply_entry(entry, encoded_bytes, end.position, sequence);
        }
        self.boundaries.push_back(frame.get_end());
        if !guard!("R14.restart-needs-no-log-space")
            || header.last_sequence > end.sequence
            || header.proven_sequence > self.proven_sequence
            || header.row_digest != end.row_digest
        {
            self.needed_count = self.boundaries.len();
        }
        self.add_proof(header.proven_sequence);
    }

    fn add_proof(&mut self, sequence: LogSequence) {
        self.proven_sequence = self.proven_sequence.max(sequence);
        while self.unproven_blocks.pop_front_if(|block| block.0 <= sequence).is_some() {}
    }
}

pub(super) async fn replay_log(files: &Files, superblock: &Superblock) -> io::Result<ReplayedLog> {
    let log = replay_frames(files, superblock, u64::MAX).await?;
    let (tail, capacity_bytes) =
        (superblock.log_tail.position, superblock.log_extents.count_bytes());
    if log.get_end().position - tail < capacity_bytes {
        return Ok(log);
    }
    // A store never fills its log, so the superblock was copied before the frames. Recovery needs
    // free space, and the later frames count as lost.
    replay_frames(files, superblock, tail + capacity_bytes / 2).await
}

/// A frame that ends after `max_position` counts as damaged.
async fn replay_frames(
    files: &Files,
    superblock: &Superblock,
    max_position: u64,
) -> io::Result<ReplayedLog> {
    let Superblock { log_tail: tail, log_extents: extents, .. } = superblock;
    let mut log = ReplayedLog::new(*tail);
    let version_1_bytes = superblock.count_version_1_bytes();
    let data = read_extents(files, extents.locate_bytes(0..version_1_bytes)).await?;
    while let position = log.get_end().position
        && let offset = (position - tail.position) as usize
        && !log.is_damaged
        && offset < data.len()
    {
        match decode_version_1_frame(&data[offset..], position, files.salt) {
            Some(frame) => log.apply_frame(frame),
            None => log.is_damaged = true,
        }
        log.needed_count = log.boundaries.len();
    }
    drop(data);
    log.version_1_blocks.retain(|block| block.0 > log.proven_sequence);

    let mut scanner = FrameScanner::new(log.get_end(), files.salt);
    let start_bytes = log.get_end().position - tail.position;
    let transfers = extents.locate_bytes(start_bytes..u64::MAX).flat_map(split_transfers);
    let mut chunks = stream::iter(transfers)
        .map(|range| {
            let read = files.data.read_metadata(range.start, (range.end - range.start) as usize);
            async { (range, read.await) }
        })
        .buffered(MAX_CONCURRENT_READS);
    while let Some((range, chunk)) = chunks.next().await {
        for (page, offset_bytes) in chunk?.chunks(PAGE_BYTES).zip(range.step_by(PAGE_BYTES)) {
            match scanner.handle_page(page, offset_bytes) {
                Some(frame) if frame.get_end().position > max_position => log.is_damaged = true,
                Some(frame) => log.apply_frame(frame),
                None => {}
            }
        }
    }
    // Overwriting trailing frames that add nothing keeps repeated restarts from filling the log.
    log.boundaries.truncate(log.needed_count);
    log.add_proof(scanner.proven_sequence.max(superblock.durable_sequence));
    log.open_count = scanner.open_count;
    log.is_damaged |= scanner.end == Some(LogEnd::Damaged) && guard!("R17.report-damaged-log");
    log.damaged_pages = scanner.damaged_pages;
    Ok(log)
}

/// Returns the concatenation of `extents` of the data file.
pub(super) async fn read_extents(
    files: &Files,
    extents: impl Iterator<Item = Range<u64>>,
) -> io::Result<Vec<u8>> {
    let mut data = Vec::new();
    for range in extents.flat_map(split_transfers) {
        let length_bytes = (range.end - range.start) as usize;
        data.extend_from_slice(&files.data.read_metadata(range.start, length_bytes).await?);
    }
    Ok(data)
}
