//! Random operations with power failures, kills, failed syncs, full filesystems and quota changes.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_store::{
    DropEvidence, LogSequence, Recovery, RecoveryOutcome, SpaceUsage, Store, WriteError,
};
use rand::Rng;

use crate::model::Model;
use crate::support::{
    create_key, create_store, list_all_entries, run_seeded_test, run_test, wait_until, write_block,
};
use crate::workload::Workload;

/// The models that a crash may restore, each with the sequence that makes it durable.
type History = VecDeque<(LogSequence, Model)>;

#[test]
fn recovers_every_durable_step_after_random_faults() {
    run_seeded_test(60, async |seed| {
        let mut workload = Workload::new(seed);
        let disk = workload.disk.clone();
        disk.set_latency(Duration::ZERO..=Duration::from_millis(seed % 4 * 3));
        let (mut store, recovery) = open_through_crashes(&disk, &mut workload).await;
        assert_ne!(recovery.outcome, RecoveryOutcome::Damaged);
        for _ in 0..8 {
            let history = run_until_fault(&store, &disk, &mut workload).await;
            let durable_sequence = store.get_durable_sequence();
            workload.reads.abort_all();
            drop(store);
            if workload.rng.random_bool(0.8) {
                disk.crash()
            } else {
                disk.close_files()
            }
            while let Some(result) = workload.reads.join_next().await {
                assert!(!result.is_err_and(|error| error.is_panic()), "a read failed");
            }

            let recovery;
            (store, recovery) = open_through_crashes(&disk, &mut workload).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
            assert!(recovery.sequence >= durable_sequence);
            workload.model = find_recovered_model(&store, &recovery, history);
            verify_payloads(&store, &workload).await;
        }
        verify_that_deletion_frees_everything(&store).await;
    });
}

#[test]
fn refuses_all_writes_after_failed_sync() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        write_block(&store, create_key(0), 1).await.unwrap();
        disk.fail_next_sync();

        let result = write_block(&store, create_key(0), 2).await;

        assert!(matches!(result, Err(WriteError::Failed(_))), "result={result:?}");
        assert_eq!(
            store.wait_for_failure().await.operation,
            store.get_failure().unwrap().operation
        );
        assert!(write_block(&store, create_key(1), 3).await.is_err());
        assert!(store.append_journal("record".into()).is_err());
    });
}

async fn open_through_crashes(disk: &MemoryDisk, workload: &mut Workload) -> (Store, Recovery) {
    while workload.rng.random_bool(0.3) {
        disk.crash_after_operations(workload.rng.random_range(0..14));
        drop(Store::open(Rc::new(disk.clone()), workload.config.clone()).await);
        disk.crash();
    }
    Store::open(Rc::new(disk.clone()), workload.config.clone()).await.unwrap()
}

async fn run_until_fault(store: &Store, disk: &MemoryDisk, workload: &mut Workload) -> History {
    let mut history = History::from([(store.get_latest_sequence(), workload.model.clone())]);
    let max_step_count = if workload.rng.random_bool(0.3) { 10 } else { 400 };
    disk.crash_after_operations(workload.rng.random_range(0..2 * max_step_count));
    for _ in 0..max_step_count {
        let rng = &mut workload.rng;
        match rng.random_range(0..500) {
            0 => disk.fail_next_sync(),
            1..4 => disk.set_capacity(disk.get_allocated_bytes() + rng.random_range(0..1 << 20)),
            4..8 => disk.set_capacity(1 << 40),
            8..12 => store.set_quota(workload.config.compute_quota_bytes(rng.random_range(0..90))),
            _ => {}
        }
        if workload.run_step(store).await.is_err() {
            break;
        }
        history.push_back((store.get_latest_sequence(), workload.model.clone()));
    }
    let sequences = history.iter().map(|&(sequence, _)| sequence);
    let durable = sequences.filter(|&sequence| sequence <= store.get_durable_sequence()).max();
    history.retain(|&(sequence, _)| Some(sequence) >= durable);
    history
}

fn find_recovered_model(store: &Store, recovery: &Recovery, history: History) -> Model {
    let entries = list_all_entries(store);
    let is_recovered = |model: &Model| {
        model.list_entries() == entries
            && model.journal_snapshot == recovery.journal_snapshot
            && model.journal_records == recovery.journal_records
            && model.entries.iter().all(|(&key, entry)| {
                store.get_committed_record(key).map(|pair| pair.1)
                    == model.get_committed_record(key)
                    && (entry.iter_stored_versions())
                        .all(|old| old.has_payload == store.has_payload(key, old.record.version))
            })
    };
    let model = history.into_iter().map(|(_, model)| model).find(is_recovered);
    model.unwrap_or_else(|| panic!("no step since the last durable one gives entries={entries:#?}"))
}

async fn verify_payloads(store: &Store, workload: &Workload) {
    for (&key, entry) in &workload.model.entries {
        let stored = entry.iter_stored_versions().filter(|stored| stored.has_payload);
        let cached = store.select_cached_copy(key).map(|candidate| candidate.version);
        for version in stored.map(|stored| stored.record.version).chain(cached) {
            let block = store.read_block_uncached(key, version).await.unwrap();
            assert_eq!(block, workload.create_block(key, version), "{key} version={version}");
        }
    }
}

async fn verify_that_deletion_frees_everything(store: &Store) {
    for volume_id in store.list_volume_ids() {
        loop {
            store.wait_for_log_space(1, 0).await.unwrap();
            let Some(candidate) = store.select_volume_copies(volume_id, 1).pop() else { break };
            store.drop_copy(candidate, DropEvidence::DeletedVolume(volume_id)).unwrap();
        }
    }
    wait_until(|| store.get_usage().unreferenced_slots == 0).await;
    let usage @ SpaceUsage { reserved_slots, row_count, .. } = store.get_usage();
    assert_eq!((usage.count_copies(), reserved_slots, row_count), (0, 0, 0));
    assert_eq!(store.get_required_counts(), Default::default());
    assert_eq!(store.list_layer_counts(), []);
}
