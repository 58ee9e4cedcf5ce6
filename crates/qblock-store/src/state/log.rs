//! The log's ring: the open frame, group commit, durability and free space.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use qblock_protocol::{BlockIndex, BlockKey, PAGE_BYTES, Pages, VolumeId, guard};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::overlay::Overlay;
use crate::format::{
    FRAME_HEADER_BYTES, FrameBuilder, FrameHeader, LogBoundary, LogEntry, LogExtents,
    PAGE_DATA_BYTES, RowDigest, SlotIndex, Superblock,
};
use crate::{LogSequence, StoreFailed, WriteError};

/// Frames that are written and synced at the same time. Entries accumulate while all are in flight.
pub(crate) const MAX_CONCURRENT_FRAMES: usize = 4;
/// A frame does not overlap one that started less than this before. Each costs a write and a flush.
const MIN_OVERLAP_DELAY: Duration = Duration::from_micros(500);
/// Copied blocks whose write to their slot can be outstanding. Each of them delays proofs.
const MAX_UNWRITTEN_COPIES: usize = 2;
/// Time constant of the mean duration of a frame, in frames.
const MEAN_FRAME_COUNT: u32 = 256;
/// A frame that takes this multiple of the mean shows that the disk has a queue.
const CONGESTION_FACTOR: f64 = 1.3;
/// Log space that mutations leave for padding and for the proofs of the last frames, of a
/// compaction and of a recovery.
const SLACK_BYTES: u64 = ((MAX_CONCURRENT_FRAMES + 8) * PAGE_BYTES) as u64;
/// Log space charged for one mutation, apart from patch pages and journal records.
const MUTATION_BYTES: u64 = 512;
/// Entries and payload at which a frame is written although nobody waits for it.
const MAX_LAZY_FRAME_BYTES: usize = 256 << 10;

/// Returns the log space for `mutation_count` mutations. Their `data_bytes` count twice, because
/// compaction may have to append them again.
pub(crate) fn estimate_log_bytes(mutation_count: usize, data_bytes: usize) -> u64 {
    (mutation_count as u64).saturating_mul(MUTATION_BYTES).saturating_add(2 * data_bytes as u64)
}

/// Data outside the log that a frame refers to.
#[derive(Default)]
pub(crate) struct Attachments {
    pub blocks: Vec<(SlotIndex, Pages)>,
    block_bytes: usize,
    /// Area index and contents of a journal snapshot.
    pub snapshot: Option<(u8, Bytes)>,
    /// The block of which the frame has a copy. It is written after the frame, and the rest before.
    pub copied_block: Option<(SlotIndex, Pages)>,
}

pub(crate) struct SealedFrame {
    pub header: FrameHeader,
    /// Offset in the data file and content of each part of the frame.
    pub extents: Vec<(u64, Bytes)>,
    pub attachments: Attachments,
}

/// How far one kind of guarantee is requested by callers, covered by submitted frames, and reached.
#[derive(Clone, Copy)]
struct Progress {
    requested: LogSequence,
    submitted: LogSequence,
    completed: LogSequence,
}

pub(crate) struct Log {
    pub overlay: Overlay,
    /// Length of the log area.
    log_bytes: u64,
    extents: LogExtents,
    /// Total length of `extents`.
    capacity_bytes: u64,
    /// No frame may extend beyond this position, from which the superblock has other `extents` or
    /// the free space is being formatted.
    max_end_position: u64,
    salt: u64,
    /// The start of every frame from the tail to the open frame. Never empty.
    boundaries: VecDeque<LogBoundary>,
    open_frame: FrameBuilder,
    pub open_attachments: Attachments,
    /// Attached blocks that are not durable in their slots, from which reads are served.
    pub unwritten_blocks: FxHashMap<SlotIndex, Pages>,
    /// The slots that recovery would write again from their copy, with the sequence of that entry.
    unproven_copies: VecDeque<(LogSequence, SlotIndex)>,
    /// Those of them that are not durable yet, with the last sequence before the copy's frame.
    unwritten_copies: VecDeque<(LogSequence, SlotIndex)>,
    /// Of the frames in flight, oldest first.
    seal_times: VecDeque<Instant>,
    last_frame_duration: Duration,
    mean_frame_duration: Duration,
    last_sequence: LogSequence,
    reportable_sequence: LogSequence,
    /// Last reportable mutation of each block, until it is durable.
    block_sequences: FxHashMap<(VolumeId, BlockIndex), LogSequence>,
    durability: Progress,
    proof: Progress,
    failure: Option<StoreFailed>,
}

