//! Guests that keep running through losses of two disks, interrupted rebuilds and acceptances (R21).
//!
//! A read returns the acknowledged content or fails. After an acceptance, a block that was listed keeps
//! the content of its first read, whichever members answer.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use qblock_client::admin::RebuildOptions;
use qblock_client::{Client, Volume};
use qblock_protocol::message::control::{AdminCommand, Heartbeat, NodeCommand, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions, NetworkConditions, RuleAction};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use crate::group_rebuild::{accept_losses, cut_off_controllers, rebuild_groups, replace_disks};
use crate::support::{BLOCK, PAGE, STRIPE, create_clone, create_config, create_options};

const SEED_COUNT: u64 = 6;
const STRIPE_COUNT: u64 = 4;
const BLOCKS_PER_STRIPE: u64 = 2;
const VOLUME_NAMES: [&str; 2] = ["disk", "clone"];

/// The byte that fills a block's first page, and the one that fills the others.
type Content = [u8; 2];
/// The contents that a read of each offset may return. `None` permits any, until the next read.
type Expectations = BTreeMap<u64, Option<BTreeSet<Content>>>;

struct Schedule {
    cluster: Rc<Cluster>,
    random: RefCell<SmallRng>,
    /// Keyed by `NAME` or `NAME@SNAPSHOT`.
    exports: RefCell<BTreeMap<String, Expectations>>,
    /// Each request of a guest holds it for reading, and whatever must not overlap one for writing.
    pause: RwLock<()>,
    is_finished: Cell<bool>,
    client_count: Cell<usize>,
}

fn iter_offsets() -> impl Iterator<Item = u64> {
    (0..STRIPE_COUNT)
        .flat_map(|stripe| (0..BLOCKS_PER_STRIPE).map(move |block| stripe * STRIPE + block * BLOCK))
}

impl Schedule {
    fn pick_number(&self, end: u64) -> u64 {
        self.random.borrow_mut().random_range(0..end)
    }

    async fn sleep_randomly(&self, max_milliseconds: u64) {
        sleep(Duration::from_millis(self.pick_number(max_milliseconds))).await;
    }

    fn connect_client(&self) -> Client {
        self.client_count.update(|count| count + 1);
        let name = format!("client-{}", self.client_count.get());
        self.cluster.connect_client("rack-0", create_config(&name))
    }

    /// Returns whether the read has succeeded.
    async fn check_block(&self, name: &str, volume: &Volume, offset: u64) -> bool {
        let Ok(data) = volume.read_bytes(offset, 2 * PAGE as usize).await else { return false };
        let content = [data[0], data[PAGE as usize]];
        let mut exports = self.exports.borrow_mut();
        let expected = exports.get_mut(name).unwrap().insert(offset, Some([content].into()));
        let expected = expected.unwrap();
        assert!(
            expected.as_ref().is_none_or(|contents| contents.contains(&content)),
            "name={name} offset={offset} content={content:?} expected={expected:?}"
        );
        true
    }

    async fn write_block(&self, name: &str, volume: &Volume, offset: u64) {
        let is_whole = self.pick_number(2) == 0;
        let value = if self.pick_number(3) == 0 { 0 } else { 1 + self.pick_number(255) as u8 };
        let data = Bytes::from(vec![value; if is_whole { BLOCK } else { PAGE } as usize]);
        let result = volume.write(offset, data).await;
        tracing::info!(name, offset, value, is_whole, ?result, "write ends");
        let mut exports = self.exports.borrow_mut();
        let expected = exports.get_mut(name).unwrap().get_mut(&offset).unwrap();
        if is_whole && result.is_ok() {
            *expected = Some([[value; 2]].into());
        } else if let Some(contents) = expected {
            let apply_write = |old: &Content| [value, if is_whole { value } else { old[1] }];
            let written = BTreeSet::from_iter(contents.iter().map(apply_write));
            *contents = if result.is_ok() { written } else { &*contents | &written };
        }
    }

    async fn run_guest(&self, name: &str) {
        let volume = self.connect_client().open_volume(name).await.unwrap();
        let offsets = Vec::from_iter(iter_offsets());
        while !self.is_finished.get() {
            self.sleep_randomly(600).await;
            let _request = self.pause.read().await;
            let offset = *offsets.choose(&mut self.random.borrow_mut()).unwrap();
            if self.pick_number(2) == 0 {
                self.check_block(name, &volume, offset).await;
            } else {
                self.write_block(name, &volume, offset).await;
            }
        }
    }

