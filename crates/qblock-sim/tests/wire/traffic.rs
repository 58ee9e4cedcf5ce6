//! A cluster under a workload, with a record of its latest requests.
//!
//! It is not a `qblock_sim::Cluster`, whose checks assume that every request follows the protocol.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_client::admin::Admin;
use qblock_client::{Client, ClientConfig, VolumeError};
use qblock_controller::{MemoryLog, ServiceConfig};
use qblock_disk::MemoryDisk;
use qblock_node::{Node, NodeConfig, NodeError};
use qblock_protocol::message::control::{
    AdminCommand, NodeCommand, NodeDescription, VolumeCommand,
};
use qblock_protocol::{BLOCK_BYTES, ClusterId, PAGE_BYTES, Role, STRIPE_BYTES};
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{Frame, Link, Listener, MemoryNetwork, Network, PeerIdentity, RpcError};
use qblock_store::StoreConfig;
use tokio::task::spawn_local;
use tokio::time::sleep;

pub const CONTROLLER_NAME: &str = "controller";
pub const NODE_NAMES: [&str; 4] = ["node-0", "node-1", "node-2", "node-3"];
pub const GATEWAY_NAME: &str = "gateway";
const VOLUME_NAME: &str = "disk";
const GROUP_COUNT: u32 = 2;
/// Only a loop without delay sends this many, and it would keep the virtual clock from advancing.
const MAX_REQUEST_COUNT: u32 = 500_000;

/// A process's role and name. The name is also its address.
pub type Process = (Role, String);

#[derive(Clone)]
pub struct Request {
    pub sender: Process,
    pub receiver: Process,
    pub body: Vec<u8>,
}

#[derive(Clone, Default)]
pub struct Traffic {
    pub network: MemoryNetwork,
    /// The latest request of each method.
    pub requests: Rc<RefCell<BTreeMap<u16, Request>>>,
    request_count: Rc<Cell<u32>>,
}

#[derive(Clone)]
struct RecordingNetwork {
    traffic: Traffic,
    process: Process,
    endpoint: Rc<dyn Network>,
}

struct RecordingLink {
    network: RecordingNetwork,
    link: Rc<dyn Link>,
}

impl Network for RecordingNetwork {
    fn is_gateway(&self) -> bool {
        self.endpoint.is_gateway()
    }

    fn connect(
        &self,
        address: &str,
        role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>> {
        let (network, connecting) = (self.clone(), self.endpoint.connect(address, role));
        Box::pin(async {
            Ok(Rc::new(RecordingLink { network, link: connecting.await? }) as Rc<dyn Link>)
        })
    }

    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError> {
        self.endpoint.listen(address)
    }
}

impl Link for RecordingLink {
    fn peer(&self) -> &PeerIdentity {
        self.link.peer()
    }

    fn send(&self, frame: Frame) {
        let RecordingNetwork { traffic, process, .. } = &self.network;
        let receiver = (self.peer().role, self.peer().name.clone());
        let request = Request { sender: process.clone(), receiver, body: frame.body.to_vec() };
        traffic.requests.borrow_mut().insert(frame.method_id, request);
        traffic.request_count.update(|count| count + 1);
        assert!(traffic.request_count.get() < MAX_REQUEST_COUNT, "method_id={}", frame.method_id);
        self.link.send(frame);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        self.link.poll_receive(context)
    }

