//! Assembles frames from the log's pages, and decides whether the log ends in a torn write or in
//! damage.

use std::array;

use qblock_protocol::PAGE_BYTES;

use super::{
    FRAME_HEADER_BYTES, Frame, FrameHeader, LogBoundary, SECTOR_BYTES, SECTOR_DATA_BYTES, Stamp,
};
use crate::LogSequence;

const SECTORS_PER_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;

/// Why the first incomplete frame is incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogEnd {
    /// One of its sectors was never written, so neither it nor a later frame was acknowledged.
    Torn,
    /// It may have been acknowledged.
    Damaged,
}

struct PartialFrame {
    header: FrameHeader,
    body_bytes: usize,
    has_invalid_sector: bool,
}

/// Takes every page of the log, from the first frame to the end of the free space.
pub(crate) struct FrameScanner {
    salt: u64,
    /// Position of the next page.
    position: u64,
    /// Highest open count of any frame header so far. A frame that follows one with a higher count
    /// was discarded by that open.
    header_open_count: u32,
    partial_frame: Option<PartialFrame>,
    /// Header and body of the current frame.
    data: Vec<u8>,
    /// `None` while all frames so far are complete.
    pub end: Option<LogEnd>,
    /// Highest sequence whose sync any frame header proves, also after the end.
    pub proven_sequence: LogSequence,
    /// Highest open count of any sector.
    pub open_count: u32,
    /// File offset of each page that has an invalid sector. None is part of a complete frame.
    pub damaged_pages: Vec<u64>,
}

impl FrameScanner {
    pub fn new(start: LogBoundary, salt: u64) -> Self {
        Self {
            salt,
            position: start.position,
            header_open_count: start.open_count,
            partial_frame: None,
            data: Vec::new(),
            end: None,
            proven_sequence: LogSequence::default(),
            open_count: start.open_count,
            damaged_pages: Vec::new(),
        }
    }

    /// Takes the next page, which was read from `offset_bytes`. Returns the frame that it completes.
    pub fn handle_page(&mut self, page: &[u8], offset_bytes: u64) -> Option<Frame<'_>> {
        let (position, sectors) = (self.position, page.as_chunks::<SECTOR_BYTES>().0);
        self.position += PAGE_BYTES as u64;
        let stamps: [_; SECTORS_PER_PAGE] = array::from_fn(|index| {
            Stamp::decode(&sectors[index], offset_bytes + (index * SECTOR_BYTES) as u64, self.salt)
        });
        let has_invalid_sector = stamps.contains(&None);
        self.damaged_pages.extend(has_invalid_sector.then_some(offset_bytes));
        let mut valid_stamps = stamps.into_iter().flatten();
        self.open_count =
            valid_stamps.clone().map(Stamp::open_count).fold(self.open_count, u32::max);