    /// Keeps reading the first exports through a gateway that only the nodes inform.
    async fn run_reader(&self) {
        let client = self.cluster.connect_client("rack-1", create_config("reader"));
        let mut volumes = Vec::new();
        for name in ["disk", "disk@clone", "clone"] {
            volumes.push((name, client.open_volume(name).await.unwrap()));
        }
        if self.pick_number(2) == 0 {
            cut_off_controllers(&self.cluster, "reader");
        }
        while !self.is_finished.get() {
            self.sleep_randomly(1500).await;
            let _pause = self.pause.write().await;
            let reads = (volumes.iter()).flat_map(|(name, volume)| {
                iter_offsets().map(move |offset| self.check_block(name, volume, offset))
            });
            timeout(Duration::from_millis(300), join_all(reads)).await.ok();
        }
    }

    /// Reads all exports through a new client. Exactly the listed blocks must fail.
    async fn check_exports(&self) {
        let _pause = self.pause.write().await;
        let (client, admin) = (self.connect_client(), self.cluster.connect_admin());
        let names = Vec::from_iter(self.exports.borrow().keys().cloned());
        for name in names {
            let volume = client.open_volume(&name).await.unwrap();
            let report = admin.find_losses(&name).await.unwrap();
            for offset in iter_offsets() {
                let is_listed = (report.iter().flat_map(|report| &report.ranges))
                    .any(|it| offset.wrapping_sub(it.offset_bytes) < it.length_bytes);
                let is_readable = self.check_block(&name, &volume, offset).await;
                assert_ne!(is_readable, is_listed, "name={name} offset={offset}");
            }
            volume.close().await;
        }
    }

    async fn create_snapshot(&self, name: &str) {
        let _pause = self.pause.write().await;
        let snapshot_name = format!("snapshot-{}", self.exports.borrow().len());
        let export_name = format!("{name}@{snapshot_name}");
        let command = VolumeCommand::CreateSnapshot { snapshot_name };
        if self.cluster.administer_volume(name, command).await.is_ok() {
            let expectations = self.exports.borrow()[name].clone();
            self.exports.borrow_mut().insert(export_name, expectations);
        }
    }

    async fn accept_losses(&self, name: &str) {
        let _pause = self.pause.write().await;
        let admin = self.cluster.connect_admin();
        let names = Vec::from_iter(self.exports.borrow().keys().cloned());
        for name in names {
            let report = admin.find_losses(&name).await.unwrap();
            for range in report.iter().flat_map(|report| &report.ranges) {
                let offsets = range.offset_bytes..range.offset_bytes + range.length_bytes;
                let mut exports = self.exports.borrow_mut();
                for (_, expected) in exports.get_mut(&name).unwrap().range_mut(offsets) {
                    let is_zero = name.starts_with("disk") && range.has_candidate == Some(false);
                    *expected = is_zero.then(|| [[0; 2]].into());
                }
            }
        }
        accept_losses(&self.cluster, name).await.unwrap();
    }

    fn shuffle_node_names(&self) -> Vec<String> {
        let mut names = self.cluster.list_node_names();
        names.shuffle(&mut self.random.borrow_mut());
        names
    }

    async fn run_operations(&self) {
        for _ in 0..self.pick_number(4) {
            let name = VOLUME_NAMES[self.pick_number(2) as usize];
            match self.pick_number(8) {
                0 => self.create_snapshot(name).await,
                1 => self.accept_losses(name).await,
                2 => self.cluster.rebuild_controllers().await.unwrap(),
                3 => {
                    let name = format!("flatten-{}", self.pick_number(u64::MAX));
                    self.cluster.flatten_volume(&name, "clone").await.ok();
                }
                4 => self.check_without_each_node().await,
                _ => self.sleep_randomly(8000).await,
            }
        }
    }

    async fn check_without_each_node(&self) {
        for name in self.shuffle_node_names() {
            self.wait_until_healed().await;
            self.cluster.kill_process(&name);
            self.check_exports().await;
            self.cluster.start_process(&name);
        }
    }

    async fn wait_until_healed(&self) {
        let _pause = self.pause.write().await;
        self.cluster.wait_until_healed().await;
    }

