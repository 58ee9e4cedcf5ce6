//! Blocks that are written before their mutations.

use std::time::Duration;

use futures::FutureExt;
use qblock_protocol::{BLOCK_BYTES, Content, RecordKind};
use qblock_store::{RecoveryOutcome, SpaceClass};
use tokio::time::{Instant, sleep};

use crate::support::{
    create_block, create_key, create_record, create_store, read_block, restart_store, run_test,
};

const LATENCY: Duration = Duration::from_millis(10);

#[test]
fn stores_blocks_that_were_written_ahead_with_one_more_sync_and_no_second_write() {
    run_test(async {
        let ((store, disk), keys) = (create_store(32).await, [0, 1].map(create_key));
        let reservation = &mut store.reserve(SpaceClass::NewBlock, 2).await.unwrap();
        let blocks = keys.map(|key| create_block(key, 1));
        let written = store.write_blocks_ahead(&blocks.each_ref()).await;
        disk.set_latency(LATENCY..=LATENCY);
        let (record, start_time) = (create_record(1, RecordKind::Payload), Instant::now());

        for (key, block) in keys.into_iter().zip(blocks) {
            let (ballot, content) = (record.version.to_ballot(), Content::Block(block));
            store.accept(key, ballot, record, &content, reservation).unwrap();
        }
        drop(written);
        store.wait_until_durable(store.get_latest_sequence()).await.unwrap();

        assert_eq!(start_time.elapsed(), LATENCY);
        assert_eq!(store.get_counters().block_written_bytes, 2 * BLOCK_BYTES as u64);
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        for key in keys {
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
        }
    });
}

#[test]
fn frees_slots_of_abandoned_blocks_only_after_their_write_has_ended() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        let _reservation = store.reserve(SpaceClass::NewBlock, 2).await.unwrap();
        let blocks = [0, 1].map(|index| create_block(create_key(index), 1));
        disk.set_latency(LATENCY..=LATENCY);

        assert!(store.write_blocks_ahead(&blocks.each_ref()).now_or_never().is_none());

        sleep(LATENCY / 2).await;
        assert_eq!(store.get_usage().unreferenced_slots, 2);
        sleep(LATENCY).await;
        assert_eq!(store.get_usage().unreferenced_slots, 0);
        drop(store.write_blocks_ahead(&blocks.each_ref()).await);
        assert_eq!(store.get_usage().unreferenced_slots, 0);
    });
}

#[test]
fn recommends_copy_only_while_no_block_is_being_written() {
    run_test(async {
        let ((store, disk), block) = (create_store(32).await, create_block(create_key(0), 1));
        let _reservation = store.reserve(SpaceClass::NewBlock, 1).await.unwrap();
        disk.set_latency(LATENCY..=LATENCY);
        assert!(store.should_copy_block());

        assert!(store.write_blocks_ahead(&[&block]).now_or_never().is_none());

        assert!(!store.should_copy_block());
    });
}
