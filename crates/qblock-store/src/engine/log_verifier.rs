//! Verifies the log of a running store, which otherwise only the next start would read.

use qblock_disk::is_medium_error;
use tokio::time::Instant;

use super::Engine;
use super::files::MAX_TRANSFER_BYTES;
use crate::StoreFailed;
use crate::format::are_sectors_valid;

/// A verification covers the calls within this multiple of its duration after its end.
const IDLE_TIME_FACTOR: u32 = 20;

impl Engine {
    /// Reads the written frames, and has compaction replace the damaged ones from memory.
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
}
