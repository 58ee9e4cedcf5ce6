//! Group commit: makes each frame durable, after the data outside the log that it refers to.

use std::pin::pin;
use std::rc::Rc;
use std::{io, mem};

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesOrdered;
use qblock_disk::AlignedBuffer;
use qblock_protocol::{PAGE_BYTES, guard};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::Engine;
use super::files::count_extent_bytes;
use super::snapshot_files::{open_snapshot_file, write_snapshot_file};
use crate::StoreFailed;
use crate::format::FrameHeader;
use crate::state::{Attachments, SealedFrame};

/// More writes than this share one sync instead of being durable each.
pub(super) const MAX_WRITES_PER_FRAME: usize = 2;

impl Engine {
    pub(super) async fn run_log_writer(self: Rc<Self>) -> Result<(), StoreFailed> {
        // A frame counts as durable only after all earlier ones, which this queue's order ensures.
        let mut frames_in_flight = FuturesOrdered::new();
        let mut lazy_sync_timer = pin!(sleep(self.config.lazy_sync_delay));
        // The entry for which the timer runs. Later frames usually prove it before the timer expires.
        let mut timed_sequence = None;
        loop {
            let frame = self.state.borrow_mut().seal_frame(Instant::now());
            frames_in_flight.extend(frame.map(|frame| self.write_frame(frame)));
            timed_sequence.take_if(|sequence| !self.state().log.needs_proof(*sequence));
            let last_sequence = self.state().log.get_last_sequence();
            if timed_sequence.is_none() && self.state().log.needs_proof(last_sequence) {
                lazy_sync_timer.as_mut().reset(Instant::now() + self.config.lazy_sync_delay);
                timed_sequence = Some(last_sequence);
            }
            tokio::select! {
                biased;
                Some(result) = frames_in_flight.next() => {
                    let (header, attachments) = self.check_io("log write or sync", result)?;
                    let state = &mut *self.state.borrow_mut();
                    state.log.complete_frame(header, &attachments, Instant::now());
                    state.slots.free_released_slots(&state.log);
                    // In this order, the votes are sent before the block's write is submitted.
                    self.signals.progress.notify_waiters();
                    if let Some(block) = attachments.copied_block {
                        state.slots.queued_blocks.push(block);
                        self.signals.block_writer.notify_one();
                    }
                }
                () = &mut lazy_sync_timer, if timed_sequence.is_some() => {
                    timed_sequence = None;
                    let log = &mut self.state.borrow_mut().log;
                    log.check_failure()?;
                    log.request_proof(log.get_last_sequence());
                }
                () = self.signals.log_writer.notified() => {}
            }
        }
    }

    async fn write_frame(&self, frame: SealedFrame) -> io::Result<(FrameHeader, Attachments)> {
        let SealedFrame { header, extents: frame_extents, attachments } = frame;
        let mut extents = Vec::new();
        for (slot_index, block) in &attachments.blocks {
            self.files.collect_extents(*slot_index, block, &mut extents);
        }
        {
            let counters = &mut self.state.borrow_mut().counters;
            counters.log_sync_count += 1;
            counters.log_written_bytes += count_extent_bytes(&frame_extents) as u64;
            counters.block_written_bytes += count_extent_bytes(&extents) as u64;
        }
        if let Some((area_index, snapshot)) = &attachments.snapshot {
            let mut area =
                AlignedBuffer::zeroed(snapshot.len().max(1).next_multiple_of(PAGE_BYTES));
            area[..snapshot.len()].copy_from_slice(snapshot);
            if let Some(file) = open_snapshot_file(&*self.disk, *area_index)? {
                write_snapshot_file(&file, area.into_bytes(), &self.files.data.retrier).await?;
            } else {
                let offset_bytes = self.files.layout.get_snapshot_offset(*area_index);
                extents.push((offset_bytes, area.into_bytes()));
            }
        }
        // Recovery can then treat a checksum mismatch in them as damage.
        if !extents.is_empty() && guard!("R17.frame-awaits-payload") {
            self.files.data.write_durably(mem::take(&mut extents), MAX_WRITES_PER_FRAME).await?;
        }
        extents.extend(frame_extents);
        let path_check = async {
            // The frame is submitted first, so that the check overlaps its write.
            yield_now().await;
            self.disk.check_paths().await
        };
        try_join(self.files.data.write_durably(extents, MAX_WRITES_PER_FRAME), path_check).await?;
        Ok((header, attachments))
    }
}
