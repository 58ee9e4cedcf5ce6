//! Formatting and recovery.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use qblock_disk::{AlignedBuffer, BufferPoolExtension, Disk};
use qblock_protocol::{PAGE_BYTES, ZERO_PAGE, guard};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, yield_now};
use xxhash_rust::xxh3::xxh3_64;

use super::file_lengths::restore_length;
use super::files::{Files, MAX_TRANSFER_BYTES};
use super::migration::migrate_superblock;
use super::replay::replay_log;
use super::snapshot_files::open_snapshot_file;
use super::store_file::StoreFile;
use super::{Engine, Signals, TABLE_LOCK_COUNT};
use crate::format::{
    DATA_FILE_NAME, DISK_FORMAT_VERSION, FIRST_FILE_AREA_INDEX, FrameBuilder, FrameHeader, Layout,
    LogBoundary, LogEntry, LogExtents, ROWS_PER_PAGE, ROWS_PER_SEGMENT, SNAPSHOT_FILE_NAMES,
    SUPERBLOCK_OFFSETS, SlotIndex, SnapshotLocation, Superblock, TABLE_FILE_NAME, compute_crc,
};
use crate::state::StateLoader;
use crate::{LogSequence, OpenError, Recovery, RecoveryOutcome, StoreConfig, StoreFailed};

const MAX_CONCURRENT_TABLE_READS: usize = 16;
/// Reads of the table that each thread decodes in one step.
const CHUNKS_PER_THREAD: usize = 3;

