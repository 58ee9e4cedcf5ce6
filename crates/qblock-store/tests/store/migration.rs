//! Opening a full store of format 1 that was killed with patches in its log.

use std::fs;
use std::process::Command;
use std::rc::Rc;

use qblock_disk::{AlignedBuffer, Disk, DiskSnapshot, Durability, MemoryDisk};
use qblock_protocol::{BLOCK_BYTES, ClusterId, Content, PageMask, Record, RecordKind, Version};
use qblock_store::{
    DATA_FILE_NAME, OpenError, RecoveryOutcome, Reservation, SpaceClass, Store, StoreConfig,
    TABLE_FILE_NAME, WriteError,
};

use crate::support::{list_all_entries, open_store, run_test};

const ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../qblock/tests/fixtures/full-cluster-v1.tar.gz");
/// The log's range in the data file of that archive's nodes.
const LOG_OFFSET_BYTES: u64 = (64 << 10) + (2 << 20);
const LOG_BYTES: usize = 1 << 20;

struct Fixture {
    snapshot: DiskSnapshot,
    config: StoreConfig,
    expected_image: Vec<u8>,
}

impl Fixture {
    async fn load() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut tar = Command::new("tar");
        tar.current_dir(&directory).args(["--extract", "--touch", "--file", ARCHIVE_PATH]);
        assert!(tar.status().unwrap().success());
        let read_file = |path: &str| fs::read(directory.path().join(path)).unwrap();
        let disk = MemoryDisk::new(1);
        for name in [DATA_FILE_NAME, TABLE_FILE_NAME] {
            let data =
                AlignedBuffer::from_slice(&read_file(&format!("cluster/node-0/data/{name}")));
            disk.open_file(name).unwrap().write(0, data.into(), Durability::Durable).await.unwrap();
        }
        let snapshot = disk.take_snapshot();
        let create_config = |cluster_id| StoreConfig::new(cluster_id, 8, 16 << 20, 1);
        let error = Store::open(Rc::new(disk), create_config(ClusterId::ZERO)).await.err();
        let Some(OpenError::WrongCluster { stored_cluster_id, .. }) = error else {
            panic!("error={error:?}")
        };
        let expected_image = read_file("expected/full");
        Self { snapshot, config: create_config(stored_cluster_id), expected_image }
    }

    /// Returns the node's disk, on a filesystem without free space.
    fn create_disk(&self, seed: u64) -> MemoryDisk {
        let disk = MemoryDisk::from_snapshot(seed, self.snapshot.clone());
        disk.set_capacity(disk.get_allocated_bytes());
        disk
    }

    async fn assert_opens_with_expected_content(&self, disk: &MemoryDisk) -> Store {
        let (store, recovery) = open_store(disk, self.config.clone()).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert!(recovery.journal_snapshot.is_some() || !recovery.journal_records.is_empty());
        let mut image = Vec::new();
        for (key, state) in list_all_entries(&store) {
            let block = store.read_block_uncached(key, state.record.version).await.unwrap();
            image.extend_from_slice(block.data());
        }
        assert!(image.len() > 100 * BLOCK_BYTES, "image_bytes={}", image.len());
        image.resize(self.expected_image.len(), 0);
        assert!(image == self.expected_image, "the store's blocks differ from the expected image");
        store
    }
}

/// Patches blocks with their own content, until compaction has truncated the whole log.
async fn wrap_log(store: &Store) -> Result<(), WriteError> {
    for (key, state) in list_all_entries(store).into_iter().skip(8).take(LOG_BYTES / (32 << 10)) {
        let (base_version, changed) = (state.record.version, PageMask::from_range(0..10));
        let Ok(pages) = store.read_pages(key, base_version, changed).await else { return Ok(()) };
        let version = Version { sequence: base_version.sequence + 1000, ..base_version };
        let record = Record { version, kind: RecordKind::Payload };
        store.wait_for_log_space(2, pages.data().len()).await?;
        let (ballot, patch) =
            (version.to_ballot(), Content::Patch { base_version, changed, pages });
        let sequence = store.accept(key, ballot, record, &patch, &mut Reservation::default())?;
        store.commit(key, ballot)?;
        store.wait_until_durable(sequence).await?;
    }
    Ok(())
}

#[test]
fn opens_full_store_of_format_1_after_power_loss_at_any_step() {
    run_test(async {
        let fixture = Fixture::load().await;
        for operation_count in 0.. {
            let disk = fixture.create_disk(operation_count);
            disk.crash_after_operations(operation_count);
            if let Ok((store, _)) = Store::open(Rc::new(disk.clone()), fixture.config.clone()).await
            {
                wrap_log(&store).await.ok();
            }
            let is_complete = !disk.is_powered_off();
            disk.crash();

            let store = fixture.assert_opens_with_expected_content(&disk).await;

            if is_complete {
                assert!(operation_count > 50, "operation_count={operation_count}");
                let result = store.reserve(SpaceClass::NewBlock, 1).await;
                assert!(matches!(result, Err(WriteError::OutOfSpace { .. })), "result={result:?}");
                break;
            }
        }
    });
}

#[test]
fn reports_damage_to_frames_of_format_1_after_migration() {
    run_test(async {
        let fixture = Fixture::load().await;
        let disk = fixture.create_disk(1);
        drop(fixture.assert_opens_with_expected_content(&disk).await);
        disk.crash();
        for offset_bytes in (LOG_OFFSET_BYTES..).step_by(LOG_BYTES / 4).take(4) {
            disk.flip_bit(DATA_FILE_NAME, offset_bytes + 20, 0);
        }

        let (store, first) = open_store(&disk, fixture.config.clone()).await;
        store.acknowledge_damage().await.unwrap();
        let entries = list_all_entries(&store);
        drop(store);
        disk.crash();
        let (store, second) = open_store(&disk, fixture.config.clone()).await;

        assert_eq!(
            [first.outcome, second.outcome],
            [RecoveryOutcome::Damaged, RecoveryOutcome::Intact]
        );
        assert_eq!(list_all_entries(&store), entries);
    });
}
