//! The page index, the segments' usage, and the choice of the segment to clean.

use super::frame::{MAX_FRAME_PAGES, PageSummary};
use super::{Config, Policy};
use crate::engine::DiskTraffic;

const UNWRITTEN: u32 = u32::MAX;

/// Eight bytes per page, or 128 per block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mapping {
    /// Offset in the file, in pages.
    pub location: u32,
    pub checksum: u32,
}

#[derive(Clone, Copy, Default)]
pub struct Segment {
    pub live_count: usize,
    pub newest_version: u64,
    /// Whether the segment is closed, durable, and not being cleaned.
    pub is_cleanable: bool,
}

pub struct State {
    config: Config,
    /// Refers only to durable frames, so a segment without live pages can be reused at once.
    pub mappings: Vec<Mapping>,
    pub segments: Vec<Segment>,
    pub free_segments: Vec<usize>,
    pub last_version: u64,
    pub traffic: DiskTraffic,
}

impl State {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            mappings: vec![Mapping { location: UNWRITTEN, checksum: 0 }; config.page_count],
            segments: vec![Segment::default(); config.segment_count],
            free_segments: Vec::new(),
            last_version: 0,
            traffic: DiskTraffic::default(),
        }
    }

    pub fn get_location(&self, summary: &PageSummary) -> u32 {
        self.mappings[summary.page_index.get() as usize].location
    }

    pub fn map_page(&mut self, summary: &PageSummary, location: u32) {
        let old_location = self.get_location(summary);
        if old_location != UNWRITTEN {
            self.segments[old_location as usize / self.config.segment_pages].live_count -= 1;
        }
        self.mappings[summary.page_index.get() as usize] =
            Mapping { location, checksum: summary.checksum.get() };
        let segment = &mut self.segments[location as usize / self.config.segment_pages];
        segment.live_count += 1;
        segment.newest_version = segment.newest_version.max(summary.version.get());
    }

    /// Chooses the segment to clean, among those whose cleaning gains space.
    pub fn take_victim(&mut self) -> Option<usize> {
        let segment_pages = self.config.segment_pages;
        let overhead_pages = segment_pages / MAX_FRAME_PAGES + 3;
        let compute_score = |segment: &Segment| {
            let utilization = (segment.live_count + overhead_pages) as f64 / segment_pages as f64;
            let age = (self.last_version + 1 - segment.newest_version) as f64;
            match self.config.policy {
                Policy::Greedy => 1.0 - utilization,
                Policy::CostBenefit => (1.0 - utilization) * age / (1.0 + utilization),
                Policy::CostBenefitSqrt => (1.0 - utilization) * age.sqrt() / (1.0 + utilization),
            }
        };
        let (index, _) = (self.segments.iter().enumerate())
            .filter(|(_, segment)| segment.is_cleanable)
            .map(|(index, segment)| (index, compute_score(segment)))
            .filter(|&(_, score)| score > 0.0)
            .max_by(|left, right| left.1.total_cmp(&right.1))?;
        self.segments[index].is_cleanable = false;
        Some(index)
    }

    pub fn free_segment(&mut self, index: usize) {
        assert_eq!(self.segments[index].live_count, 0, "segment_index={index}");
        self.segments[index] = Segment::default();
        self.free_segments.push(index);
    }
}
