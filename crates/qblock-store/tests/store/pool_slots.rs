//! The slots of each pool in each group.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::{BLOCKS_PER_STRIPE, BlockKey, GroupId, RecordKind, VolumeId};
use qblock_store::{Reservation, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::support::{
    GROUP_COUNT, create_key, create_record, create_store, list_all_entries, run_seeded_test,
    write_block,
};

/// Several batches of a recount.
const STRIPE_COUNT: u32 = 300;
const VOLUME_IDS: [VolumeId; 2] = [VolumeId::new(1), VolumeId::new(2)];

type Pools = BTreeMap<&'static str, Vec<VolumeId>>;

fn create_stripe_key(volume_id: VolumeId, stripe_index: u32) -> BlockKey {
    BlockKey { volume_id, ..create_key(stripe_index * BLOCKS_PER_STRIPE as u32) }
}

fn assert_counts_match_entries(store: &Store, pools: &Pools) {
    let mut expected = BTreeMap::<(String, GroupId), u32>::new();
    for (key, _) in list_all_entries(store).into_iter().filter(|&(key, _)| store.has_slot(key)) {
        for (&name, _) in pools.iter().filter(|(_, ids)| ids.contains(&key.volume_id)) {
            *expected.entry((name.into(), key.compute_group_id(GROUP_COUNT))).or_default() += 1;
        }
    }
    let mut actual = BTreeMap::new();
    store.visit_pool_slots(|name, group_id, count| {
        _ = actual.insert((name.into(), group_id), count)
    });
    assert_eq!(actual, expected);
}

#[test]
fn counts_slots_of_volumes_that_change_their_pools_during_random_discards() {
    run_seeded_test(4, async |seed| {
        let (store, _disk) = create_store(4 * STRIPE_COUNT).await;
        let rng = &mut SmallRng::seed_from_u64(seed);
        for (volume_id, index) in
            VOLUME_IDS.into_iter().flat_map(|id| (0..STRIPE_COUNT).map(move |it| (id, it)))
        {
            write_block(&store, create_stripe_key(volume_id, index), 1).await.unwrap();
        }

        for sequence in 2..40 {
            let mut pools = Pools::new();
            for volume_id in VOLUME_IDS {
                if let Some(name) = [None, Some("first"), Some("second")][rng.random_range(0..3)] {
                    pools.entry(name).or_default().push(volume_id);
                }
            }
            store.set_volume_pools(&pools);
            // Each yield lets the recount perform a batch.
            for _ in 0..rng.random_range(0..8) {
                yield_now().await;
                let key = create_stripe_key(
                    VOLUME_IDS[rng.random_range(0..2)],
                    rng.random_range(0..STRIPE_COUNT),
                );
                let record = create_record(sequence, RecordKind::Tombstone);
                let ballot = record.version.to_ballot();
                store
                    .install_committed(key, ballot, record, None, &mut Reservation::default())
                    .unwrap();
            }
            if sequence % 3 == 0 {
                sleep(Duration::from_secs(1)).await;
                write_block(&store, create_stripe_key(VOLUME_IDS[0], STRIPE_COUNT + sequence), 1)
                    .await
                    .unwrap();
                assert_counts_match_entries(&store, &pools);
            }
        }
    });
}
