//! Three nodes in one group on in-memory disks, and a client that builds requests field by field.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_controller::{MemoryLog, ServiceConfig};
use qblock_disk::MemoryDisk;
use qblock_node::{Node, NodeConfig};
use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, Commit, CommitMark, Prepare, Proposal, SlotDemand,
    Stage, UpdateCredits, VoteHeader, WriteReply,
};
use qblock_protocol::message::control::NodeDescription;
use qblock_protocol::message::pending_limit::{LimitSuspension, SuspendPendingLimit};
use qblock_protocol::message::session::PushState;
use qblock_protocol::{
    AttachEpoch, Ballot, BlockIndex, BlockKey, BlockState, ClusterId, Content, GroupId, LayerId,
    PAGE_BYTES, PageMask, Pages, Record, RecordKind, Role, SignedUpdate, StateUpdate, Version,
    VolumeEntry, VolumeId,
};
use qblock_quorum::ClusterConfig;
use qblock_rpc::{Connection, MemoryNetwork};
use qblock_store::{SpaceUsage, StoreConfig};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

pub const VOLUME_ID: VolumeId = VolumeId::new(7);
pub const ALL_NODES: [usize; 3] = [0, 1, 2];
/// Slots that new blocks cannot take on a small node.
pub const RESERVE_SLOTS: u32 = 12;

pub struct TestCluster {
    network: MemoryNetwork,
    pub nodes: Vec<Node>,
    disks: Vec<MemoryDisk>,
    servers: Vec<JoinHandle<()>>,
    connections: Vec<Connection>,
    /// The test's own catalog entry, which the controller does not know.
    volume: RefCell<VolumeEntry>,
    slot_count: u32,
}

pub fn run_test(slot_count: u32, scenario: impl AsyncFnOnce(&TestCluster)) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    LocalSet::new().block_on(&runtime.unwrap(), async {
        let cluster = TestCluster::start(slot_count).await;
        cluster.change_volume(&ALL_NODES, |volume| volume.attach_epoch = AttachEpoch::new(1)).await;
        scenario(&cluster).await;
    });
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), polling).await.expect("the condition holds within 60 s");
}

pub fn create_key(block_index: u32, layer_id: u32) -> BlockKey {
    let (block_index, layer_id) = (BlockIndex::new(block_index), LayerId::new(layer_id));
    BlockKey { volume_id: VOLUME_ID, block_index, layer_id }
}

pub fn create_pages(key: BlockKey) -> Pages {
    Pages::new(key, PageMask::from_index(0), vec![1; PAGE_BYTES].into())
}

pub fn create_config(name: &str, slot_count: u32) -> NodeConfig {
    let store = StoreConfig::with_slot_count(ClusterId::new(1), 1, slot_count, 1);
    let [address, host, rack] = [name; 3].map(String::from);
    let description = NodeDescription::new(address, host, rack, store.quota_bytes);
    let cluster =
        ClusterConfig { controller_addresses: vec!["controller".into()], ..Default::default() };
    NodeConfig::new(description, store, cluster)
}

