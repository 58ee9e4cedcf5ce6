//! Reads and writes of the store's two files, in terms of the disk format.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use qblock_disk::{AlignedBuffer, Durability, is_medium_error};
use qblock_protocol::{BLOCK_BYTES, BlockKey, PAGE_BYTES, PageMask, Pages};

use super::store_file::StoreFile;
use crate::LogSequence;
use crate::format::{
    Checksums, Layout, MapSector, ROWS_PER_SEGMENT, Row, RowIndex, SUPERBLOCK_OFFSETS, SlotIndex,
    Superblock, create_empty_sectors,
};

/// Upper bound of one merged write, and of each part of a long read or write.
pub(super) const MAX_TRANSFER_BYTES: usize = 1 << 20;

/// Data to write, and its offset in the data file.
pub(super) type Extent = (u64, Bytes);

pub(super) struct Files {
    pub data: StoreFile,
    pub table: StoreFile,
    pub layout: Layout,
    pub salt: u64,
}

impl Files {
    /// Writes the copies one after the other, so that a power loss during a write cannot damage both.
    /// Both are durable on return.
    pub async fn write_superblock(&self, superblock: &mut Superblock) -> io::Result<()> {
        superblock.update_count += 1;
        let page = superblock.encode().into_bytes();
        for offset_bytes in SUPERBLOCK_OFFSETS {
            self.data.write_durably(vec![(offset_bytes, page.clone())], 0).await?;
        }
        Ok(())
    }

    /// Durably fills `extents` with valid log sectors that belong to no frame.
    pub async fn format_log_extents(&self, extents: &[Range<u64>]) -> io::Result<()> {
        for Range { start, end } in extents.iter().cloned().flat_map(split_transfers) {
            let sectors = create_empty_sectors(start, (end - start) as usize, self.salt);
            self.data.overwrite_bytes(start, sectors).await?;
        }
        if extents.is_empty() { Ok(()) } else { self.data.sync().await }
    }

    /// Formats the parts of the log area that the log lacks, in a new or migrated store, and appends
    /// them to its free space. Returns whether there were any, so that `superblock` must be written.
    pub async fn complete_log_area(&self, superblock: &mut Superblock) -> io::Result<bool> {
        let gaps = superblock.log_extents.list_gaps(self.layout.get_log_area());
        self.format_log_extents(&gaps).await?;
        gaps.iter().for_each(|gap| superblock.log_extents.push_extent(gap.clone()));
        Ok(!gaps.is_empty())
    }

    /// Appends one extent for each run of consecutive pages in `pages`.
    pub fn collect_extents(&self, slot_index: SlotIndex, pages: &Pages, extents: &mut Vec<Extent>) {
        let mut remaining = pages.mask();
        while let Some(first_page) = remaining.iter().next() {
            let page_count = (remaining.to_bits() >> first_page).trailing_ones() as usize;
            let run = PageMask::from_range(first_page..first_page + page_count);
            let data = pages.select_pages(run).data().clone();
            extents.push((self.layout.get_page_offset(slot_index, first_page), data));
            remaining = remaining & !run;
        }
    }

    /// Reads the pages in `checksums.nonzero`. Returns `None` if one is invalid.
    pub async fn read_slot(
        &self,
        key: BlockKey,
        slot_index: SlotIndex,
        checksums: &Checksums,
    ) -> io::Result<Option<Pages>> {
        let mask = checksums.nonzero;
        let Some(first_page) = mask.iter().next() else { return Ok(Some(Pages::default())) };
        let range = first_page..mask.to_bits().ilog2() as usize + 1;
        let data = self.read_page_span(slot_index, range.clone(), mask).await?.into_bytes();
        let values = checksums.values[range.clone()].into();
        let pages = Pages::from_parts(PageMask::from_range(range), values, data)
            .expect("the lengths derive from one range")
            .select_pages(mask);
        Ok(pages.verify(key).is_ok().then_some(pages))
    }

    /// Reads `range` of a slot. After a medium error it reads again, and only the pages in `mask`. Zero
    /// pages are never written, so a bad sector under one would otherwise outlast every repair.
    async fn read_page_span(
        &self,
        slot_index: SlotIndex,
        range: Range<usize>,
        mask: PageMask,
    ) -> io::Result<AlignedBuffer> {
        let get_offset = |page_index| self.layout.get_page_offset(slot_index, page_index);
        match self.data.read(get_offset(range.start), range.len() * PAGE_BYTES).await {
            Err(error) if is_medium_error(&error) => {}
            result => return result,
        }
        let mut buffer = AlignedBuffer::zeroed(range.len() * PAGE_BYTES);
        for page_index in mask.iter() {
            let page = self.data.read(get_offset(page_index), PAGE_BYTES).await?;
            buffer[(page_index - range.start) * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&page);
        }
        Ok(buffer)
    }

    /// Extends the table with free rows. `row_indexes` covers whole pages.
    pub async fn append_free_rows(&self, row_indexes: Range<u32>) -> io::Result<()> {
        let offset_bytes = Layout::compute_table_bytes(row_indexes.start);
        let length_bytes = Layout::compute_table_bytes(row_indexes.end) - offset_bytes;
        let mut buffer = AlignedBuffer::zeroed(length_bytes as usize);
        for row_index in row_indexes.map(RowIndex) {
            if row_index.0.is_multiple_of(ROWS_PER_SEGMENT) {
                let segment_index = row_index.to_segment_index();
                let page = MapSector::encode_page(
                    segment_index,
                    &[],
                    LogSequence::default(),
                    0,
                    self.salt,
                );
                let start = (Layout::get_map_page_offset(segment_index) - offset_bytes) as usize;
                buffer[start..][..PAGE_BYTES].copy_from_slice(&page);
            }
            let start = Layout::get_table_page_offset(row_index.to_page_index()) - offset_bytes;
            Row::default().encode(row_index, self.salt, &mut buffer[start as usize..]);
        }
        self.table.write(offset_bytes, buffer.into_bytes(), Durability::Volatile).await
    }
}

/// Divides `range` into parts of at most [`MAX_TRANSFER_BYTES`].
pub(super) fn split_transfers(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    (range.step_by(MAX_TRANSFER_BYTES))
        .map(move |start| start..end.min(start + MAX_TRANSFER_BYTES as u64))
}

/// Sorts `extents` and returns the runs that one write can cover.
pub(super) fn group_adjacent_extents(extents: &mut [Extent]) -> impl Iterator<Item = &[Extent]> {
    extents.sort_unstable_by_key(|extent| extent.0);
    (extents.chunk_by(|left, right| left.0 + left.1.len() as u64 == right.0))
        .flat_map(|run| run.chunks(MAX_TRANSFER_BYTES / BLOCK_BYTES))
}

pub(super) fn count_extent_bytes(extents: &[Extent]) -> usize {
    extents.iter().map(|(_, data)| data.len()).sum()
}