pub(crate) async fn open_engine(
    disk: Rc<dyn Disk>,
    config: StoreConfig,
) -> Result<(Rc<Engine>, JoinSet<Result<(), StoreFailed>>, Recovery), OpenError> {
    let (files, mut superblock, found_data_bytes) = open_files(&*disk, &config).await?;
    // Only the index in memory depends on it, so a wrong value at the formatting can be corrected.
    superblock.group_count = config.group_count;
    let mut log = replay_log(&files, &superblock).await?;
    let end = log.get_end();
    let mut loader = StateLoader::new(&superblock, log.overlay, log.cleared_rows);
    load_table(&files, superblock.row_count, config.load_thread_count, &mut loader).await?;

    // This empty frame proves the replayed frames and skips the sequences of lost ones. Its open
    // count keeps a later recovery from accepting the frames that this one discarded.
    let sequence = end.sequence.max(log.proven_sequence).max(loader.table_sequence);
    let mut header = FrameHeader {
        position: end.position,
        last_sequence: sequence,
        proven_sequence: sequence,
        open_count: log.open_count + 1,
        row_digest: None,
    };
    let frame = FrameBuilder::default();
    log.boundaries.push_back(header.get_end(frame.count_stored_bytes()));

    // Rows of different times each have a valid checksum, as in a table that was copied out of order.
    let has_other_rows = guard!("R19.row-digest")
        && end.row_digest.is_some_and(|digest| digest != loader.compute_row_digest());
    let is_log_incomplete = superblock.is_damaged
        || has_other_rows
        || log.is_damaged
        || sequence > end.sequence
        || loader.is_table_stale();
    let mut loaded = loader.build_state(config.clone(), log.boundaries, is_log_incomplete);
    header.row_digest = loaded.state.log.get_head().row_digest;
    let snapshot_location = loaded.state.get_snapshot_location();
    let journal_snapshot =
        read_snapshot(&*disk, &files, snapshot_location, StoreFile::read_metadata).await?;
    let mut snapshot_file_bytes = superblock.snapshot_file_bytes;
    if let Some(location) = snapshot_location
        && location.area_index >= FIRST_FILE_AREA_INDEX
    {
        let [first, second] = SNAPSHOT_FILE_NAMES.map(|name| disk.open_file(name)?.get_length());
        let length_bytes = first?.min(second?).max(location.length_bytes.into());
        snapshot_file_bytes =
            snapshot_file_bytes.max(length_bytes.next_multiple_of(PAGE_BYTES as u64));
    }
    for name in SNAPSHOT_FILE_NAMES.into_iter().filter(|_| snapshot_file_bytes > 0) {
        restore_length(&StoreFile::open(&*disk, name)?, snapshot_file_bytes, false).await?;
    }
    loaded.state.set_snapshot_file_bytes(snapshot_file_bytes);
    let is_snapshot_lost = snapshot_location.is_some() && journal_snapshot.is_none();
    if loaded.is_damaged || is_snapshot_lost {
        tracing::warn!(
            is_log_incomplete,
            has_other_rows,
            is_snapshot_lost,
            "the store's metadata is damaged"
        );
        // The flag is durable before the frame and the corrections erase the evidence.
        superblock.is_damaged = true;
        superblock.version_1_end = superblock.version_1_end.min(end.position);
        files.write_superblock(&mut superblock).await?;
    }
    // A frame that is torn at an invalid sector would otherwise count as damaged.
    let damaged_pages = log
        .damaged_pages
        .iter()
        .filter(|_| guard!("R17.rewrite-damaged-free-space"))
        .map(|&start| start..start + PAGE_BYTES as u64);
    files.format_log_extents(&Vec::from_iter(damaged_pages)).await?;
    let mut extents = Vec::new();
    for (_, slot_index, block) in
        log.unproven_blocks.iter().filter(|_| guard!("R17.write-copied-blocks"))
    {
        files.collect_extents(*slot_index, block, &mut extents);
    }
    files.data.write_durably(extents, 0).await?;
    files.data.write_durably(loaded.state.log.encode_frame(header, frame), 0).await?;

    let outcome = match (superblock.is_damaged, found_data_bytes.is_none()) {
        (true, _) => RecoveryOutcome::Damaged,
        (false, true) => RecoveryOutcome::Empty,
        (false, false) => RecoveryOutcome::Intact,
    };
    let engine = Rc::new(Engine {
        config,
        disk,
        files,
        first_unwritten_slot: Cell::new(SlotIndex(loaded.state.slots.allocator.find_used_end())),
        last_growth: Cell::new(None),
        state: RefCell::new(loaded.state),
        recovered_keys: BTreeSet::from_iter(log.recovered_keys).into_iter().collect(),
        superblock: Mutex::new(superblock),
        resize_lock: Mutex::default(),
        compaction_lock: Mutex::default(),
        table_locks: (0..TABLE_LOCK_COUNT).map(|_| Mutex::default()).collect(),
        next_log_verification_time: Mutex::default(),
        table_cursor: Cell::new(0),
        signals: Signals::default(),
    });
    engine.write_row_map(u64::MAX).await.map_err(io::Error::other)?;
    engine.files.table.sync().await?;
    let tasks = engine.spawn_tasks();
    // Journal records are meaningless without the snapshot that they follow.
    let journal_reset = is_snapshot_lost
        .then_some(LogEntry::ReplaceJournal { first_record_index: sequence.get(), location: None });
    for entry in loaded.corrections.chain(journal_reset) {
        engine.wait_for_log_space(1, 0).await.map_err(io::Error::other)?;
        engine.update_state(|state| state.log.append(entry));
    }
    let blocks = log.version_1_blocks.into_iter().map(|(_, key, slot_index)| (key, slot_index));
    engine.verify_version_1_blocks(blocks).await.map_err(io::Error::other)?;
    if let Some(length_bytes) = found_data_bytes {
        engine.flag_copies_beyond(length_bytes).await.map_err(io::Error::other)?;
    }
    engine.flush().await.map_err(io::Error::other)?;
    while engine.state().slots.allocator.capacity() == 0
        && engine.grow_file().await.map_err(io::Error::other)?
    {}
    for file in [&engine.files.data, &engine.files.table] {
        file.retrier.is_enabled.set(true);
    }
    let journal_records = engine.state().list_journal_records();
    Ok((engine, tasks, Recovery { outcome, sequence, journal_snapshot, journal_records }))
}

