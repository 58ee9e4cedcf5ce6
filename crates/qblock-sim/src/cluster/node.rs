//! A node's process, and the checks that follow each of its steps.

use std::future::pending;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_node::{Node, NodeConfig, NodeError};
use qblock_protocol::message::control::NodeDescription;
use qblock_protocol::{BlockKey, BlockState, ClusterId, GroupEpoch, GroupId, NodeMode};
use qblock_rpc::{Listener, Network};
use qblock_store::{RecoveryOutcome, Scope, Store, StoreConfig};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::Cluster;
use super::disk_faults::DiskDamage;
use super::host::Host;

/// Shorter than in production, so that healing takes fewer heartbeats to simulate.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Time after which a start that failed during read errors is repeated, as by a service manager.
const RESTART_DELAY: Duration = Duration::from_millis(100);

/// A node that has recovered from its disk. Drop it before the next `await` or fault.
pub struct RunningNode {
    pub name: Rc<str>,
    node: Node,
    disk: MemoryDisk,
}

impl Deref for RunningNode {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl RunningNode {
    pub fn list_entries(&self, group_id: GroupId) -> Vec<(BlockKey, BlockState)> {
        self.store().list_entries(&Scope::Group(group_id), None, usize::MAX)
    }

    /// Returns whether an armed power loss has occurred, after which each read fails as damaged.
    pub(crate) fn is_powered_off(&self) -> bool {
        self.disk.is_powered_off()
    }

    pub fn get_group_epoch(&self, group_id: GroupId) -> Option<GroupEpoch> {
        Some(self.cluster().state().get_group(group_id)?.epoch)
    }
}

impl Cluster {
    /// Returns `None` while the node is stopped or recovering.
    pub fn get_node(&self, name: &str) -> Option<Rc<RunningNode>> {
        self.get_host(name).node.borrow().upgrade()
    }

    pub fn list_running_nodes(&self) -> Vec<Rc<RunningNode>> {
        self.hosts.borrow().iter().filter_map(|host| host.node.borrow().upgrade()).collect()
    }

    /// Checks that the controllers know every node whose process is running.
    pub(crate) fn check_registrations(&self) -> Result<(), String> {
        let is_unknown = |name: &String| {
            self.get_host(name).is_running()
                && self
                    .borrow_state()
                    .find_node(name)
                    .is_none_or(|node| node.mode == NodeMode::Removed)
        };
        self.list_node_names()
            .into_iter()
            .find(is_unknown)
            .map_or(Ok(()), |name| Err(format!("{name} has neither registered nor exited")))
    }

    /// Returns the quota that gives a node `slot_count` slots.
    pub fn compute_quota_bytes(&self, slot_count: u32) -> u64 {
        self.create_store_config(slot_count).quota_bytes
    }

    pub(super) fn create_store_config(&self, slot_count: u32) -> StoreConfig {
        StoreConfig::with_slot_count(
            ClusterId::new(1),
            self.options.group_count,
            slot_count,
            self.generate_seed(),
        )
    }

    fn create_node_config(&self, host: &Host) -> NodeConfig {
        let max_borrowed_slots = [0, 12, 48][self.options.seed as usize % 3];
        let store = StoreConfig { max_borrowed_slots, ..self.create_store_config(host.slot_count) };
        let description = NodeDescription::new(
            host.address.borrow().clone(),
            host.name.to_string(),
            host.rack.clone(),
            store.quota_bytes,
        );
        let mut config = NodeConfig::new(description, store, self.create_cluster_config(host));
        config.maintenance_interval = MAINTENANCE_INTERVAL;
        config.runtime_file = Some(host.runtime_file.clone());
        config.witness_file = Some(host.witness_file.clone());
        (self.options.configure_node)(&mut config, &mut self.rng.borrow_mut());
        config
    }

