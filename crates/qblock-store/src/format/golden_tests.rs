//! Compares each encoding with `golden.txt`. A difference needs a new format version.

use std::fmt::Write;
use std::rc::Rc;

use qblock_protocol::{
    AttachEpoch, BlockIndex, BlockKey, BlockState, ClusterId, LayerId, PAGE_BYTES, PageMask, Pages,
    PayloadStatus, Record, RecordKind, Version, VolumeId,
};

use super::{
    Checksums, DISK_FORMAT_VERSION, FrameBuilder, FrameHeader, FrameScanner, Layout, LogBoundary,
    LogEntry, MapSector, PendingPayload, PendingVersion, Row, RowDigest, RowHeader, RowIndex,
    SlotIndex, SnapshotLocation, Superblock, compute_crc,
};
use crate::{LogSequence, OpenError};

const SALT: u64 = 0x0102_0304_0506_0708;
const KEY: BlockKey = BlockKey {
    volume_id: VolumeId::new(1),
    block_index: BlockIndex::new(2),
    layer_id: LayerId::new(3),
};
const VERSION: Version = Version { attach_epoch: AttachEpoch::new(4), sequence: 5 };
const RECORD: Record = Record { version: VERSION, kind: RecordKind::Payload };
const ROW_HEADER: RowHeader = RowHeader {
    key: KEY,
    is_cached: false,
    state: BlockState {
        prepared: VERSION.to_ballot().to_next_round(6),
        ballot: VERSION.to_ballot(),
        record: RECORD,
        is_committed: true,
        is_replicated: true,
        payload_status: PayloadStatus::Damaged,
    },
    slot_index: Some(SlotIndex(7)),
};

/// `golden.txt` has one line for each 32 bytes that are not all zeros: name, offset and hex digits.
fn assert_matches_golden_file(name: &str, encoding: &[u8]) {
    let mut actual = String::new();
    for (index, chunk) in encoding.chunks(32).enumerate() {
        if chunk.iter().any(|&byte| byte != 0) {
            let digits: String = chunk.iter().map(|byte| format!("{byte:02x}")).collect();
            writeln!(actual, "{name} {:04x} {digits}", index * 32).unwrap();
        }
    }
    let lines = include_str!("golden.txt").split_inclusive('\n');
    let expected: String = lines.filter(|line| line.starts_with(name)).collect();
    assert!(actual == expected, "actual encoding:\n{actual}");
}

fn create_pages() -> Pages {
    let mut data = vec![0; PAGE_BYTES];
    data[0] = 0xab;
    Pages::new(KEY, PageMask::from_index(1), data.into())
}

fn create_superblock() -> Superblock {
    Superblock {
        format_version: DISK_FORMAT_VERSION,
        update_count: 1,
        cluster_id: ClusterId::new(2),
        group_count: 3,
        salt: SALT,
        layout: Layout { snapshot_area_bytes: 64 << 10, log_bytes: 256 << 10 },
        slot_count: 4,
        row_count: 24,
        log_tail: LogBoundary {
            position: 8192,
            sequence: LogSequence(5),
            open_count: 6,
            row_digest: Some(RowDigest([9; 8])),
        },
        durable_sequence: LogSequence(7),
        is_damaged: true,
        log_extents: [204_800..458_752, 196_608..204_800].into_iter().collect(),
        version_1_end: 4096,
        checkpoint_position: 8192,
        snapshot_file_bytes: 1 << 20,
        is_sparse: false,
    }
}

#[test]
fn encodes_superblock_as_in_golden_file() {
    let page = create_superblock().encode();

    assert_matches_golden_file("superblock", &page);
    assert_eq!(Superblock::decode(&page).unwrap(), Some(create_superblock()));
}

#[test]
fn refuses_superblock_of_later_version() {
    let mut page = create_superblock().encode();
    page[8] = 200;
    let crc = compute_crc(&page[..508]);
    page[508..512].copy_from_slice(&crc.to_le_bytes());

    let result = Superblock::decode(&page);

    assert!(matches!(result, Err(OpenError::UnsupportedVersion { stored_version: 200, .. })));
}