impl TestCluster {
    async fn start(slot_count: u32) -> Self {
        let network = MemoryNetwork::default();
        let endpoint = network.create_endpoint(Role::Controller, "controller");
        let listener = endpoint.listen("controller").unwrap();
        spawn_local(
            MemoryLog::new(ServiceConfig::new(3, 1), ["controller"]).serve(endpoint, listener),
        );
        let (mut nodes, mut disks, mut servers) = (Vec::new(), Vec::new(), Vec::new());
        for index in ALL_NODES {
            let name = format!("node-{index}");
            let endpoint = network.create_endpoint(Role::Node, &name);
            let listener = endpoint.listen(&name).unwrap();
            let disk = MemoryDisk::new(index as u64);
            disk.set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
            let config = create_config(&name, slot_count);
            let node =
                Node::open(config, endpoint, Rc::new(disk.clone()), index as u64).await.unwrap();
            nodes.push(node.clone());
            disks.push(disk);
            servers.push(spawn_local(async move { panic!("{}", node.run(listener).await) }));
        }
        wait_until(|| nodes.iter().all(|node| node.is_voting(GroupId::ZERO))).await;
        let volume = RefCell::new(VolumeEntry { volume_id: VOLUME_ID, ..Default::default() });
        let mut cluster =
            Self { network, nodes, disks, servers, connections: Vec::new(), volume, slot_count };
        cluster.connections = ALL_NODES.map(|index| cluster.open_connection(index)).into();
        for (holder, grantor) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            wait_until(|| cluster.count_granted_rows(holder, grantor) > 0).await;
        }
        cluster
    }

    pub fn node(&self, index: usize) -> &Node {
        &self.nodes[index]
    }

    /// The connection that the other methods use.
    pub fn connection(&self, index: usize) -> &Connection {
        &self.connections[index]
    }

    pub fn sign_update(&self, role: Role, name: &str, update: &StateUpdate) -> SignedUpdate {
        let endpoint = self.network.create_endpoint(role, name);
        SignedUpdate::new(update, |message| endpoint.sign_message(message))
    }

    pub fn open_connection(&self, index: usize) -> Connection {
        self.open_connection_as(Role::Gateway, index)
    }

    pub fn open_connection_as(&self, role: Role, index: usize) -> Connection {
        let endpoint = self.network.create_endpoint(role, "client");
        Connection::connect(&endpoint, &format!("node-{index}"), Role::Node)
    }

    pub fn get_usage(&self, index: usize) -> SpaceUsage {
        self.nodes[index].store().get_usage()
    }

    pub fn count_granted_rows(&self, holder_index: usize, grantor_index: usize) -> u32 {
        let grantor_id = self.nodes[grantor_index].get_member().unwrap().node_id;
        self.nodes[holder_index].get_held_grant(grantor_id).map_or(0, |grant| grant.count_unspent())
    }

    pub fn stop_node(&self, index: usize) {
        self.servers[index].abort();
    }

    /// Cuts the node's power, and returns what it recovers without contact to any other process.
    pub async fn recover_node(&self, index: usize) -> Node {
        self.stop_node(index);
        let disk = self.disks[index].clone();
        disk.crash();
        let name = format!("node-{index}");
        let endpoint = MemoryNetwork::default().create_endpoint(Role::Node, &name);
        Node::open(create_config(&name, self.slot_count), endpoint, Rc::new(disk), 99)
            .await
            .unwrap()
    }

    /// Changes the catalog entry and pushes it to the given nodes.
    pub async fn change_volume(&self, indexes: &[usize], change: impl FnOnce(&mut VolumeEntry)) {
        let mut volume = self.volume.take();
        change(&mut volume);
        volume.revision = volume.revision.next();
        self.volume.replace(volume.clone());
        let update = StateUpdate { volumes: vec![Arc::new(volume)], ..Default::default() };
        for &index in indexes {
            let connection = self.open_connection_as(Role::Admin, index);
            connection.call(&PushState { update: update.clone() }).await.unwrap();
        }
    }

    pub fn create_header(&self) -> VoteHeader {
        let group_id = GroupId::ZERO;
        let group_epoch = self.nodes[0].cluster().state().get_group(group_id).unwrap().epoch;
        let attach_epoch = self.volume.borrow().attach_epoch;
        VoteHeader { group_id, group_epoch, volume_id: VOLUME_ID, attach_epoch }
    }

    /// Returns a whole-block write to the head layer under the current attach epoch.
    pub fn create_proposal(&self, block_index: u32, sequence: u64) -> Proposal {
        let volume = self.volume.borrow();
        let key = create_key(block_index, volume.head_layer_id.get());
        let version = Version { attach_epoch: volume.attach_epoch, sequence };
        Proposal {
            key,
            ballot: version.to_ballot(),
            record: Record { version, kind: RecordKind::Payload },
            content: Content::Block(create_pages(key)),
            committed_ballot: None,
            stored_epoch: None,
        }
    }

    pub fn create_accept(&self, admission: Admission, proposals: Vec<Proposal>) -> Accept {
        Accept {
            header: self.create_header(),
            admission,
            mode: AcceptMode::Unconditional,
            credits: None,
            proposals,
        }
    }

    pub async fn send_accept(
        &self,
        index: usize,
        admission: Admission,
        proposal: &Proposal,
    ) -> Result<(), BlockError> {
        self.send_accept_in_mode(index, admission, AcceptMode::Unconditional, proposal).await
    }

    pub async fn send_accept_in_mode(
        &self,
        index: usize,
        admission: Admission,
        mode: AcceptMode,
        proposal: &Proposal,
    ) -> Result<(), BlockError> {
        let request = Accept { mode, ..self.create_accept(admission, vec![proposal.clone()]) };
        self.connections[index].call(&request).await.unwrap().unwrap().value.results[0]
    }

    /// Has one node set the limit of another to 0.
    pub async fn suspend_limit(
        &self,
        grantee_index: usize,
        grantor_index: usize,
    ) -> LimitSuspension {
        let request =
            SuspendPendingLimit { grantor: self.nodes[grantor_index].get_member().unwrap() };
        self.connections[grantee_index].call(&request).await.unwrap().unwrap()
    }

    /// Has node 0 run the first of two phases.
    pub async fn persist_proposal(&self, proposal: &Proposal) -> Result<(), BlockError> {
        self.suspend_limit(0, 1).await;
        self.send_accept_in_mode(0, Admission::Unreserved, AcceptMode::Limited, proposal).await
    }

    pub async fn send_stage(&self, index: usize, proposal: &Proposal) -> Result<(), BlockError> {
        self.send_stage_with_demand(index, proposal, SlotDemand::default()).await
    }

    pub async fn send_stage_with_demand(
        &self,
        index: usize,
        proposal: &Proposal,
        demand: SlotDemand,
    ) -> Result<(), BlockError> {
        self.fetch_stage_reply(index, proposal, demand).await.results[0]
    }

    pub async fn fetch_stage_reply(
        &self,
        index: usize,
        proposal: &Proposal,
        demand: SlotDemand,
    ) -> WriteReply {
        let (credits, proposals) = (UpdateCredits::default(), vec![proposal.without_pages()]);
        let request = Stage {
            header: self.create_header(),
            credits,
            demand,
            row_demand: None,
            age: Duration::ZERO,
            proposals,
        };
        self.connections[index].call(&request).await.unwrap().unwrap().value
    }

    pub async fn send_prepare(
        &self,
        index: usize,
        key: BlockKey,
    ) -> Result<BlockState, BlockError> {
        let header = self.create_header();
        let ballot = Ballot::from_fence(header.attach_epoch).to_next_round(1);
        self.connections[index]
            .call(&Prepare { header, key, ballot, stored_epoch: None })
            .await
            .unwrap()
            .unwrap()
            .value
    }

    /// Has the given nodes accept and commit `sequence` for each block.
    pub async fn write_blocks(&self, indexes: &[usize], block_indexes: Range<u32>, sequence: u64) {
        for block_index in block_indexes {
            let proposal = self.create_proposal(block_index, sequence);
            let mark = CommitMark {
                key: proposal.key,
                ballot: proposal.ballot,
                missed_by: None,
                is_stored_by_all: indexes == ALL_NODES,
            };
            let commit = Commit { marks: vec![mark] };
            for &index in indexes {
                self.send_accept(index, Admission::Unreserved, &proposal).await.unwrap();
            }
            for &index in indexes {
                self.connections[index].call(&commit).await.unwrap();
            }
        }
    }
}
