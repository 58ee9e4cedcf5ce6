//! The public handle of a node: start, serve, inspect.

use std::rc::Rc;

use qblock_disk::{Disk, WatchedDisk};
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::position::StoredPosition;
use qblock_protocol::message::rows::RowGrant;
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{AttachEpoch, BlockKey, GroupEntry, GroupId, Member, NodeId, VolumeId};
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{Listener, Network, RelayNetwork};
use qblock_store::Store;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::cluster_restore::start_restored_history;
use crate::disk_watchdog::serve_while_disk_works;
use crate::journal::Journal;
use crate::membership::MetadataChange;
use crate::replica::Replica;
use crate::wiring::Subsystems;
use crate::{NodeConfig, NodeCounters, NodeError, heartbeat, membership};

/// A storage node. Clones share it. Its futures need a tokio `LocalSet`.
#[derive(Clone)]
pub struct Node {
    replica: Rc<Replica>,
    subsystems: Rc<Subsystems>,
    network: RelayNetwork,
    disk: WatchedDisk,
}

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
        let journal = Journal::recover(&recovery, |mut update| {
            cluster.discard_other_history(update.history_id);
            let is_complete = cluster.state().expand_deltas(&mut update);
            cluster.merge_state(update);
            is_complete
        })?;
        start_restored_history(&config, &cluster, &journal);
        store.set_limits(cluster.state().settings());
        let replica = Rc::new(Replica::new(config, store, cluster, journal));
        membership::check_store_owner(&replica)?;
        membership::check_group_count(&replica)?;
        let subsystems = Rc::new(Subsystems::new(replica.clone(), network.clone(), disk.clone()));
        let start = async {
            membership::record_boot(&replica, &recovery).await?;
            membership::check_position_files(&replica, &recovery).await?;
            membership::prepare_adoption(&replica);
            subsystems.heartbeats.map_observer.start().await;
            replica.entries.restore_layer_overwrites().await;
            Ok(replica.store.wait_for_state_space().await?)
        };
        run_until_failure(&replica, start).await?;
        Ok(Self { replica, subsystems, network, disk })
    }

    /// Serves `listener` and runs the background tasks until the node must stop, and returns the
    /// reason. Dropping the future stops them too. Call it once.
    pub async fn run(&self, listener: Box<dyn Listener>) -> NodeError {
        let Self { replica, subsystems, network, disk } = self.clone();
        let advertised_address = replica.config.description.address.clone();
        replica.cluster.set_own_addresses(advertised_address, listener.local_address().to_owned());
        let mut tasks = JoinSet::new();
        tasks.spawn_local(async move {
            let serve = |listener| subsystems.create_router().serve(listener);
            serve_while_disk_works(&replica, disk, network.extend_listener(listener), serve).await;
        });
        self.subsystems.spawn_tasks(&mut tasks);
        tokio::select! {
            biased;
            error = wait_for_failure(&self.replica) => error,
            Err(error) = membership::check_first_map(&self.replica) => error,
            Err(error) = heartbeat::run_incarnations(&self.subsystems.heartbeats) => error,
        }
    }

    /// Makes commit marks and the position of the last vote durable, before a shutdown.
    pub async fn flush(&self) -> Result<(), NodeError> {
        let replica = &self.replica;
        let flush = async {
            replica.log.wait_until_positions_durable().await;
            // A witness file that cannot be written must not prevent the shutdown.
            timeout(replica.config.disk_timeout, replica.log.flush_witness_file()).await.ok();
            Ok(replica.store.flush().await?)
        };
        run_until_failure(replica, flush).await
    }

    /// The node's storage, for inspection.
    pub fn store(&self) -> &Store {
        &self.replica.store
    }

    /// The node's cached cluster state and its connections.
    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.replica.cluster
    }

    /// Returns the node's current incarnation, if it has one.
    pub fn get_member(&self) -> Option<Member> {
        self.replica.identity.get_member()
    }

    /// Returns the end of the log as this start found it, before the node appended to it.
    pub fn get_boot_position(&self) -> LogPosition {
        self.replica.identity.boot.get()
    }

    /// Returns whether one partner's reply lets this start vote in a group (R9).
    pub fn is_confirmed(&self) -> bool {
        self.replica.identity.is_confirmed()
    }

    /// Has the effect of `qblock node confirm`. Returns `false` if the node has no incarnation.
    pub fn confirm_start(&self) -> bool {
        membership::confirm_for_operator(&self.replica)
    }

    /// Durably leaves the journal as a conversion does, for tests: the next start adopts its
    /// partners' latest records. A confirmed node undoes that within a heartbeat interval.
    pub async fn record_uncertified_votes(&self) {
        self.replica.journal.append_metadata(MetadataChange::SetUncertifiedVotes(true));
        self.replica.log.wait_until_metadata_durable().await;
    }

    /// Returns what this node stores as a partner or witness of `node_id`.
    pub fn get_stored_position(&self, node_id: NodeId) -> Option<StoredPosition> {
        self.replica.journal.metadata().positions.get(&node_id).copied()
    }

    pub fn is_voting(&self, group_id: GroupId) -> bool {
        self.replica.voter.get_voting_group(group_id).is_some()
    }

    /// Returns the absence floor; see `BlockState::from_floor`.
    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        self.replica.journal.get_floor(volume_id, group_id)
    }

    /// Returns the number of reserved slots that back the unspent credits of open connections.
    pub fn count_credits(&self) -> u32 {
        self.subsystems.acceptor.count_credits()
    }

    /// Returns the rows that a partner has granted to this node, and how many of them it has spent.
    pub fn get_held_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        self.subsystems.rows.get_held_grant(grantor_id)
    }

    /// Returns the stored keys that claim a row of a partner's grant, and have not spent it yet.
    pub fn list_claiming_keys(&self, grantor: Member) -> Vec<BlockKey> {
        self.subsystems.acceptor.list_claiming_keys(grantor)
    }

    /// Returns the limit that `grantor` has set on this node's unreplicated versions, for `group`.
    pub fn get_pending_limit(&self, grantor: Member, group: &GroupEntry) -> u32 {
        self.subsystems.pending_limits.get_held_limit(grantor, group)
    }

    pub fn get_counters(&self) -> NodeCounters {
        *self.replica.counters.borrow()
    }

    /// Returns the node's space, repair backlog and counters.
    pub fn get_report(&self) -> NodeReport {
        self.subsystems.heartbeats.reporter.create_report()
    }
}

/// Runs the journal's writer, and returns the error after which no wait of the log ends.
async fn wait_for_failure(replica: &Replica) -> NodeError {
    tokio::select! {
        biased;
        failure = replica.store.wait_for_failure() => failure.into(),
        error = replica.log.run_journal_writer(replica.config.store.group_count) => error.into(),
    }
}

async fn run_until_failure(
    replica: &Replica,
    task: impl Future<Output = Result<(), NodeError>>,
) -> Result<(), NodeError> {
    tokio::select! {
        biased;
        error = wait_for_failure(replica) => Err(error),
        result = task => result,
    }
}