#[test]
fn encodes_rows_as_in_golden_file() {
    let checksums = Checksums::from_pages(PageMask::ALL, &create_pages());
    let row = Row { sequence: LogSequence(8), header: Some(ROW_HEADER), checksums };
    let mut page = [0; PAGE_BYTES];

    Row::default().encode(RowIndex(24), SALT, &mut page);
    row.encode(RowIndex(28), SALT, &mut page);

    assert_matches_golden_file("rows", &page);
    assert_eq!(Row::decode(RowIndex(28), SALT, &page), Some(row));
    assert_eq!(Row::decode(RowIndex(4), SALT, &page), None, "a misdirected page is damaged");
}

#[test]
fn encodes_row_map_as_in_golden_file() {
    let page = MapSector::encode_page(0, &[1 << 28, 1], LogSequence(8), 8192, SALT);

    assert_matches_golden_file("map", &page);
    let sector = MapSector::decode(0, SALT, &page).unwrap();
    assert!((0..100).filter(|&row_index| sector.is_row_used(row_index)).eq([28, 64]));
    assert!(MapSector::decode(8, SALT, &page).is_none(), "a misdirected page is damaged");
    let offsets = [0, 1279, 1280].map(Layout::get_table_page_offset);
    assert_eq!(offsets.map(|offset| offset / PAGE_BYTES as u64), [1, 1280, 1282]);
    assert_eq!(Layout::get_map_page_offset(1), 1281 * PAGE_BYTES as u64);
}

#[test]
fn encodes_frame_with_every_entry_as_in_golden_file() {
    let (key, version, row_index, slot_index) = (KEY, VERSION, RowIndex(28), SlotIndex(7));
    let checksums = Checksums::from_pages(PageMask::ALL, &create_pages());
    let put_pending = |payload| {
        let pending = PendingVersion::new(version.to_ballot(), RECORD, true, payload);
        LogEntry::PutPending { key, pending: Rc::new(pending) }
    };
    let location = Some(SnapshotLocation { area_index: 1, length_bytes: 10, crc: 11 });
    let changed = PageMask::from_range(0..2);
    let entries = [
        LogEntry::PutRow { row_index, header: ROW_HEADER, checksums },
        LogEntry::ClearRow { row_index },
        put_pending(PendingPayload::None),
        put_pending(PendingPayload::Slot { slot_index, checksums, is_damaged: true }),
        put_pending(PendingPayload::Patch {
            base_version: version,
            changed,
            pages: create_pages(),
        }),
        LogEntry::RemovePending { key, version },
        LogEntry::ApplyPatch { key, version, row_index, slot_index },
        LogEntry::WriteSlot { key, slot_index, checksums },
        LogEntry::CopyBlock { slot_index, block: create_pages() },
        LogEntry::AppendJournal { record_index: 9, record: "record".into() },
        LogEntry::ReplaceJournal { first_record_index: 9, location },
    ];
    let mut frame = FrameBuilder::default();
    let lengths = entries.each_ref().map(|entry| frame.append_entry(entry));
    let header = FrameHeader {
        position: 8192,
        last_sequence: LogSequence(15),
        proven_sequence: LogSequence(5),
        open_count: 6,
        row_digest: Some(RowDigest::of_row(row_index, ROW_HEADER)),
    };

    let extent = 204_800..204_800 + frame.count_stored_bytes();

    let (offset_bytes, sectors) = frame.finish(header, Some(extent), SALT).remove(0);

    assert_matches_golden_file("frame", &sectors);
    let start = LogBoundary { position: header.position, ..LogBoundary::default() };
    let mut scanner = FrameScanner::new(start, SALT);
    let mut pages = sectors.chunks(PAGE_BYTES).zip((offset_bytes..).step_by(PAGE_BYTES));
    let decoded = pages.find_map(|(page, offset_bytes)| {
        scanner.handle_page(page, offset_bytes).map(|frame| (frame.header, frame.decode_entries()))
    });
    assert_eq!(decoded, Some((header, Some(entries.into_iter().zip(lengths).collect()))));
}