    fn close(&self) {
        self.link.close();
    }
}

fn create_cluster_config() -> ClusterConfig {
    ClusterConfig {
        controller_addresses: vec![CONTROLLER_NAME.into()],
        rack: Some(NODE_NAMES[0].into()),
        quorum_timeout: Duration::from_secs(1),
        ..ClusterConfig::default()
    }
}

impl Traffic {
    /// Starts the processes and the workload, and returns once the volume exists.
    pub async fn start(seed: u64) -> Self {
        let traffic = Self::default();
        let log =
            MemoryLog::new(ServiceConfig::new(NODE_NAMES.len(), GROUP_COUNT), [CONTROLLER_NAME]);
        let network = traffic.create_network(Role::Controller, CONTROLLER_NAME);
        spawn_local(log.serve(network.clone(), network.listen(CONTROLLER_NAME).unwrap()));
        for (index, name) in (1..).zip(NODE_NAMES) {
            spawn_local(run_node(traffic.create_network(Role::Node, name), name, seed ^ index));
        }
        let connect = |role, name| {
            Cluster::new(traffic.create_network(role, name), create_cluster_config(), seed)
        };
        let admin = Admin::new(connect(Role::Admin, "admin"));
        let (name, size_bytes) = (VOLUME_NAME.into(), 1 << 30);
        let creation = AdminCommand::CreateVolume {
            name,
            size_bytes,
            is_multi_attach: false,
            is_incomplete: false,
        };
        admin.run_command(creation).await.unwrap();
        let config = ClientConfig {
            name: GATEWAY_NAME.into(),
            hot_read_count: 2,
            ..ClientConfig::default()
        };
        spawn_local(run_client(Client::new(connect(Role::Gateway, GATEWAY_NAME), config)));
        spawn_local(run_operator(admin));
        traffic
    }

    fn create_network(&self, role: Role, name: &str) -> Rc<dyn Network> {
        let endpoint = self.network.create_endpoint(role, name);
        Rc::new(RecordingNetwork { traffic: self.clone(), process: (role, name.into()), endpoint })
    }
}

async fn run_node(network: Rc<dyn Network>, name: &str, seed: u64) {
    let store = StoreConfig::with_slot_count(ClusterId::new(1), GROUP_COUNT, 64, seed);
    let [address, host, rack] = [name; 3].map(String::from);
    let description = NodeDescription::new(address, host, rack, store.quota_bytes);
    let mut config = NodeConfig::new(description, store, create_cluster_config());
    config.membership.purge_interval = Duration::from_secs(1);
    let listener = network.listen(name).unwrap();
    // A mutated heartbeat can raise the quota, and the node's files count as heap.
    let disk = MemoryDisk::new(seed);
    disk.set_capacity(2 * config.description.quota_bytes);
    let node = Node::open(config, network, Rc::new(disk), seed).await.unwrap();
    let error = node.run(listener).await;
    // A mutated request can remove the node, or give its name to another one.
    assert!(
        matches!(
            error,
            NodeError::Removed | NodeError::WrongDirectory { .. } | NodeError::Duplicate { .. }
        ),
        "{error:?}"
    );
}

/// Mutated requests can make any request of the workload fail.
async fn run_client(client: Client) {
    for index in (0..8).cycle() {
        let offset = (index % 4 * STRIPE_BYTES + index * BLOCK_BYTES) as u64;
        let _: Result<(), VolumeError> = async {
            let volume = client.open_volume(VOLUME_NAME).await?;
            volume.write(offset, vec![1; PAGE_BYTES].into()).await?;
            volume.write(offset + 1, vec![2; PAGE_BYTES].into()).await?;
            for _ in 0..3 {
                volume.read(offset, BLOCK_BYTES).await?;
            }
            volume.list_extents(0, volume.size_bytes()).await?;
            volume.discard(offset, (index % 2 * BLOCK_BYTES) as u64).await
        }
        .await;
        sleep(Duration::from_millis(100)).await;
    }
}

async fn run_operator(admin: Admin) {
    for (index, node_name) in NODE_NAMES.into_iter().cycle().enumerate() {
        let snapshot = VolumeCommand::CreateSnapshot { snapshot_name: format!("snapshot-{index}") };
        for (node_command, volume_command) in [
            (NodeCommand::Drain, snapshot),
            (NodeCommand::CancelDrain, VolumeCommand::FORCED_DETACH),
        ] {
            let _ = admin.change_node(node_name, node_command).await;
            let _ = admin.change_volume(VOLUME_NAME, volume_command).await;
            let _ = admin.change_volume(VOLUME_NAME, VolumeCommand::Unlock).await;
            sleep(Duration::from_secs(2)).await;
        }
    }
}
