//! The public handle of a node: start, serve, inspect.

use std::rc::Rc;

use qblock_disk::{Disk, WatchedDisk};
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::rows::RowGrant;
use qblock_protocol::{AttachEpoch, GroupEntry, GroupId, Member, NodeId, VolumeId};
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{Listener, Network, RelayNetwork};
use qblock_store::Store;
use tokio::task::JoinSet;

use crate::context::NodeContext;
use crate::disk_watchdog::serve_while_disk_works;
use crate::journal::Journal;
use crate::partners::count_shared_groups;
use crate::replica::Replica;
use crate::report::create_report;
use crate::{
    NodeConfig, NodeCounters, NodeError, floor_votes, heartbeat, membership, reclamation, release,
    repair, resolution, service,
};

/// A node frees its caches after this multiple of `maintenance_interval` without a read or write.
const IDLE_INTERVAL_COUNT: u32 = 2;

/// A storage node. Clones share it. Its futures need a tokio `LocalSet`.
#[derive(Clone)]
pub struct Node(Rc<NodeContext>, RelayNetwork, WatchedDisk);

impl Node {
    /// Recovers the node from `disk`. `seed` must differ at every start.
    pub async fn open(
        config: NodeConfig,
        network: Rc<dyn Network>,
        disk: Rc<dyn Disk>,
        seed: u64,
    ) -> Result<Self, NodeError> {
        let disk = WatchedDisk::new(disk);
        let (store, recovery) = Store::open(Rc::new(disk.clone()), config.store.clone()).await?;
        let network = RelayNetwork::new(network, !seed);
        let cluster_config = ClusterConfig { is_relay: false, ..config.cluster.clone() };
        let cluster = Cluster::new(Rc::new(network.clone()), cluster_config, seed);
        let journal = Journal::recover(&recovery, |update| {
            cluster.merge_state(update);
        })?;
        let node = NodeContext::new(config, store, cluster, journal);
        membership::record_boot(&node, &recovery).await?;
        membership::load_witnesses(&node);
        node.map_observer.start().await;
        Ok(Self(node, network, disk))
    }

    /// Serves `listener` and runs the background tasks until the node must stop, and returns the
    /// reason. Dropping the future stops them too. Call it once.
    pub async fn run(&self, listener: Box<dyn Listener>) -> NodeError {
        let node = &self.0;
        let replica = &node.replica;
        let mut tasks = JoinSet::new();
        tasks.spawn_local(self.clone().serve_requests(listener));
        tasks.spawn_local(run_write_admission(node.clone()));
        tasks.spawn_local(floor_votes::run_floor_merging(replica.clone()));
        node.rows.spawn_tasks(&mut tasks);
        tasks.spawn_local(reclamation::run_demotion(replica.clone()));
        tasks.spawn_local(reclamation::run_garbage_collection(replica.clone()));
        tasks.spawn_local(resolution::run_resolution(replica.clone()));
        tasks.spawn_local(node.hints.clone().run());
        tasks.spawn_local(repair::run_digest_comparison(replica.clone()));
        tasks.spawn_local(node.repairer.clone().run());
        tasks.spawn_local(repair::run_scrub(replica.clone()));
        tasks.spawn_local(release_idle_memory(replica.clone()));
        tasks.spawn_local(request_repair_space(node.clone()));
        tasks.spawn_local(release::run_releases(replica.clone()));
        tasks.spawn_local(node.changes.clone().run_abort_timers());
        tasks.spawn_local(node.planning.clone().run());
        tasks.spawn_local(node.purger.clone().run());
        membership::spawn_tasks(replica, &mut tasks);
        tokio::select! {
            biased;
            failure = node.store.wait_for_failure() => failure.into(),
            error = node.log.run_journal_writer() => error.into(),
            Err(error) = heartbeat::run_incarnations(node) => error,
        }
    }

    async fn serve_requests(self, listener: Box<dyn Listener>) {
        let Self(node, network, disk) = self;
        let serve = |listener| {
            let (polled, receiving) = (network.clone(), network.clone());
            service::create_router(&node)
                .route(async move |session, request| {
                    session.node.events.relay_offered.notify_one();
                    polled.handle_poll(request).await
                })
                .route(async move |_, request| receiving.handle_delivery(request))
                .serve(listener)
        };
        serve_while_disk_works(&node.replica, disk, network.extend_listener(listener), serve).await;
    }

    /// Makes commit marks and the partners' latest log positions durable, before a shutdown.
    pub async fn flush(&self) -> Result<(), NodeError> {
        let node = &self.0;
        membership::save_witnesses(node);
        tokio::select! {
            biased;
            failure = node.store.wait_for_failure() => Err(failure.into()),
            () = node.wait_until_metadata_durable() => Ok(node.store.flush().await?),
        }
    }

    /// The node's storage, for inspection.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// The node's cached cluster state and its connections.
    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.0.cluster
    }

    /// Returns the node's current incarnation, if it has one.
    pub fn get_member(&self) -> Option<Member> {
        self.0.identity.get_member()
    }

    /// Returns the end of the log as this start found it, before the node appended to it.
    pub fn get_recovered_sequence(&self) -> u64 {
        self.0.identity.boot.get().sequence
    }

    pub fn is_voting(&self, group_id: GroupId) -> bool {
        self.0.get_voting_group(group_id).is_some()
    }

    /// Returns the absence floor; see `BlockState::from_floor`.
    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        self.0.journal.get_floor(volume_id, group_id)
    }

    /// Returns the number of reserved slots that back the unspent credits of open connections.
    pub fn count_credits(&self) -> u32 {
        self.0.admission.count_credits()
    }

    /// Returns the rows that a partner has granted to this node, and how many of them it has spent.
    pub fn get_held_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        self.0.rows.get_held_grant(grantor_id)
    }

    /// Returns the rows of a partner's grant that are neither spent nor claimed by a write.
    pub fn count_unclaimed_rows(&self, grantor: Member) -> u32 {
        self.0.rows.count_unclaimed_rows(grantor)
    }

    /// Returns the limit that `grantor` has set on this node's unreplicated versions, for `group`.
    pub fn get_pending_limit(&self, grantor: Member, group: &GroupEntry) -> u32 {
        self.0.pending_limits.get_held_limit(grantor, group)
    }

    pub fn get_counters(&self) -> NodeCounters {
        *self.0.counters.borrow()
    }

    /// Returns the node's space, repair backlog and counters.
    pub fn get_report(&self) -> NodeReport {
        create_report(&self.0)
    }
}

async fn run_write_admission(node: Rc<NodeContext>) {
    let list_partners = || count_shared_groups(&node).into_keys().collect();
    let release_rows = |row_count| node.rows.add_unconfirmed_rows(None, row_count);
    tokio::join!(biased; node.admission.run_expiry(), node.pending_limits.run(list_partners, release_rows));
}

async fn request_repair_space(node: Rc<NodeContext>) {
    loop {
        node.events.repair_space_needed.notified().await;
        node.planning.request_reclamation(false);
    }
}

async fn release_idle_memory(node: Rc<Replica>) {
    let count_requests = || {
        let counters = node.counters.borrow();
        counters.read_count + counters.write_count
    };
    loop {
        let request_count = count_requests();
        node.scheduler
            .wait_for_interval(node.config.maintenance_interval * IDLE_INTERVAL_COUNT)
            .await;
        if count_requests() == request_count {
            node.store.release_memory();
        }
    }
}
