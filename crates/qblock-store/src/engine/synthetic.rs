//! Writes the record table of a large store directly, for benchmarks. The slots remain holes.

use std::io;

use futures::future::try_join_all;
use qblock_disk::{AlignedBuffer, Disk, Durability};
use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, PAGE_BYTES, PageMask, Pages, Record, RecordKind, Version,
    ZERO_PAGE,
};

use super::open::open_files;
use super::replay::replay_log;
use crate::format::{
    Checksums, FrameBuilder, FrameHeader, Layout, MapSector, ROWS_PER_PAGE, ROWS_PER_SEGMENT, Row,
    RowDigest, RowHeader, RowIndex, SlotIndex,
};
use crate::{LogSequence, OpenError, StoreConfig};

/// Primes above any count, so multiplying by one permutes the indexes below the count.
const ROW_PRIME: u64 = 2_654_435_761;
const SLOT_PRIME: u64 = 3_266_489_917;

#[derive(Clone, Copy, Debug)]
pub struct SyntheticCopy {
    pub key: BlockKey,
    pub is_cached: bool,
    /// Whether the benchmark never drops it. Such copies must outnumber all other slots.
    pub is_permanent: bool,
}

/// Stores `get_copy(0..copy_count)` in a closed store that has never held a block.
///
/// The copies get pseudorandom rows and slots. Each is committed, and has one page of zeros with a
/// valid checksum. For real blocks, `spare_count` rows between them stay free, and so do the first
/// `spare_count` slots, which are written. Permanent copies take every second one of the others, so
/// that no large write finds a run of holes, whose allocation would stall the filesystem. The rest of the table is a hole, apart from the row map.
pub async fn write_synthetic_copies(
    disk: &dyn Disk,
    config: &StoreConfig,
    copy_count: u32,
    spare_count: u32,
    get_copy: impl Fn(u32) -> SyntheticCopy,
) -> Result<(), OpenError> {
    let (files, mut superblock, _) = open_files(disk, config).await?;
    let layout = files.layout;
    let used_count = copy_count + spare_count;
    // The node may have granted all of its present rows to its partners.
    let min_row_count = (superblock.row_count + used_count).next_multiple_of(ROWS_PER_PAGE);
    let slot_count = layout.compute_slot_count(config.quota_bytes, min_row_count);
    let row_count = Layout::compute_row_count(slot_count).max(min_row_count);
    if used_count > slot_count {
        let message = format!("used_count={used_count} exceeds slot_count={slot_count}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message).into());
    }

    files.data.set_length(layout.compute_data_bytes(slot_count)).await?;
    let mut spare_range = layout.compute_data_bytes(0)..layout.compute_data_bytes(spare_count);
    while !spare_range.is_empty() {
        files.write_zeros(&mut spare_range).await?;
    }
    let permute =
        |index: u32, prime: u64, count: u32| (u64::from(index) * prime % u64::from(count)) as u32;
    files.table.set_length(Layout::compute_table_bytes(row_count)).await?;
    let mut used_rows = vec![0; used_count.div_ceil(u64::BITS) as usize];
    let (pair_count, mut taken_counts) = ((slot_count - spare_count) / 2, [0; 2]);
    let (mut previous_write, mut row_digest) = (None, RowDigest::default());
    for segment_index in 0..row_count.div_ceil(ROWS_PER_SEGMENT) {
        let first_row = segment_index * ROWS_PER_SEGMENT;
        let rows = first_row..used_count.min(first_row + ROWS_PER_SEGMENT);
        let mut segment =
            AlignedBuffer::zeroed((1 + rows.len().div_ceil(ROWS_PER_PAGE as usize)) * PAGE_BYTES);
        let (map_page, row_pages) = segment.split_at_mut(PAGE_BYTES);
        for row_index in rows {
            let copy_index = permute(row_index, ROW_PRIME, used_count);
            let mut row = Row::default();
            if copy_index < copy_count {
                let copy = get_copy(copy_index);
                let parity = usize::from(!copy.is_permanent || taken_counts[0] == pair_count);
                let pair_index = permute(taken_counts[parity], SLOT_PRIME, pair_count);
                taken_counts[parity] += 1;
                assert!(taken_counts[parity] <= pair_count, "taken_counts={taken_counts:?}");
                let slot_index = spare_count + 2 * pair_index + parity as u32;
                row = create_row(copy, copy_index, SlotIndex(slot_index));
                row_digest ^=
                    RowDigest::of_row(RowIndex(row_index), row.header.expect("the row is in use"));
                used_rows[(row_index / u64::BITS) as usize] |= 1 << (row_index % u64::BITS);
            }
            let start = ((row_index - first_row) / ROWS_PER_PAGE) as usize * PAGE_BYTES;
            row.encode(RowIndex(row_index), files.salt, &mut row_pages[start..]);
        }
        let sequence = LogSequence::default();
        map_page.copy_from_slice(&MapSector::encode_page(
            segment_index,
            &used_rows,
            sequence,
            superblock.checkpoint_position,
            files.salt,
        ));
        let offset_bytes = Layout::get_map_page_offset(segment_index);
        let write = files.table.write(offset_bytes, segment.into_bytes(), Durability::Volatile);
        try_join_all(previous_write.replace(write)).await?;
    }
    try_join_all(previous_write).await?;
    files.table.sync().await?;
    let log = replay_log(&files, &superblock).await?;
    let (end, frame) = (log.get_end(), FrameBuilder::default());
    let header = FrameHeader {
        position: end.position,
        last_sequence: end.sequence,
        proven_sequence: end.sequence,
        open_count: log.open_count + 1,
        row_digest: Some(row_digest),
    };
    let start_bytes = end.position - superblock.log_tail.position;
    let extents =
        superblock.log_extents.locate_bytes(start_bytes..start_bytes + frame.count_stored_bytes());
    files.data.write_durably(frame.finish(header, extents, files.salt), 0).await?;
    files.data.sync().await?;
    (superblock.slot_count, superblock.row_count) = (slot_count, row_count);
    superblock.is_sparse = true;
    Ok(files.write_superblock(&mut superblock).await?)
}

fn create_row(copy: SyntheticCopy, copy_index: u32, slot_index: SlotIndex) -> Row {
    let SyntheticCopy { key, is_cached, .. } = copy;
    let version =
        Version { attach_epoch: AttachEpoch::new(1), sequence: u64::from(copy_index) + 1 };
    let state = BlockState {
        ballot: version.to_ballot(),
        record: Record { version, kind: RecordKind::Payload },
        is_committed: true,
        ..BlockState::UNWRITTEN
    };
    let pages = Pages::new(key, PageMask::from_index(0), ZERO_PAGE.as_slice().into());
    Row {
        sequence: LogSequence::default(),
        header: Some(RowHeader { key, is_cached, state, slot_index: Some(slot_index) }),
        checksums: Checksums::from_pages(PageMask::ALL, &pages),
    }
}
