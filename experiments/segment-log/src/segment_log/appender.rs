//! Group commit: packs the queued records into frames, and writes each with one durable write.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use qblock_disk::Durability;
use qblock_protocol::PAGE_BYTES;
use tokio::sync::{Notify, oneshot};

use super::SegmentLog;
use super::frame::{MAX_FRAME_PAGES, PageSummary, encode_frame};

const MAX_CONCURRENT_FRAMES: usize = 4;

/// Pages that a crash keeps or loses together.
pub struct Record {
    pub summaries: Vec<PageSummary>,
    pub data: Bytes,
    /// The location from which cleaning moves the record's only page.
    pub source: Option<u32>,
    /// Notified when this record and all earlier ones are durable and mapped.
    pub completion: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub struct RecordQueue {
    records: RefCell<VecDeque<Record>>,
    pub wakeup: Notify,
}

impl RecordQueue {
    /// Returns when `records` are durable.
    pub async fn append_records(&self, mut records: Vec<Record>) -> io::Result<()> {
        let Some(last) = records.last_mut() else { return Ok(()) };
        let (sender, receiver) = oneshot::channel();
        last.completion = Some(sender);
        self.records.borrow_mut().extend(records);
        self.wakeup.notify_one();
        receiver.await.map_err(|_| io::Error::other("the write of a frame failed"))
    }

    /// Removes the first records that fit in `max_pages`, and also returns their page count.
    fn take_records(&self, max_pages: usize) -> (Vec<Record>, usize) {
        let (mut queued, mut records, mut page_count) = (self.records.borrow_mut(), Vec::new(), 0);
        while let Some(record) =
            queued.pop_front_if(|record| page_count + record.summaries.len() <= max_pages)
        {
            page_count += record.summaries.len();
            records.push(record);
        }
        (records, page_count)
    }
}

struct OpenSegment {
    index: usize,
    epoch: u64,
    unused_locations: Range<usize>,
}

/// Takes effect after all earlier steps, because recovery stops at a torn header.
enum Step {
    MapRecords { records: Vec<Record>, first_location: u32 },
    CloseSegment(usize),
}

impl SegmentLog {
    /// Writes the records of `queue` to its own segments, and leaves `reserved_count` segments free.
    pub(super) async fn run_appender(
        &self,
        queue: &RecordQueue,
        reserved_count: usize,
    ) -> io::Result<()> {
        let mut steps = FuturesOrdered::new();
        let mut open_segment = None;
        loop {
            while steps.len() < MAX_CONCURRENT_FRAMES
                && !queue.records.borrow().is_empty()
                && let Some(mut segment) =
                    open_segment.take().or_else(|| self.open_segment(reserved_count))
            {
                let max_pages =
                    segment.unused_locations.len().saturating_sub(1).min(MAX_FRAME_PAGES);
                let (records, page_count) = queue.take_records(max_pages);
                let (write, step) = if records.is_empty() {
                    (None, Step::CloseSegment(segment.index))
                } else {
                    let parts =
                        records.iter().map(|record| (&record.summaries[..], &record.data[..]));
                    let frame = encode_frame(segment.epoch, page_count, parts).into_bytes();
                    let location = segment.unused_locations.start;
                    segment.unused_locations.start += 1 + page_count;
                    open_segment = Some(segment);
                    self.state.borrow_mut().traffic.written_bytes += frame.len() as u64;
                    let write =
                        self.file.write((location * PAGE_BYTES) as u64, frame, Durability::Durable);
                    (Some(write), Step::MapRecords { records, first_location: location as u32 + 1 })
                };
                steps.push_back(async {
                    if let Some(write) = write {
                        write.await?;
                    }
                    io::Result::Ok(step)
                });
            }
            tokio::select! {
                biased;
                Some(step) = steps.next() => self.complete_step(step?),
                () = queue.wakeup.notified() => {}
            }
        }
    }

    fn open_segment(&self, reserved_count: usize) -> Option<OpenSegment> {
        self.cleaning_needed.notify_waiters();
        let free_segments = &mut self.state.borrow_mut().free_segments;
        let has_spare = free_segments.len() > reserved_count;
        let index = free_segments.pop_if(|_| has_spare)?;
        let segment_pages = self.config.segment_pages;
        let unused_locations = index * segment_pages..(index + 1) * segment_pages;
        Some(OpenSegment { index, epoch: rand::random(), unused_locations })
    }

    fn complete_step(&self, step: Step) {
        let mut state = self.state.borrow_mut();
        match step {
            Step::CloseSegment(index) => {
                state.segments[index].is_cleanable = true;
                self.cleaning_needed.notify_waiters();
            }
            Step::MapRecords { records, first_location } => {
                let mut locations = first_location..;
                for Record { summaries, source, completion, .. } in records {
                    for (summary, location) in summaries.iter().zip(&mut locations) {
                        if source.is_none_or(|source| source == state.get_location(summary)) {
                            state.map_page(summary, location);
                        }
                    }
                    if let Some(completion) = completion {
                        completion.send(()).ok();
                    }
                }
            }
        }
    }
}
