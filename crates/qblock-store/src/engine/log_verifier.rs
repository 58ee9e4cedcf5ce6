//! Verifies the log and the journal's snapshot, which otherwise only the next start would read.

use qblock_disk::is_medium_error;
use tokio::time::Instant;

use super::Engine;
use super::files::MAX_TRANSFER_BYTES;
use super::open::read_snapshot;
use super::store_file::StoreFile;
use crate::StoreFailed;
use crate::format::are_sectors_valid;

/// A verification covers the calls within this multiple of its duration after its end.
const IDLE_TIME_FACTOR: u32 = 20;

impl Engine {
    /// Reads the written frames, and has compaction replace the damaged ones from memory. Also
    /// verifies the row map and the journal's snapshot.
    pub async fn verify_log(&self) -> Result<(), StoreFailed> {
        let mut next_time = self.next_log_verification_time.lock().await;
        let start_time = Instant::now();
        if next_time.is_some_and(|time| start_time < time) {
            return Ok(());
        }
        let (mut position, end_position) = (0, self.state().log.get_written_position());
        let mut damaged_end = 0;
        loop {
            // Compaction moves the tail meanwhile.
            let range = {
                let log = &self.state().log;
                let tail = log.get_tail().position;
                position = position.max(tail);
                let end = end_position.min(position + MAX_TRANSFER_BYTES as u64).max(position);
                log.extents().locate_bytes(position - tail..end - tail).next()
            };
            let Some(range) = range else { break };
            position += range.end - range.start;
            let is_valid =
                match self.files.data.read(range.start, (range.end - range.start) as usize).await {
                    Ok(sectors) => are_sectors_valid(&sectors, range.start, self.files.salt),
                    Err(error) => !is_medium_error(&error),
                };
            if !is_valid {
                damaged_end = position;
            }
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
