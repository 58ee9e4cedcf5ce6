//! Random operations on volumes, snapshots and clones between losses of two disks (R21).
//!
//! A read returns the acknowledged content or fails. Only an acceptance can change that content, and
//! only in a block whose read has failed.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use qblock_client::admin::{AdminError, RebuildOptions};
use qblock_client::{Client, Volume, VolumeError};
use qblock_protocol::message::control::{AdminCommand, ControlError, VolumeCommand};
use qblock_quorum::QuorumError;
use qblock_sim::{Cluster, ClusterOptions};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::group_rebuild::{accept_losses, rebuild_groups, replace_disks};
use crate::support::{BLOCK, PAGE, create_config, create_options};

const BLOCK_COUNT: usize = 4;
const SEED_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, Default)]
struct Block {
    /// The byte that fills the first page, and the one that fills the others.
    content: [u8; 2],
    may_be_doubtful: bool,
}

struct Model {
    cluster: Rc<Cluster>,
    client: Client,
    random: SmallRng,
    /// Keyed by `NAME` or `NAME@SNAPSHOT`.
    exports: BTreeMap<String, [Block; BLOCK_COUNT]>,
    name_count: usize,
    failed_read_count: usize,
}

fn is_loss(error: &VolumeError) -> bool {
    matches!(error, VolumeError::Quorum(QuorumError::BlockLost { .. }))
}

/// Returns `None` if the block is doubtful, which block status must then report as data.
async fn read_block(volume: &Volume, index: usize) -> Option<[u8; 2]> {
    let offset = index as u64 * BLOCK;
    match volume.read_bytes(offset, 2 * PAGE as usize).await {
        Ok(data) => Some([data[0], data[PAGE as usize]]),
        Err(error) => {
            assert!(is_loss(&error), "{volume:?} index={index} error={error:?}");
            assert!(!volume.list_extents(offset, BLOCK).await.unwrap()[0].is_hole);
            None
        }
    }
}

impl Model {
    fn pick_name(&mut self, is_snapshot: bool) -> Option<String> {
        let names = self.exports.keys().filter(|name| name.contains('@') == is_snapshot);
        Vec::from_iter(names).choose(&mut self.random).map(|&name| name.clone())
    }

    async fn write_block(&mut self, name: &str) {
        let (index, is_whole) = (self.random.random_range(0..BLOCK_COUNT), self.random.random());
        let value =
            if self.random.random_bool(0.4) { 0 } else { self.random.random_range(1..=255) };
        let data = Bytes::from(vec![value; if is_whole { BLOCK } else { PAGE } as usize]);
        let volume = self.client.open_volume(name).await.unwrap();
        let result = volume.write(index as u64 * BLOCK, data).await;
        volume.close().await;
        let block = &mut self.exports.get_mut(name).unwrap()[index];
        match result {
            Ok(()) if is_whole => *block = Block { content: [value; 2], may_be_doubtful: false },
            Ok(()) => *block = Block { content: [value, block.content[1]], may_be_doubtful: false },
            Err(error) => assert!(is_loss(&error) && !is_whole && block.may_be_doubtful, "{error}"),
        }
    }

    async fn run_operation(&mut self) {
        self.name_count += 1;
        let new_name = format!("n{}", self.name_count);
        match self.pick_name(true).filter(|_| self.random.random_bool(0.3)) {
            Some(export) => self.use_snapshot(&export, new_name).await,
            None => self.use_volume(new_name).await,
        }
    }

    async fn use_volume(&mut self, new_name: String) {
        let name = self.pick_name(false).unwrap();
        match self.random.random_range(0..10) {
            0 | 1 => {
                let command = VolumeCommand::CreateSnapshot { snapshot_name: new_name.clone() };
                self.cluster.administer_volume(&name, command).await.unwrap();
                self.exports.insert(format!("{name}@{new_name}"), self.exports[&name]);
            }
            2 => match self.cluster.flatten_volume(&new_name, &name).await {
                Err(AdminError::Volume(error)) => assert!(is_loss(&error), "error={error:?}"),
                result => assert!(result.is_ok(), "result={result:?}"),
            },
            // The nodes purge meanwhile.
            3 => sleep(Duration::from_secs(2)).await,
            _ => self.write_block(&name).await,
        }
    }

