//! A log-structured page store: every write is appended once, and cleaning frees whole segments.
//!
//! New pages and pages that survived a cleaning go to different segments, which separates hot from
//! cold data. There is no checkpoint of the index and no deletion, so this engine writes less than a
//! complete one would.

mod appender;
mod frame;
mod state;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use futures::future::{try_join_all, try_join3};
use qblock_disk::{AlignedBuffer, Disk, Durability, File};
use qblock_protocol::PAGE_BYTES;
use tokio::sync::Notify;

use self::appender::{Record, RecordQueue};
use self::frame::{PageSummary, compute_page_checksum, decode_frames};
use self::state::State;
use crate::engine::{DiskTraffic, Engine};

/// Segments that are cleaned at the same time, so that reads overlap writes.
const CLEANER_COUNT: usize = 3;
/// Free segments that only cleaning may take.
const RESERVED_SEGMENTS: usize = CLEANER_COUNT + 1;
/// Cleaning runs while fewer segments are free. More would raise the other segments' utilization.
const TARGET_FREE_SEGMENTS: usize = RESERVED_SEGMENTS + 4;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Policy {
    /// Fewest live pages
    Greedy,
    /// Most free space times age, per byte read and written
    CostBenefit,
    /// The same with the square root of the age
    CostBenefitSqrt,
}

#[derive(Clone, Copy)]
pub struct Config {
    pub page_count: usize,
    pub segment_count: usize,
    pub segment_pages: usize,
    pub policy: Policy,
}

pub struct SegmentLog {
    config: Config,
    file: Rc<dyn File>,
    state: RefCell<State>,
    new_records: RecordQueue,
    moved_records: RecordQueue,
    cleaning_needed: Notify,
}

impl SegmentLog {
    /// Creates the file, or rebuilds the index by reading all of it.
    pub async fn open(disk: &dyn Disk, config: Config) -> io::Result<Self> {
        let log = Self {
            config,
            file: disk.open_file("segments")?,
            state: RefCell::new(State::new(config)),
            new_records: RecordQueue::default(),
            moved_records: RecordQueue::default(),
            cleaning_needed: Notify::new(),
        };
        let segment_bytes = config.segment_pages * PAGE_BYTES;
        let existing_count = log.file.get_length()? as usize / segment_bytes;
        // Like the slot file, the extents are written in advance.
        let zeros = AlignedBuffer::zeroed(segment_bytes).into_bytes();
        for index in existing_count..config.segment_count {
            log.file
                .write((index * segment_bytes) as u64, zeros.clone(), Durability::Volatile)
                .await?;
        }
        log.file.sync().await?;
        log.recover_index(existing_count).await?;
        Ok(log)
    }

    /// Writes and cleans until an I/O error. Writes complete only while this runs.
    pub async fn run(&self) -> io::Error {
        let tasks = try_join3(
            self.run_appender(&self.new_records, RESERVED_SEGMENTS),
            self.run_appender(&self.moved_records, 0),
            try_join_all((0..CLEANER_COUNT).map(|_| self.run_cleaner())),
        );
        tasks.await.expect_err("the tasks end only with an error")
    }

    async fn recover_index(&self, segment_count: usize) -> io::Result<()> {
        let mut versions = vec![0; self.config.page_count];
        for index in 0..segment_count {
            let (first_location, segment) = self.read_segment(index).await?;
            let mut state = self.state.borrow_mut();
            for frame in decode_frames(&segment).iter().filter(|frame| frame.is_intact()) {
                for (summary, location) in
                    frame.summaries.iter().zip(first_location + frame.first_page..)
                {
                    let (page_index, version) =
                        (summary.page_index.get() as usize, summary.version.get());
                    if version > versions[page_index] {
                        versions[page_index] = version;
                        state.map_page(summary, location as u32);
                    }
                }
            }
        }
        let mut state = self.state.borrow_mut();
        state.last_version = versions.into_iter().max().unwrap_or(0);
        for index in (0..self.config.segment_count).rev() {
            match state.segments[index].live_count {
                0 => state.free_segment(index),
                _ => state.segments[index].is_cleanable = true,
            }
        }
        Ok(())
    }

    async fn run_cleaner(&self) -> io::Result<()> {
        loop {
            let is_due = self.state.borrow().free_segments.len() < TARGET_FREE_SEGMENTS;
            match is_due.then(|| self.state.borrow_mut().take_victim()).flatten() {
                Some(index) => self.clean_segment(index).await?,
                None => self.cleaning_needed.notified().await,
            }
        }
    }

    async fn clean_segment(&self, index: usize) -> io::Result<()> {
        let (first_location, segment) = self.read_segment(index).await?;
        let mut records = Vec::new();
        for frame in decode_frames(&segment) {
            for (summary, page) in frame.summaries.iter().zip(frame.first_page..) {
                let location = (first_location + page) as u32;
                if self.state.borrow().get_location(summary) == location {
                    let data = segment.slice(page * PAGE_BYTES..(page + 1) * PAGE_BYTES);
                    records.push(Record {
                        summaries: vec![*summary],
                        data,
                        source: Some(location),
                        completion: None,
                    });
                }
            }
        }
        self.moved_records.append_records(records).await?;
        self.state.borrow_mut().free_segment(index);
        self.new_records.wakeup.notify_one();
        self.moved_records.wakeup.notify_one();
        Ok(())
    }

    /// Also returns the location of the segment's first page.
    async fn read_segment(&self, index: usize) -> io::Result<(usize, Bytes)> {
        let location = index * self.config.segment_pages;
        Ok((location, self.read_run(location, self.config.segment_pages).await?))
    }

    async fn read_run(&self, location: usize, page_count: usize) -> io::Result<Bytes> {
        let length_bytes = page_count * PAGE_BYTES;
        self.state.borrow_mut().traffic.read_bytes += length_bytes as u64;
        Ok(self.file.read((location * PAGE_BYTES) as u64, length_bytes).await?.into_bytes())
    }
}

impl Engine for SegmentLog {
    async fn write_pages(&self, pages: Range<usize>, data: Bytes) -> Result<()> {
        self.state.borrow_mut().last_version += 1;
        let version = self.state.borrow().last_version.into();
        let summaries = ((pages.start as u32..).zip(data.chunks(PAGE_BYTES)))
            .map(|(page_index, page)| PageSummary {
                page_index: page_index.into(),
                checksum: compute_page_checksum(page_index, page).into(),
                version,
            })
            .collect();
        let record = Record { summaries, data, source: None, completion: None };
        self.new_records.append_records(vec![record]).await?;
        Ok(())
    }

    async fn read_pages(&self, pages: Range<usize>) -> Result<Bytes> {
        loop {
            let mappings = self.state.borrow().mappings[pages.clone()].to_vec();
            let runs = mappings.chunk_by(|left, right| left.location + 1 == right.location);
            let mut parts =
                try_join_all(runs.map(|run| self.read_run(run[0].location as usize, run.len())))
                    .await?;
            let data = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
            let checksums = ((pages.start as u32..).zip(data.chunks(PAGE_BYTES)))
                .map(|(page_index, page)| compute_page_checksum(page_index, page));
            if checksums.eq(mappings.iter().map(|mapping| mapping.checksum)) {
                return Ok(data);
            }
            // Cleaning can move a page, and reuse its segment, during the read.
            let has_moved = self.state.borrow().mappings[pages.clone()] != mappings;
            ensure!(has_moved, "checksum mismatch: pages={pages:?}");
        }
    }

    fn get_traffic(&self) -> DiskTraffic {
        self.state.borrow().traffic
    }
}