    /// One node misses the last writes. One loses its disk, and one returns to an image or an empty disk.
    async fn lose_disks(&self) {
        let (cluster, names) = (&self.cluster, self.shuffle_node_names());
        let image = cluster.get_disk(&names[1]).take_snapshot();
        let is_restored = self.pick_number(2) == 0;
        self.run_operations().await;
        if names.len() > 3 && self.pick_number(2) == 0 {
            cluster.administer_node(&names[3], NodeCommand::Drain).await.unwrap();
            self.sleep_randomly(5000).await;
            cluster.administer_node(&names[3], NodeCommand::CancelDrain).await.unwrap();
        }
        self.wait_until_healed().await;
        // The image lacks this start.
        cluster.kill_process(&names[1]);
        cluster.start_process(&names[1]);
        self.wait_until_healed().await;
        cluster.kill_process(&names[0]);
        self.sleep_randomly(4000).await;
        let replace_disk = |name: &str| match is_restored && name == names[1] {
            true => cluster.roll_back_disk(name, &image),
            false => cluster.wipe_disk(name),
        };
        replace_disks(cluster, &[&names[1], &names[2]], replace_disk).await;
        cluster.start_process(&names[0]);
    }

    async fn rebuild_groups(&self) {
        let options =
            RebuildOptions { is_survivor_only: self.pick_number(2) == 0, is_forced: true };
        for _ in 0..self.pick_number(3) {
            let duration = Duration::from_millis(5950 + self.pick_number(300));
            timeout(duration, rebuild_groups(&self.cluster, options)).await.ok();
            let name = &self.shuffle_node_names()[0];
            self.cluster.kill_process(name);
            self.cluster.start_process(name);
            self.sleep_randomly(3000).await;
        }
        // This node learns of the losses only from other nodes and from gateways.
        let uninformed_name = self.shuffle_node_names().remove(0);
        let rule_id = self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.is_reply::<Heartbeat>() && message.is_to(&uninformed_name)
        });
        let mut results = Vec::new();
        while let Err(error) = rebuild_groups(&self.cluster, options).await {
            results.push(error);
            assert!(results.len() < 4, "results={results:?}");
            sleep(Duration::from_secs(5)).await;
        }
        self.sleep_randomly(3000).await;
        self.cluster.network().remove_rule(rule_id);
    }

    async fn run_operator(&self) {
        for _ in 0..2 {
            self.run_operations().await;
            self.lose_disks().await;
            self.rebuild_groups().await;
            self.check_exports().await;
            self.run_operations().await;
        }
        for name in VOLUME_NAMES {
            self.accept_losses(name).await;
        }
        self.is_finished.set(true);
        self.check_exports().await;
        self.check_without_each_node().await;
    }
}

fn run_schedule(seed: u64) {
    let options = ClusterOptions {
        seed,
        group_count: 4,
        uses_raft: true,
        configure_node: |config, _| config.membership.purge_interval = Duration::from_millis(500),
        ..create_options(&vec![400; 3 + seed as usize % 3])
    };
    Cluster::run(options, async |cluster| {
        let (name, size_bytes) = ("disk".into(), STRIPE_COUNT * STRIPE);
        let command = AdminCommand::CreateVolume {
            name,
            size_bytes,
            is_multi_attach: false,
            is_incomplete: false,
        };
        cluster.administer(command).await.unwrap();
        let zeros = Expectations::from_iter(iter_offsets().map(|it| (it, Some([[0; 2]].into()))));
        let schedule = Schedule {
            cluster,
            random: SmallRng::seed_from_u64(seed).into(),
            exports: RefCell::new([("disk".into(), zeros)].into()),
            pause: RwLock::default(),
            is_finished: false.into(),
            client_count: 0.into(),
        };
        let volume = schedule.connect_client().open_volume("disk").await.unwrap();
        for offset in iter_offsets() {
            schedule.write_block("disk", &volume, offset).await;
        }
        volume.close().await;
        create_clone(&schedule.cluster, "disk", "clone").await;
        let expectations = schedule.exports.borrow()["disk"].clone();
        let names = ["disk@clone", "clone"];
        schedule.exports.borrow_mut().extend(names.map(|it| (it.into(), expectations.clone())));

        if seed % 2 == 1 {
            schedule.cluster.network().set_conditions(NetworkConditions {
                duplication_probability: 0.02,
                delay_probability: 0.02,
                max_delay: Duration::from_millis(300),
                ..NetworkConditions::default()
            });
        }
        let guests = join_all(VOLUME_NAMES.map(|name| schedule.run_guest(name)));
        tokio::join!(biased; guests, schedule.run_reader(), schedule.run_operator());
    });
}

#[test]
fn returns_acknowledged_or_accepted_content_to_running_guests() {
    for seed in 0..SEED_COUNT {
        eprintln!("seed={seed}");
        run_schedule(seed);
    }
}