    async fn use_snapshot(&mut self, export: &str, new_name: String) {
        let (name, snapshot_name) = export.split_once('@').unwrap();
        let (snapshot_name, blocks) = (snapshot_name.to_owned(), self.exports[export]);
        match self.random.random_range(0..4) {
            0 => {
                let command = VolumeCommand::Revert { snapshot_name, is_forced: false };
                self.cluster.administer_volume(name, command).await.unwrap();
                self.exports.insert(name.into(), blocks);
            }
            1 => {
                let command = VolumeCommand::DeleteSnapshot { snapshot_name };
                let result = self.cluster.administer_volume(name, command).await;
                if !matches!(result, Err(AdminError::Refused(ControlError::HasClones { .. }))) {
                    result.unwrap();
                    self.exports.remove(export);
                }
            }
            _ => {
                let clone_name = new_name.clone();
                let command =
                    VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
                self.cluster.administer_volume(name, command).await.unwrap();
                self.exports.insert(new_name, blocks);
            }
        }
    }

    async fn run_operations(&mut self) {
        for _ in 0..self.random.random_range(1..16) {
            self.run_operation().await;
        }
    }

    /// With `is_accepted`, a block that may have been doubtful takes the content that it now has.
    async fn verify_exports(&mut self, is_accepted: bool) {
        for (name, blocks) in &mut self.exports {
            let volume = self.client.open_volume(name).await.unwrap();
            for (index, block) in blocks.iter_mut().enumerate() {
                let Some(content) = read_block(&volume, index).await else {
                    assert!(block.may_be_doubtful, "name={name} index={index}");
                    self.failed_read_count += 1;
                    continue;
                };
                if !(is_accepted && block.may_be_doubtful) {
                    assert_eq!(content, block.content, "name={name} index={index}");
                }
                *block = Block { content, may_be_doubtful: false };
            }
            volume.close().await;
        }
    }

    /// One node misses the last operations. One loses its disk, and one returns to an image or an
    /// empty disk.
    async fn lose_disks(&mut self) {
        let (cluster, mut names) = (Rc::clone(&self.cluster), ["node-0", "node-1", "node-2"]);
        names.shuffle(&mut self.random);
        let [survivor_name, erased_name, restored_name] = names;
        self.run_operations().await;
        cluster.wait_until_healed().await;
        let image =
            self.random.random_bool(0.5).then(|| cluster.get_disk(restored_name).take_snapshot());
        self.run_operations().await;
        cluster.wait_until_healed().await;
        cluster.kill_process(survivor_name);
        self.run_operations().await;
        // No image has the position of this write.
        let volume = self.client.open_volume("disk").await.unwrap();
        volume.write(BLOCK_COUNT as u64 * BLOCK, vec![1; BLOCK as usize].into()).await.unwrap();
        volume.close().await;
        let replace_disk = |name: &str| match &image {
            Some(image) if name == restored_name => cluster.roll_back_disk(name, image),
            _ => cluster.wipe_disk(name),
        };
        replace_disks(&cluster, &[erased_name, restored_name], replace_disk).await;
        cluster.start_process(survivor_name);
        let options = RebuildOptions { is_survivor_only: self.random.random(), is_forced: true };
        rebuild_groups(&cluster, options).await.unwrap();
        self.exports.values_mut().flatten().for_each(|block| block.may_be_doubtful = true);
    }
}

#[test]
fn returns_acknowledged_content_or_fails_after_random_operations_and_losses() {
    let mut failed_read_count = 0;
    for seed in 0..SEED_COUNT {
        eprintln!("seed={seed}");
        let options = ClusterOptions {
            seed,
            group_count: 2,
            configure_node: |config, _| {
                config.membership.purge_interval = Duration::from_millis(500);
            },
            ..create_options(&[400; 3])
        };
        Cluster::run(options, async |cluster| {
            let (name, size_bytes) = ("disk".into(), 16 * BLOCK);
            let command = AdminCommand::CreateVolume {
                name,
                size_bytes,
                is_multi_attach: false,
                is_incomplete: false,
            };
            cluster.administer(command).await.unwrap();
            let mut model = Model {
                client: cluster.connect_client("rack-0", create_config("first")),
                cluster,
                random: SmallRng::seed_from_u64(seed),
                exports: [("disk".into(), Default::default())].into(),
                name_count: 0,
                failed_read_count: 0,
            };
            for _ in 0..2 {
                model.lose_disks().await;
                for _ in 0..3 {
                    model.run_operations().await;
                    model.verify_exports(false).await;
                    let name = model.pick_name(false).unwrap();
                    accept_losses(&model.cluster, &name).await.unwrap();
                    model.verify_exports(true).await;
                }
            }
            failed_read_count += model.failed_read_count;
        });
    }
    assert!(failed_read_count > 0);
}
