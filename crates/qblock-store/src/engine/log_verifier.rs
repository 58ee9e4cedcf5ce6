//! Verifies the superblock, the log and the journal's snapshot, which otherwise only the next start
//! would read.

use std::ops::Range;

use qblock_disk::is_medium_error;
use qblock_protocol::PAGE_BYTES;
use tokio::time::Instant;

use super::Engine;
use super::files::MAX_TRANSFER_BYTES;
use super::open::read_snapshot;
use super::store_file::StoreFile;
use crate::StoreFailed;
use crate::format::{SUPERBLOCK_OFFSETS, Superblock, are_sectors_valid};

/// A verification covers the calls within this multiple of its duration after its end.
const IDLE_TIME_FACTOR: u32 = 20;

impl Engine {
    /// Reads the written frames, and has compaction replace the damaged ones from memory. Also
    /// verifies the superblock, the log's free space, the row map and the journal's snapshot.
    pub async fn verify_log(&self) -> Result<(), StoreFailed> {
        let mut next_time = self.next_log_verification_time.lock().await;
        let start_time = Instant::now();
        if next_time.is_some_and(|time| start_time < time) {
            return Ok(());
        }
        self.verify_superblock().await?;
        let (written_position, end_position) = {
            let log = &self.state().log;
            (log.get_written_position(), log.get_tail().position + log.capacity_bytes())
        };
        let damaged_frames = self.find_damaged_positions(0..written_position).await;
        let damaged_end = damaged_frames.last().map_or(0, |positions| positions.end);
        for positions in self.find_damaged_positions(written_position..end_position).await {
            self.format_free_space(positions).await?;
        }
        self.verify_row_map().await?;
        self.verify_snapshot().await?;
        *next_time = Some(Instant::now() + start_time.elapsed() * IDLE_TIME_FACTOR);
        if damaged_end > self.state().log.get_tail().position {
            tracing::warn!(
                damaged_end,
                "the log has frames that are damaged or of format 1; compacting them"
            );
        }
        self.wait_until(|state| {
            state.min_tail_position = state.min_tail_position.max(damaged_end);
            state.log.get_tail().position >= state.min_tail_position
        })
        .await
    }

    /// Rewrites only a damaged copy, so that a power loss during the write leaves the other one.
    async fn verify_superblock(&self) -> Result<(), StoreFailed> {
        for offset_bytes in SUPERBLOCK_OFFSETS {
            let is_valid = match self.files.data.read(offset_bytes, PAGE_BYTES).await {
                Ok(page) => matches!(Superblock::decode(&page), Ok(Some(_))),
                Err(error) => !is_medium_error(&error),
            };
            if !is_valid {
                let superblock = self.superblock.lock().await;
                // After a failed update, `superblock` can differ from the other copy.
                self.state().log.check_failure()?;
                tracing::warn!(offset_bytes, "rewriting a damaged copy of the superblock");
                let extents = vec![(offset_bytes, superblock.encode().into_bytes())];
                self.check_io("superblock write", self.files.data.write_durably(extents, 0).await)?;
            }
        }
        Ok(())
    }

    /// Reads the part of `positions` that is in the log. Returns the ranges with an invalid sector.
    async fn find_damaged_positions(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let (mut position, mut damaged_ranges) = (positions.start, Vec::new());
        loop {
            // Compaction moves the tail meanwhile.
            let range = {
                let log = &self.state().log;
                let tail = log.get_tail().position;
                position = position.max(tail);
                let end = positions.end.min(position + MAX_TRANSFER_BYTES as u64).max(position);
                log.extents().locate_bytes(position - tail..end - tail).next()
            };
            let Some(range) = range else { return damaged_ranges };
            let length_bytes = range.end - range.start;
            let is_valid = match self.files.data.read(range.start, length_bytes as usize).await {
                Ok(sectors) => are_sectors_valid(&sectors, range.start, self.files.salt),
                Err(error) => !is_medium_error(&error),
            };
            damaged_ranges.extend((!is_valid).then_some(position..position + length_bytes));
            position += length_bytes;
        }
    }

    /// Formats the part of `positions` that no frame has reached. Recovery cannot distinguish an
    /// invalid page after the last frame from a damaged frame.
    async fn format_free_space(&self, positions: Range<u64>) -> Result<(), StoreFailed> {
        let _guard = self.compaction_lock.lock().await;
        let extents = self.state.borrow_mut().log.lock_free_space(positions);
        if !extents.is_empty() {
            tracing::warn!(?extents, "formatting damaged free space of the log");
        }
        self.check_io("log formatting", self.files.format_log_extents(&extents).await)?;
        self.state.borrow_mut().log.unlock_free_space();
        self.signals.log_writer.notify_one();
        Ok(())
    }

    async fn verify_snapshot(&self) -> Result<(), StoreFailed> {
        let location @ Some(_) = self.state().get_snapshot_location() else { return Ok(()) };
        // The snapshot is written with the frame that names it.
        let sequence = self.state().log.get_reportable_sequence();
        self.wait_until_durable(sequence).await?;
        let read_file = async |file: &StoreFile, offset, length| file.read(offset, length).await;
        let result = read_snapshot(&*self.disk, &self.files, location, read_file).await;
        let is_damaged = result.map_or_else(|error| is_medium_error(&error), |data| data.is_none());
        let mut state = self.state.borrow_mut();
        state.is_snapshot_damaged = is_damaged && state.get_snapshot_location() == location;
        Ok(())
    }
}