impl Log {
    /// Continues a recovered log, all of which is durable and proven.
    pub fn new(
        superblock: &Superblock,
        boundaries: VecDeque<LogBoundary>,
        overlay: Overlay,
    ) -> Self {
        let sequence = boundaries.back().expect("the tail is a boundary").sequence;
        let progress = Progress { requested: sequence, submitted: sequence, completed: sequence };
        Self {
            overlay,
            log_bytes: superblock.layout.log_bytes,
            extents: superblock.log_extents.clone(),
            capacity_bytes: superblock.log_extents.count_bytes(),
            max_end_position: u64::MAX,
            salt: superblock.salt,
            boundaries,
            open_frame: FrameBuilder::default(),
            open_attachments: Attachments::default(),
            unwritten_blocks: FxHashMap::default(),
            unproven_copies: VecDeque::new(),
            unwritten_copies: VecDeque::new(),
            seal_times: VecDeque::new(),
            last_frame_duration: Duration::ZERO,
            mean_frame_duration: Duration::ZERO,
            last_sequence: sequence,
            reportable_sequence: sequence,
            block_sequences: FxHashMap::default(),
            durability: progress,
            proof: progress,
            failure: None,
        }
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_bytes
    }

    /// Returns the length of the log area and of the borrowed space.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn extents(&self) -> &LogExtents {
        &self.extents
    }

    pub fn get_last_sequence(&self) -> LogSequence {
        self.last_sequence
    }

    pub fn get_reportable_sequence(&self) -> LogSequence {
        self.reportable_sequence
    }

    pub fn get_durable_sequence(&self) -> LogSequence {
        self.durability.completed
    }

    /// Returns the sequence up to which a durable frame proves that the log was synced.
    pub fn get_proven_sequence(&self) -> LogSequence {
        self.proof.completed
    }

    /// Returns the sequence up to which the frames are durable, and the slots of their copies too.
    pub fn get_provable_sequence(&self) -> LogSequence {
        (self.unwritten_copies.front().filter(|_| guard!("R17.proof-awaits-copied-block")))
            .map_or(self.durability.completed, |copy| copy.0.min(self.durability.completed))
    }

    pub fn get_block_sequence(&self, key: BlockKey) -> LogSequence {
        let sequence = self.block_sequences.get(&(key.volume_id, key.block_index));
        sequence.copied().unwrap_or(self.durability.completed)
    }

    pub fn check_failure(&self) -> Result<(), StoreFailed> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Records the first failure and returns it.
    pub fn record_failure(&mut self, failure: StoreFailed) -> StoreFailed {
        self.failure.get_or_insert(failure).clone()
    }

    /// Returns the start of the open frame.
    pub fn get_head(&self) -> LogBoundary {
        self.boundaries[self.boundaries.len() - 1]
    }

    pub fn get_tail(&self) -> LogBoundary {
        self.boundaries[0]
    }

    /// Returns the first boundary at or after `position`, or the head if there is none.
    pub fn find_boundary(&self, position: u64) -> LogBoundary {
        let index = self.boundaries.partition_point(|boundary| boundary.position < position);
        self.boundaries.get(index).copied().unwrap_or(self.get_head())
    }

    /// Returns whether the frames before `boundary` are durable, and the slots of their copies too.
    pub fn is_written_before(&self, boundary: LogBoundary) -> bool {
        self.get_written_position() >= boundary.position
            && (self.get_provable_sequence() >= boundary.sequence
                || !guard!("R17.truncation-awaits-copied-block"))
    }

    /// Returns the start of the first frame that is open or in flight.
    pub fn get_written_position(&self) -> u64 {
        self.boundaries[self.boundaries.len() - 1 - self.seal_times.len()].position
    }

    /// Adopts `tail` and the `extents` that start there, both of which are durable.
    pub fn truncate(&mut self, tail: LogBoundary, extents: LogExtents) {
        while self.boundaries.pop_front_if(|first| first.position < tail.position).is_some() {}
        self.set_extents(extents);
    }

    /// Adopts `extents`, which are durable and start at the tail.
    pub fn set_extents(&mut self, extents: LogExtents) {
        (self.capacity_bytes, self.extents) = (extents.count_bytes(), extents);
        self.max_end_position = u64::MAX;
    }

    /// Removes up to `max_bytes` of free space at or above `min_offset` of the data file. Returns the
    /// new extents, if any changed. Frames that they move wait until [`Self::set_extents`].
    pub fn remove_free_space(&mut self, max_bytes: u64, min_offset: u64) -> Option<LogExtents> {
        let (tail, mut extents) = (self.get_tail().position, self.extents.clone());
        let max_bytes = max_bytes - max_bytes % PAGE_BYTES as u64;
        let unchanged_bytes =
            extents.remove_bytes(self.get_head().position - tail, max_bytes, min_offset);
        (extents != self.extents).then(|| {
            self.set_extents(extents.clone());
            if guard!("R14.frame-awaits-new-extents") {
                self.max_end_position = tail + unchanged_bytes;
            }
            extents
        })
    }

    /// Returns the file ranges of the free part of `positions`. Frames that would reach it wait until
    /// [`Self::unlock_free_space`], and the extents must not change before that.
    pub fn lock_free_space(&mut self, positions: Range<u64>) -> Vec<Range<u64>> {
        let (tail, start) =
            (self.get_tail().position, positions.start.max(self.get_head().position));
        self.max_end_position = start;
        self.extents.locate_bytes(start - tail..positions.end.max(start) - tail).collect()
    }

    pub fn unlock_free_space(&mut self) {
        self.max_end_position = u64::MAX;
    }

    /// Returns the length of the entries that still fit in the open frame.
    pub fn count_free_bytes(&self) -> u64 {
        let used_bytes = self.get_head().position - self.get_tail().position;
        let free_pages = self.capacity_bytes.saturating_sub(used_bytes) / PAGE_BYTES as u64;
        let open_bytes = FRAME_HEADER_BYTES + self.open_frame.body_bytes();
        (free_pages * PAGE_DATA_BYTES as u64).saturating_sub(open_bytes as u64)
    }

    /// Returns the free space beside that which compaction needs (R14).
    pub fn count_available_bytes(&self) -> u64 {
        self.count_free_bytes().saturating_sub(guard!(
            "R14.compaction-reserve",
            self.overlay.count_resident_bytes() + SLACK_BYTES,
            else 0
        ))
    }

    pub fn has_space(&self, required_bytes: u64) -> bool {
        required_bytes <= self.count_available_bytes()
    }

    /// Checks that one mutation with `data_bytes` may be appended.
    pub fn check_space(&self, data_bytes: usize) -> Result<(), WriteError> {
        self.check_failure()?;
        if !self.has_space(estimate_log_bytes(1, data_bytes)) {
            return Err(WriteError::Busy { resource: "log space" });
        }
        Ok(())
    }

    pub fn append(&mut self, entry: LogEntry) {
        let encoded_bytes = self.open_frame.append_entry(&entry);
        self.last_sequence.0 += 1;
        let position = self.get_head().position;
        self.overlay.apply_entry(entry, encoded_bytes, position, self.last_sequence);
    }

    /// Has `block` written to `slot_index` before the open frame.
    pub fn attach_block(&mut self, slot_index: SlotIndex, block: &Pages) {
        self.open_attachments.blocks.push((slot_index, block.clone()));
        self.open_attachments.block_bytes += block.data().len();
        self.unwritten_blocks.insert(slot_index, block.clone());
    }

    /// Returns whether the open frame would hold a copy of a block that is attached now.
    pub fn should_copy_block(&self) -> bool {
        self.count_uncopied_blocks() == 0 && self.unwritten_copies.len() < MAX_UNWRITTEN_COPIES
    }

    fn count_uncopied_blocks(&self) -> usize {
        self.unwritten_blocks.len() - self.unwritten_copies.len()
    }

    /// Records that the entries so far must be durable before the node reports the state of `key`'s
    /// block, or any state of the journal (R1).
    pub fn mark_reportable(&mut self, key: Option<BlockKey>) -> LogSequence {
        self.reportable_sequence = self.last_sequence;
        if let Some(key) = key {
            self.block_sequences.insert((key.volume_id, key.block_index), self.last_sequence);
        }
        self.last_sequence
    }

    pub fn request_sync(&mut self, sequence: LogSequence) {
        assert!(sequence <= self.last_sequence, "sequence={sequence:?} was never issued");
        self.durability.requested = self.durability.requested.max(sequence);
    }

    pub fn request_proof(&mut self, sequence: LogSequence) {
        self.request_sync(sequence);
        self.proof.requested = self.proof.requested.max(sequence);
    }

    /// Returns whether no recovery can refer to or write `slot_index`, whose release has `sequence`.
    pub fn is_release_final(&self, sequence: LogSequence, slot_index: SlotIndex) -> bool {
        sequence <= self.durability.completed
            && self
                .unproven_copies
                .iter()
                .all(|&(_, other)| other != slot_index || !guard!("R17.reuse-awaits-proof-of-copy"))
    }

    pub fn needs_proof(&self, sequence: LogSequence) -> bool {
        sequence > self.proof.submitted
    }

    /// Closes the open frame if it should be written now. `row_digest` covers all entries so far.
    pub fn seal_frame(&mut self, now: Instant, row_digest: RowDigest) -> Option<SealedFrame> {
        let is_due = self.durability.requested > self.durability.submitted
            || self.open_frame.body_bytes() + self.open_attachments.block_bytes
                >= MAX_LAZY_FRAME_BYTES
            || (self.proof.requested > self.proof.submitted
                && self.proof.requested <= self.get_provable_sequence());
        // A snapshot overwrites the area that is current until all earlier frames are durable.
        let can_overlap = self.open_attachments.snapshot.is_none()
            && self.seal_times.back().is_none_or(|&time| now >= time + MIN_OVERLAP_DELAY);
        let frame_limit = if can_overlap { MAX_CONCURRENT_FRAMES } else { 1 };
        if !is_due || self.seal_times.len() >= frame_limit || self.failure.is_some() {
            return None;
        }
        if self.max_end_position == u64::MAX {
            self.copy_single_block();
        }
        let stored_bytes = self.open_frame.count_stored_bytes();
        if self.get_head().position + stored_bytes > self.max_end_position {
            return None;
        }
        let LogBoundary { position, open_count, .. } = self.get_head();
        let (last_sequence, proven_sequence) = (self.last_sequence, self.get_provable_sequence());
        let header = FrameHeader {
            position,
            last_sequence,
            proven_sequence,
            open_count,
            row_digest: Some(row_digest),
        };
        let frame = mem::take(&mut self.open_frame);
        let extents = self.encode_frame(header, frame);
        self.boundaries.push_back(header.get_end(stored_bytes));
        self.durability.submitted = last_sequence;
        self.proof.submitted = proven_sequence;
        self.seal_times.push_back(now);
        Some(SealedFrame { header, extents, attachments: mem::take(&mut self.open_attachments) })
    }

    pub fn encode_frame(&self, header: FrameHeader, frame: FrameBuilder) -> Vec<(u64, Bytes)> {
        let start_bytes = header.position - self.get_tail().position;
        let bytes = start_bytes..start_bytes + frame.count_stored_bytes();
        frame.finish(header, self.extents.locate_bytes(bytes), self.salt)
    }

    /// Saves the open frame its second sync if no other block is being written, by adding a copy
    /// of its block. With more blocks, the additional bytes would cost more than the sync.
    fn copy_single_block(&mut self) {
        if let Attachments { blocks, snapshot: None, .. } = &self.open_attachments
            && let [(slot_index, block)] = &blocks[..]
            && self.count_uncopied_blocks() == 1
            && self.unwritten_copies.len() < MAX_UNWRITTEN_COPIES
            && self.has_space(estimate_log_bytes(1, block.data().len()))
        {
            let slot_index = *slot_index;
            self.append(LogEntry::CopyBlock { slot_index, block: block.clone() });
            self.unproven_copies.push_back((self.last_sequence, slot_index));
            self.unwritten_copies.push_back((self.durability.submitted, slot_index));
            self.open_attachments.copied_block = self.open_attachments.blocks.pop();
        }
    }

    /// Returns whether a frame is in flight, and it or the last completed one is slower than usual.
    pub fn is_disk_congested(&self, now: Instant) -> bool {
        self.seal_times.front().is_some_and(|&seal_time| {
            (now - seal_time).max(self.last_frame_duration)
                > self.mean_frame_duration.mul_f64(CONGESTION_FACTOR)
        })
    }

    /// Records that the oldest frame in flight is durable.
    pub fn complete_frame(&mut self, header: FrameHeader, attachments: &Attachments, now: Instant) {
        self.last_frame_duration = now - self.seal_times.pop_front().expect("a frame is in flight");
        self.mean_frame_duration = (self.mean_frame_duration * (MEAN_FRAME_COUNT - 1)
            + self.last_frame_duration)
            / MEAN_FRAME_COUNT;
        self.durability.completed = header.last_sequence;
        self.proof.completed = header.proven_sequence;
        while self.unproven_copies.pop_front_if(|copy| copy.0 <= header.proven_sequence).is_some() {
        }
        for (slot_index, _) in &attachments.blocks {
            self.unwritten_blocks.remove(slot_index);
        }
        self.block_sequences.retain(|_, sequence| *sequence > header.last_sequence);
        // `retain` takes time in proportion to the capacity that a burst left behind.
        self.block_sequences.shrink_to(256);
    }

    /// Records that the block in `slot_index` is durable. Returns `false` if no frame has its copy.
    pub fn complete_copied_block(&mut self, slot_index: SlotIndex) -> bool {
        self.unwritten_copies.retain(|copy| copy.1 != slot_index);
        self.unwritten_blocks.remove(&slot_index).is_some()
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::ClusterId;

    use super::{Instant, Log, LogBoundary, LogEntry, LogSequence, Overlay, Superblock};
    use crate::format::{DISK_FORMAT_VERSION, Layout, RowIndex};

    #[test]
    fn seals_frame_that_a_return_of_slots_moves_only_after_new_extents_are_durable() {
        let layout = Layout { snapshot_area_bytes: 0, log_bytes: 256 << 10 };
        let (area, slot) =
            (layout.get_log_area(), layout.compute_data_bytes(1)..layout.compute_data_bytes(2));
        let superblock = Superblock {
            format_version: DISK_FORMAT_VERSION,
            update_count: 1,
            cluster_id: ClusterId::ZERO,
            group_count: 1,
            salt: 1,
            layout,
            slot_count: 2,
            row_count: 0,
            log_tail: LogBoundary::default(),
            durable_sequence: LogSequence::default(),
            is_damaged: false,
            log_extents: [slot, area.clone()].into_iter().collect(),
            version_1_end: 0,
            checkpoint_position: 0,
            snapshot_file_bytes: 0,
            is_sparse: false,
        };
        let mut log = Log::new(&superblock, [superblock.log_tail].into(), Overlay::default());
        log.append(LogEntry::ClearRow { row_index: RowIndex(0) });
        log.request_sync(log.get_last_sequence());

        let extents = log.remove_free_space(u64::MAX, area.end).unwrap();

        assert!(log.seal_frame(Instant::now(), Default::default()).is_none());
        log.set_extents(extents);
        assert_eq!(
            log.seal_frame(Instant::now(), Default::default()).unwrap().extents[0].0,
            area.start
        );
    }
}