    pub(super) async fn run_node(
        self: Rc<Self>,
        host: Rc<Host>,
        listener: Box<dyn Listener>,
        network: Rc<dyn Network>,
    ) {
        let config = self.create_node_config(&host);
        if self.is_damaged(&host.name) || host.damage.get().is_replaced {
            self.detect_rollback(&host, config.store.clone()).await;
        }
        let failed_read_count = host.disk.get_failed_read_count();
        let running_node;
        let error =
            match Node::open(config, network, Rc::new(host.disk.clone()), self.generate_seed())
                .await
            {
                Ok(node) => {
                    check_recovered_sequence(&host, &node);
                    let groups = self.groups.clone();
                    node.cluster().add_state_observer(move |update| {
                        groups.borrow_mut().observe_update(update)
                    });
                    running_node = Rc::new(RunningNode {
                        name: host.name.clone(),
                        node,
                        disk: host.disk.clone(),
                    });
                    host.node.replace(Rc::downgrade(&running_node));
                    host.stall_end_time.set(Instant::now());
                    running_node.run(listener).await
                }
                Err(error)
                    if host.damage.get().had_read_outage
                        && host.disk.get_failed_read_count() > failed_read_count =>
                {
                    tracing::info!(%error, "the start fails during read errors");
                    sleep(RESTART_DELAY).await;
                    host.needs_restart.set(true);
                    pending().await
                }
                Err(error) => error,
            };
        assert!(
            host.may_exit.get() || matches!(error, NodeError::Removed),
            "the node exited: {error:?}"
        );
        tracing::info!(%error, "the node exits");
        self.increment_counter("node.exit_count");
        host.has_exited.set(true);
        pending().await
    }

    /// Recovers a copy of the disk, to learn whether the node has lost durable log entries.
    async fn detect_rollback(&self, host: &Host, config: StoreConfig) {
        let disk = MemoryDisk::from_snapshot(self.generate_seed(), host.disk.take_snapshot());
        disk.set_latency(Duration::ZERO..=Duration::ZERO);

        if host.damage.get().had_read_outage {
            // The read errors can end before the node itself recovers.
            disk.list_nonzero_pages().keys().for_each(|name| disk.make_pages_readable(name));
        }
        let (_, recovery) =
            Store::open(Rc::new(disk), config).await.expect("a damaged store opens");
        let damage = host.damage.get();
        if let Some((_, sequence)) = damage.last_position
            && damage.is_replaced
            && recovery.outcome == RecoveryOutcome::Intact
            && recovery.sequence < sequence
        {
            tracing::info!(?sequence, recovered = ?recovery.sequence, "the log was rolled back");
            self.increment_counter("node.rollback_count");
            host.damage.set(DiskDamage { rolled_back_sequence: Some(recovery.sequence), ..damage });
        }
    }

    pub(super) fn check_node_step(self: &Rc<Self>, host: &Rc<Host>) {
        if let Some(node) = host.node.borrow().upgrade() {
            self.check_confirmation(host, &node);
            self.copies.borrow_mut().check_step(self, &node);
        }
        let needs_restart = host.needs_restart.take();
        if needs_restart
            || host.has_exited.take()
            || (host.may_exit.get() && host.disk.is_powered_off())
        {
            let (cluster, name) = (self.clone(), host.name.clone());
            spawn_local(async move {
                cluster.kill_process(&name);
                if needs_restart {
                    cluster.start_process(&name);
                }
            });
        }
    }

    pub(super) fn record_node_stop(&self, host: &Host, node: &RunningNode) {
        self.copies.borrow_mut().record_stop(self, node);
        let sequence = node.store().get_durable_sequence();
        host.damage.update(|damage| match node.get_member() {
            Some(member) => DiskDamage {
                last_position: Some((member, sequence)),
                rolled_back_sequence: None,
                ..damage
            },
            None => DiskDamage {
                rolled_back_sequence: damage.rolled_back_sequence.map(|end| end.max(sequence)),
                ..damage
            },
        });
        for (name, count) in node.get_report().counters.into_iter().filter(|(_, count)| *count > 0)
        {
            self.add_to_counter(&format!("node.{name}"), count);
        }
    }
}

/// Checks that an incarnation continues with less than it made durable only in the first start after
/// its disk was replaced. Later starts must recover all that was durable in the rolled-back log.
fn check_recovered_sequence(host: &Host, node: &Node) {
    let (damage, recovered) = (host.damage.get(), node.get_boot_position().sequence);
    host.damage.set(DiskDamage { is_replaced: false, ..damage });
    if let (false, Some((member, sequence))) = (damage.is_replaced, damage.last_position) {
        let sequence = damage.rolled_back_sequence.map_or(sequence, |end| end.min(sequence));
        assert!(
            node.get_member() != Some(member) || recovered >= sequence.get(),
            "R17: {} recovered sequence={recovered} of durable {sequence:?} without noticing",
            host.name
        );
    }
}