        let min_open_count = self.header_open_count;
        let is_current =
            |stamp: Stamp| stamp.is_of_frame_at(position) && stamp.open_count() >= min_open_count;
        let header = (stamps[0].filter(|&stamp| is_current(stamp)))
            .and_then(|_| FrameHeader::decode(page, self.salt));
        if let Some((header, _)) = header {
            self.header_open_count = header.open_count;
            self.proven_sequence = self.proven_sequence.max(header.proven_sequence);
        }
        if self.end.is_some() {
            return None;
        }
        let frame = match (&mut self.partial_frame, header) {
            (Some(frame), _) => frame,
            (None, Some((header, body_bytes))) => {
                self.data.clear();
                self.partial_frame.insert(PartialFrame { header, body_bytes, has_invalid_sector })
            }
            // Without a header, only this page is known to belong to the frame.
            (None, None) if valid_stamps.all(is_current) => return self.end_log(LogEnd::Damaged),
            (None, None) => return self.end_log(LogEnd::Torn),
        };
        if valid_stamps.any(|stamp| stamp != frame.header.to_stamp()) {
            return self.end_log(LogEnd::Torn);
        }
        frame.has_invalid_sector |= has_invalid_sector;
        sectors.iter().for_each(|sector| self.data.extend(&sector[..SECTOR_DATA_BYTES]));
        let body_range = FRAME_HEADER_BYTES..FRAME_HEADER_BYTES + frame.body_bytes;
        let frame = self.partial_frame.take_if(|_| self.data.len() >= body_range.end)?;
        if frame.has_invalid_sector {
            return self.end_log(LogEnd::Damaged);
        }
        Some(Frame::new(frame.header, &self.data[body_range]))
    }

    fn end_log(&mut self, end: LogEnd) -> Option<Frame<'static>> {
        self.end = Some(end);
        None
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::PAGE_BYTES;

    use super::{FrameHeader, FrameScanner, LogBoundary, LogEnd, LogSequence, SECTOR_BYTES};
    use crate::format::{FrameBuilder, LogEntry, create_empty_sectors};

    const SALT: u64 = 7;
    const LOG_BYTES: usize = 3 * PAGE_BYTES;
    /// The frame takes two of the log's three pages.
    const FRAME_SECTOR_COUNT: usize = 2 * PAGE_BYTES / SECTOR_BYTES;

    fn create_log(position: u64, open_count: u32) -> Vec<u8> {
        let (last_sequence, proven_sequence) = (LogSequence(1), LogSequence(0));
        let header = FrameHeader {
            position,
            last_sequence,
            proven_sequence,
            open_count,
            row_digest: Some(Default::default()),
        };
        let mut frame = FrameBuilder::default();
        frame.append_entry(&LogEntry::AppendJournal {
            record_index: 0,
            record: vec![5; PAGE_BYTES].into(),
        });
        let extent = 0..frame.count_stored_bytes();
        let (_, sectors) = frame.finish(header, Some(extent), SALT).remove(0);
        let mut log = create_empty_sectors(0, LOG_BYTES, SALT).to_vec();
        log[..sectors.len()].copy_from_slice(&sectors);
        log
    }

    /// Returns the number of complete frames from position `LOG_BYTES`, and the log's end.
    fn scan_log(log: &[u8]) -> (usize, Option<LogEnd>) {
        let start = LogBoundary { position: LOG_BYTES as u64, open_count: 1, ..Default::default() };
        let mut scanner = FrameScanner::new(start, SALT);
        let pages = log.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES));
        let frames = pages.filter(|&(page, offset)| scanner.handle_page(page, offset).is_some());
        (frames.count(), scanner.end)
    }

    fn replace_sector(log: &mut [u8], sector_index: usize, source: &[u8]) {
        let range = sector_index * SECTOR_BYTES..(sector_index + 1) * SECTOR_BYTES;
        log[range.clone()].copy_from_slice(&source[range]);
    }

    #[test]
    fn reports_torn_end_if_any_sector_has_earlier_content() {
        let formatted = create_empty_sectors(0, LOG_BYTES, SALT).to_vec();
        let (earlier_pass, discarded_frame) = (create_log(0, 2), create_log(LOG_BYTES as u64, 1));
        assert_eq!(scan_log(&create_log(LOG_BYTES as u64, 2)), (1, Some(LogEnd::Torn)));

        for earlier_log in [formatted, earlier_pass, discarded_frame] {
            for sector_index in 0..FRAME_SECTOR_COUNT {
                let mut log = create_log(LOG_BYTES as u64, 2);
                replace_sector(&mut log, sector_index, &earlier_log);

                assert_eq!(scan_log(&log), (0, Some(LogEnd::Torn)), "sector_index={sector_index}");
            }
        }
    }

    #[test]
    fn reports_damaged_end_if_any_sector_is_flipped_zeroed_or_misdirected() {
        let intact = create_log(LOG_BYTES as u64, 2);
        let mut flipped = intact.clone();
        flipped.iter_mut().skip(300).step_by(SECTOR_BYTES).for_each(|byte| *byte ^= 1);
        let misdirected = create_empty_sectors(1 << 20, LOG_BYTES, SALT).to_vec();

        for source in [flipped, vec![0; LOG_BYTES], misdirected] {
            for sector_index in 0..FRAME_SECTOR_COUNT {
                let mut log = intact.clone();
                replace_sector(&mut log, sector_index, &source);

                assert_eq!(scan_log(&log), (0, Some(LogEnd::Damaged)), "index={sector_index}");
            }
        }
    }

    #[test]
    fn reports_torn_end_if_frame_has_both_invalid_and_earlier_sector() {
        let mut log = create_log(LOG_BYTES as u64, 2);
        replace_sector(&mut log, 1, &[0; LOG_BYTES]);
        replace_sector(&mut log, FRAME_SECTOR_COUNT - 1, &create_log(0, 2));

        assert_eq!(scan_log(&log), (0, Some(LogEnd::Torn)));
    }
}