/// Returns whether `disk` has a store that its next opening converts. Changes none of its content.
pub async fn has_earlier_format(disk: &dyn Disk) -> Result<bool, OpenError> {
    let copies = read_superblocks(&StoreFile::open(disk, DATA_FILE_NAME)?).await?.1;
    Ok(select_superblock(&copies).is_some_and(|stored| stored.format_version < DISK_FORMAT_VERSION))
}

/// Returns the page and the decoded content of each copy.
async fn read_superblocks(
    data: &StoreFile,
) -> Result<(Vec<AlignedBuffer>, [Option<Superblock>; 2]), OpenError> {
    let pages =
        try_join_all(SUPERBLOCK_OFFSETS.map(|offset| data.read_metadata(offset, PAGE_BYTES)))
            .await?;
    let copies = [Superblock::decode(&pages[0])?, Superblock::decode(&pages[1])?];
    Ok((pages, copies))
}

fn select_superblock(copies: &[Option<Superblock>]) -> Option<Superblock> {
    copies.iter().flatten().max_by_key(|superblock| superblock.update_count).cloned()
}

/// Opens the files, and formats them if they hold no valid superblock. Otherwise also returns the
/// length that the data file had.
pub(super) async fn open_files(
    disk: &dyn Disk,
    config: &StoreConfig,
) -> Result<(Files, Superblock, Option<u64>), OpenError> {
    let data = StoreFile::open(disk, DATA_FILE_NAME)?;
    let table = StoreFile::open(disk, TABLE_FILE_NAME)?;
    // A killed process leaves writes that are readable but not durable.
    try_join(data.sync(), table.sync()).await?;
    let (pages, copies) = read_superblocks(&data).await?;
    let Some(mut superblock) = select_superblock(&copies) else {
        // The device may return with its data intact, which formatting would destroy.
        if !data.unreadable_pages.borrow().is_empty() {
            return Err(OpenError::UnreadableSuperblock);
        }
        let is_damaged = pages.iter().any(|page| page[..] != ZERO_PAGE);
        let mut superblock = create_superblock(config, is_damaged)?;
        let files = Files { data, table, layout: superblock.layout, salt: superblock.salt };
        format_files(&files, &mut superblock).await?;
        return Ok((files, superblock, None));
    };
    if superblock.cluster_id != config.cluster_id {
        return Err(OpenError::WrongCluster {
            stored_cluster_id: superblock.cluster_id,
            cluster_id: config.cluster_id,
        });
    }
    let files = Files { data, table, layout: superblock.layout, salt: superblock.salt };
    // The only current copy is not overwritten.
    for (copy, offset_bytes) in copies.iter().zip(SUPERBLOCK_OFFSETS) {
        if copy.as_ref() != Some(&superblock) {
            files.data.write_durably(vec![(offset_bytes, superblock.encode().into())], 0).await?;
        }
    }
    let Superblock { slot_count, row_count, is_sparse, .. } = superblock;
    let found_data_bytes = files.data.get_length()?;
    restore_length(&files.data, files.layout.compute_data_bytes(slot_count), is_sparse).await?;
    restore_length(&files.table, Layout::compute_table_bytes(row_count), is_sparse).await?;
    if superblock.format_version < DISK_FORMAT_VERSION {
        migrate_superblock(&files, &mut superblock).await?;
        files.write_superblock(&mut superblock).await?;
    }
    if files.complete_log_area(&mut superblock).await? {
        files.write_superblock(&mut superblock).await?;
    }
    Ok((files, superblock, Some(found_data_bytes)))
}

