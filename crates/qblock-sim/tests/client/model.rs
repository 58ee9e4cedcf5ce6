//! Random concurrent requests at unaligned ranges, compared with a byte array.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use qblock_client::{Client, ClientConfig, Volume, WritePath};
use qblock_sim::Cluster;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};

use crate::support::{
    BLOCK, STRIPE, assert_content, create_clone, create_config, create_options, create_snapshot,
    open_as, run_scenario,
};

/// The modelled range has three blocks on each side of a stripe boundary.
const MODEL_OFFSET: u64 = STRIPE - 3 * BLOCK;
const MODEL_BYTES: usize = 6 * BLOCK as usize;

fn draw_range(rng: &mut SmallRng, limit: usize) -> Range<usize> {
    let alignment = *[1, 512, 4096, 4096, 65536].choose(rng).unwrap();
    let max_length = *[600, 20_000, 200_000].choose(rng).unwrap();
    let start = rng.random_range(0..limit) / alignment * alignment;
    start..limit.min(start + rng.random_range(1..max_length as usize).next_multiple_of(alignment))
}

/// Runs overlapping writes and discards at once. They apply in the order of submission.
async fn run_random_writes(rng: &mut SmallRng, volume: &Volume, model: &mut [u8]) {
    let requests = (0..rng.random_range(1..8)).map(|_| {
        let range = draw_range(rng, MODEL_BYTES);
        let (offset, target) = (MODEL_OFFSET + range.start as u64, &mut model[range]);
        target.fill(0);
        let is_discard = rng.random_bool(0.25);
        if !is_discard {
            rng.fill_bytes(target);
            if rng.random_bool(0.3) {
                let zero_range = draw_range(rng, target.len());
                target[zero_range].fill(0);
            }
        }
        let data = Bytes::copy_from_slice(target);
        async move {
            if is_discard {
                volume.discard(offset, data.len() as u64).await
            } else {
                volume.write(offset, data).await
            }
        }
    });
    try_join_all(Vec::from_iter(requests)).await.unwrap();
}

async fn assert_holes_are_zeros(volume: &Volume, model: &[u8], range: Range<usize>) {
    let extents = volume.list_extents(MODEL_OFFSET + range.start as u64, range.len() as u64).await;
    let mut remainder = &model[range];
    for extent in extents.unwrap() {
        let content = remainder.split_off(..extent.length_bytes as usize).unwrap();
        assert!(!extent.is_hole || content.iter().all(|&byte| byte == 0), "extent={extent:?}");
    }
    assert!(remainder.is_empty());
}

async fn run_model(rng: &mut SmallRng, cluster: &Rc<Cluster>, client: &Client, mut volume: Volume) {
    let (mut name, mut model) = ("disk".to_owned(), vec![0; MODEL_BYTES]);
    let mut exports = Vec::new();
    let mut stopped_node = None::<String>;
    for step in 0..60 {
        run_random_writes(rng, &volume, &mut model).await;
        for _ in 0..rng.random_range(0..10) {
            let range = draw_range(rng, MODEL_BYTES);
            assert_content(&volume, MODEL_OFFSET + range.start as u64, &model[range]).await;
        }
        let step_name = format!("step{step}");
        match rng.random_range(0..24) {
            0 | 1 => {
                create_snapshot(cluster, &name, &step_name).await;
                exports.push((format!("{name}@{step_name}"), model.clone()));
            }
            2 => {
                create_clone(cluster, &name, &step_name).await;
                exports.push((std::mem::replace(&mut name, step_name), model.clone()));
                volume = client.open_volume(&name).await.unwrap();
            }
            3 => {
                volume.close().await;
                volume = client.open_volume(&name).await.unwrap();
            }
            4 => {
                let start = draw_range(rng, MODEL_BYTES).start;
                volume.discard(MODEL_OFFSET + start as u64, 1 << 30).await.unwrap();
                model[start..].fill(0);
            }
            5..=7 => match stopped_node.take() {
                Some(node_name) => cluster.start_process(&node_name),
                None => cluster.kill_process(stopped_node.insert(format!("node-{}", step % 5))),
            },
            _ => assert_holes_are_zeros(&volume, &model, draw_range(rng, MODEL_BYTES)).await,
        }
    }
    exports.push((name, model));
    for (export, content) in exports {
        assert_content(&client.open_volume(&export).await.unwrap(), MODEL_OFFSET, &content).await;
        assert_content(&open_as(cluster, "second", &export).await, MODEL_OFFSET, &content).await;
    }
    stopped_node.inspect(|node_name| cluster.start_process(node_name));
    cluster.wait_until_healed().await;
}

#[test]
fn matches_byte_array_after_random_requests_snapshots_clones_and_node_restarts() {
    for seed in 0..12 {
        println!("seed={seed}");
        let rng = &mut SmallRng::seed_from_u64(seed);
        let config = ClientConfig {
            write_path: if seed % 3 == 0 { WritePath::Staged } else { WritePath::OneRoundTrip },
            max_patch_pages: *[0, 2, 15, 15].choose(rng).unwrap(),
            version_cache_stripes: *[1, 100].choose(rng).unwrap(),
            block_cache_bytes: *[0, 1 << 17, 1 << 30].choose(rng).unwrap(),
            hot_read_count: 2,
            ..create_config("first")
        };
        let mut options = create_options(&[400; 5]);
        options.seed = seed;
        run_scenario(options, config, async |cluster, client, volume| {
            run_model(rng, cluster, client, volume).await;
        });
    }
}
