//! Setup that the tests share.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;
use std::{env, thread};

use crc_fast::{CrcAlgorithm, checksum};
use qblock_disk::MemoryDisk;
use qblock_protocol::{
    AttachEpoch, BlockIndex, BlockKey, BlockState, ClusterId, Content, LayerId, PAGE_BYTES,
    PAGES_PER_BLOCK, PageMask, Pages, Record, RecordKind, Version, VolumeId,
};
use qblock_store::{Recovery, Reservation, Scope, SpaceClass, Store, StoreConfig, WriteError};
use tokio::task::LocalSet;
use tokio::time::{sleep, timeout};

pub const GROUP_COUNT: u32 = 4;

/// The value that fills each page of a block. 0 stands for a zero page.
pub type PageTags = [u32; PAGES_PER_BLOCK];

/// Runs `test` on a paused clock. A deadlock ends as a timeout.
pub fn run_test(test: impl Future<Output = ()>) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let test = async { timeout(Duration::from_secs(3600), test).await };
    LocalSet::new().block_on(&runtime, test).expect("the test made no progress");
}

/// Runs `test` for `seed_count` seeds, or for the range in `QBLOCK_STORE_SEEDS`, such as `0..1000`.
pub fn run_seeded_test(seed_count: u64, test: impl AsyncFn(u64)) {
    let seeds = env::var("QBLOCK_STORE_SEEDS").map_or(0..seed_count, |range| {
        let (start, end) = range.split_once("..").expect("QBLOCK_STORE_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        assert!(
            catch_unwind(AssertUnwindSafe(|| run_test(test(seed)))).is_ok(),
            "reproduce with: QBLOCK_STORE_SEEDS={seed}..{} cargo test -p qblock-store {}",
            seed + 1,
            thread::current().name().unwrap_or_default(),
        );
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Lets a disk with the default latency write the copied blocks to their slots. No proof follows that soon.
pub async fn wait_for_slot_writes() {
    sleep(Duration::from_millis(10)).await;
}

pub fn create_config(slot_count: u32) -> StoreConfig {
    StoreConfig::with_slot_count(ClusterId::new(7), GROUP_COUNT, slot_count, 1)
}

pub async fn open_store(disk: &MemoryDisk, config: StoreConfig) -> (Store, Recovery) {
    Store::open(Rc::new(disk.clone()), config).await.unwrap()
}

pub async fn create_store(slot_count: u32) -> (Store, MemoryDisk) {
    let disk = MemoryDisk::new(1);
    (open_store(&disk, create_config(slot_count)).await.0, disk)
}

/// Cuts the power and opens the store again with the same quota.
pub async fn restart_store(store: Store, disk: &MemoryDisk) -> (Store, Recovery) {
    let quota_bytes = store.get_usage().quota_bytes;
    drop(store);
    disk.crash();
    open_store(disk, StoreConfig { quota_bytes, ..create_config(0) }).await
}

pub fn create_key(block_index: u32) -> BlockKey {
    BlockKey {
        volume_id: VolumeId::new(1),
        block_index: BlockIndex::new(block_index),
        layer_id: LayerId::ZERO,
    }
}

pub fn create_version(sequence: u32) -> Version {
    Version { attach_epoch: AttachEpoch::new(1), sequence: sequence.into() }
}

pub fn create_record(sequence: u32, kind: RecordKind) -> Record {
    Record { version: create_version(sequence), kind }
}

/// Each page ends in its own CRC-32C, like ext4's metadata, so all pages have the same CRC-32C.
pub fn create_pages(key: BlockKey, tags: &PageTags) -> Pages {
    let (mut mask, mut data) = (PageMask::EMPTY, Vec::new());
    for (page_index, tag) in tags.iter().enumerate().filter(|(_, tag)| **tag != 0) {
        mask = mask | PageMask::from_index(page_index);
        let body = tag.to_le_bytes().repeat(PAGE_BYTES / 4 - 1);
        data.extend(&body);
        data.extend((checksum(CrcAlgorithm::Crc32Iscsi, &body) as u32).to_le_bytes());
    }
    Pages::new(key, mask, data.into())
}

/// Returns the block that `write_block` stores for `sequence`.
pub fn create_block(key: BlockKey, sequence: u32) -> Pages {
    create_pages(key, &[sequence; PAGES_PER_BLOCK])
}

/// Returns a patch that fills the pages in `changed` with `tag`.
pub fn create_patch(key: BlockKey, base_sequence: u32, changed: PageMask, tag: u32) -> Content {
    let pages = create_block(key, tag).select_pages(changed);
    Content::Patch { base_version: create_version(base_sequence), changed, pages }
}

/// Accepts `content`, or a tombstone for `None`, and waits until it is durable.
pub async fn accept_content(
    store: &Store,
    key: BlockKey,
    sequence: u32,
    content: Option<Content>,
) -> Result<(), WriteError> {
    let mut reservation = match content {
        Some(Content::Block(_)) if store.has_slot(key) => {
            store.reserve(SpaceClass::Overwrite, 1).await?
        }
        Some(Content::Block(_)) => store.reserve(SpaceClass::NewBlock, 1).await?,
        _ => Reservation::default(),
    };
    let kind = if content.is_some() { RecordKind::Payload } else { RecordKind::Tombstone };
    let (record, content) = (create_record(sequence, kind), content.unwrap_or(Content::Omitted));
    store.wait_for_log_space(1, 4 * PAGE_BYTES).await?;
    let sequence =
        store.accept(key, record.version.to_ballot(), record, &content, &mut reservation)?;
    Ok(store.wait_until_durable(sequence).await?)
}

/// Like `accept_content`, followed by the commit mark.
pub async fn write_content(
    store: &Store,
    key: BlockKey,
    sequence: u32,
    content: Option<Content>,
) -> Result<(), WriteError> {
    accept_content(store, key, sequence, content).await?;
    store.wait_for_log_space(1, 0).await?;
    assert!(store.commit(key, create_version(sequence).to_ballot())?);
    Ok(())
}

pub async fn write_block(store: &Store, key: BlockKey, sequence: u32) -> Result<(), WriteError> {
    write_content(store, key, sequence, Some(Content::Block(create_block(key, sequence)))).await
}

/// Writes blocks from index 0 with sequence 1 until one is refused, and returns their number.
pub async fn fill_store(store: &Store) -> u32 {
    for block_index in 0.. {
        match write_block(store, create_key(block_index), 1).await {
            Err(WriteError::OutOfSpace { .. }) => return block_index,
            result => result.unwrap(),
        }
    }
    unreachable!("the quota is finite")
}

pub async fn cache_block(store: &Store, key: BlockKey, sequence: u32) -> bool {
    let mut reservation = store.reserve(SpaceClass::Cached, 1).await.unwrap();
    store.wait_for_log_space(1, 0).await.unwrap();
    let block = create_block(key, sequence);
    store.insert_cached_copy(key, create_version(sequence), &block, &mut reservation).unwrap()
}

pub async fn read_block(store: &Store, key: BlockKey, sequence: u32) -> Option<Pages> {
    store.read_pages(key, create_version(sequence), PageMask::ALL).await.ok()
}

pub fn list_all_entries(store: &Store) -> Vec<(BlockKey, BlockState)> {
    let list_group = |group_id| store.list_entries(&Scope::Group(group_id), None, usize::MAX);
    let mut entries: Vec<_> = store.list_group_ids().into_iter().flat_map(list_group).collect();
    entries.sort_by_key(|&(key, _)| key);
    entries
}