fn create_superblock(config: &StoreConfig, is_damaged: bool) -> Result<Superblock, OpenError> {
    // New blocks leave three shares free, so fewer slots could store nothing.
    let minimum_slots = 3 * config.reserve_share_slots + 1;
    let minimum_bytes = config.compute_quota_bytes(minimum_slots);
    if config.quota_bytes < minimum_bytes {
        return Err(OpenError::QuotaTooSmall { quota_bytes: config.quota_bytes, minimum_bytes });
    }
    Ok(Superblock {
        format_version: DISK_FORMAT_VERSION,
        update_count: 0,
        cluster_id: config.cluster_id,
        group_count: config.group_count,
        salt: xxh3_64(&config.seed.to_le_bytes()),
        layout: Layout::from_config(config),
        slot_count: 0,
        row_count: Layout::compute_row_count(minimum_slots),
        log_tail: LogBoundary::default(),
        durable_sequence: LogSequence::default(),
        is_damaged,
        log_extents: LogExtents::default(),
        version_1_end: 0,
        checkpoint_position: 0,
        snapshot_file_bytes: 0,
        is_sparse: false,
    })
}

/// The superblock is written last, so a crash leaves a disk that is formatted again.
async fn format_files(files: &Files, superblock: &mut Superblock) -> io::Result<()> {
    try_join(files.data.set_length(0), files.table.set_length(0)).await?;
    files.data.allocate(0, files.layout.compute_data_bytes(0)).await?;
    files.complete_log_area(superblock).await?;
    files.append_free_rows(0..superblock.row_count).await?;
    try_join(files.data.sync(), files.table.sync()).await?;
    files.write_superblock(superblock).await
}

/// Reads the row map, and then the parts of the table that have rows in use.
async fn load_table(
    files: &Files,
    row_count: u32,
    thread_count: usize,
    loader: &mut StateLoader,
) -> io::Result<()> {
    let mut map_pages = stream::iter(0..row_count.div_ceil(ROWS_PER_SEGMENT))
        .map(|index| files.table.read_metadata(Layout::get_map_page_offset(index), PAGE_BYTES))
        .buffered(MAX_CONCURRENT_TABLE_READS)
        .enumerate();
    while let Some((segment_index, page)) = map_pages.next().await {
        loader.load_map_page(segment_index as u32, &page?);
    }
    let batch_length = thread_count * CHUNKS_PER_THREAD;
    let read_count = MAX_CONCURRENT_TABLE_READS.max(2 * batch_length);
    let _pool = BufferPoolExtension::new(batch_length * MAX_TRANSFER_BYTES);
    let mut batches = stream::iter(loader.list_row_ranges())
        .map(|rows| {
            let offset_bytes = Layout::get_table_page_offset(rows.start / ROWS_PER_PAGE);
            let read = files
                .table
                .read_metadata(offset_bytes, rows.len() / ROWS_PER_PAGE as usize * PAGE_BYTES);
            async { read.await.map(|pages| (rows, pages)) }
        })
        .buffered(read_count)
        .try_chunks(batch_length);
    while let Some(batch) = batches.next().await {
        // The disk backend submits the latest reads now, so that they overlap the decoding.
        yield_now().await;
        loader.load_rows(&batch.map_err(|error| error.1)?, thread_count);
    }
    Ok(())
}

/// Returns `None` if there is no snapshot or it is damaged.
pub(super) async fn read_snapshot(
    disk: &dyn Disk,
    files: &Files,
    location: Option<SnapshotLocation>,
    read_file: impl AsyncFn(&StoreFile, u64, usize) -> io::Result<AlignedBuffer>,
) -> io::Result<Option<Bytes>> {
    let Some(SnapshotLocation { area_index, length_bytes, crc }) = location else {
        return Ok(None);
    };
    let padded_bytes = (length_bytes as usize).max(1).next_multiple_of(PAGE_BYTES);
    let area = match open_snapshot_file(disk, area_index)? {
        Some(file) => read_file(&file, 0, padded_bytes).await?,
        None => {
            let offset_bytes = files.layout.get_snapshot_offset(area_index);
            read_file(&files.data, offset_bytes, padded_bytes).await?
        }
    };
    let snapshot = area.into_bytes().slice(..length_bytes as usize);
    Ok((compute_crc(&snapshot) == crc).then_some(snapshot))
}
