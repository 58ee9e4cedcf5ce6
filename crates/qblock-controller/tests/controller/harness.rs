//! Controllers on an in-memory network, with nodes that only send heartbeats and keep the state.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_controller::{MemoryLog, ServiceConfig};
use qblock_protocol::message::control::{
    AdminCommand, Administer, AttachWriter, ClaimChange, ClaimStatus, ClusterStatus, ControlError,
    ControlReply, Detach, FetchLatestState, GetStatus, Heartbeat, HolderRequest, NodeCommand,
    NodeDescription, NodeReport, PollSession, RegisterNode, RegisterNodeReply, ReportClaims,
    VolumeCommand,
};
use qblock_protocol::message::inspect::GetNodeReport;
use qblock_protocol::message::session::{
    FetchState, Hello, HelloReply, LogPosition, PushState, Witness,
};
use qblock_protocol::{
    AttachEpoch, ClaimId, ClusterState, GroupEntry, GroupId, HistoryId, Holder, Liveness, Member,
    Method, Revision, Role, StateUpdate, VolumeEntry, VolumeId, WriterId,
};
use qblock_quorum::{Cluster, ClusterConfig};
use qblock_rpc::{MemoryNetwork, Network, Router};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep};

pub const GIB: u64 = 1 << 30;
pub const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

thread_local! {
    /// The value in the `cluster.toml` of the running test.
    pub static GROUP_COUNT: Cell<u32> = const { Cell::new(16) };
    /// How far the controllers' wall clock is ahead.
    pub static CLOCK_OFFSET: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static START_TIME: Instant = Instant::now();
}

pub async fn run_test(test: impl Future<Output = ()>) {
    LocalSet::new().run_until(test).await;
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// A process that calls the controllers.
#[derive(Clone)]
pub struct Peer {
    pub network: Rc<dyn Network>,
    pub cluster: Rc<Cluster>,
}

impl Peer {
    pub fn new(network: &MemoryNetwork, role: Role, name: &str) -> Self {
        let network = network.create_endpoint(role, name);
        let config = ClusterConfig {
            controller_addresses: CONTROLLER_NAMES.map(String::from).into(),
            controller_timeout: Duration::from_secs(90),
            is_relay: role != Role::Node,
            ..ClusterConfig::default()
        };
        Self { cluster: Cluster::new(network.clone(), config, rand::random()), network }
    }

    pub async fn register_node(
        &self,
        request_id: u64,
        replaces: Option<Member>,
        description: NodeDescription,
    ) -> Result<Member, ControlError> {
        let history = self.cluster.state().summarize_history().filter(|history| history.has_map);
        let request = RegisterNode {
            request_id,
            replaces,
            description,
            history,
            group_count: GROUP_COUNT.get(),
        };
        let RegisterNodeReply { member, history_id } = self.call_leader(&request).await?;
        self.cluster
            .merge_state(StateUpdate { history_id: Some(history_id), ..Default::default() });
        Ok(member)
    }

    pub async fn call_leader<T, M>(&self, request: &M) -> Result<T, ControlError>
    where
        M: Method<Reply = ControlReply<T>>,
    {
        self.cluster.call_controller(request).await.unwrap()
    }
}

pub struct TestNode {
    pub peer: Peer,
    pub member: Member,
    pub description: NodeDescription,
    tasks: JoinSet<()>,
}

/// Describes `node-INDEX`, which is alone on its host and in its rack.
pub fn describe_node(index: usize) -> NodeDescription {
    let [address, host, rack] = ["node", "host", "rack"].map(|kind| format!("{kind}-{index}"));
    NodeDescription::new(address, host, rack, GIB)
}

impl TestNode {
    /// Registers a node whose name is its address.
    pub async fn register(network: &MemoryNetwork, description: NodeDescription) -> Self {
        let peer = Peer::new(network, Role::Node, &description.address);
        let member = peer.register_node(1, None, description.clone()).await.unwrap();
        Self { peer, member, description, tasks: JoinSet::new() }
    }

    pub fn create_heartbeat(&self, position: LogPosition) -> Heartbeat {
        Heartbeat {
            witness: Witness { member: self.member, position },
            description: self.description.clone(),
            previous_quota_bytes: None,
            known_revision: Revision::ZERO,
            highest_revision: Revision::ZERO,
            stored_revision: Revision::ZERO,
            omitted_volumes: Vec::new(),
            history: self.peer.cluster.state().summarize_history(),
            report: NodeReport::default(),
        }
    }

    pub fn start_tasks(&mut self) {
        let (peer, mut heartbeat) =
            (self.peer.clone(), self.create_heartbeat(LogPosition::default()));
        let (cluster, witness) = (peer.cluster.clone(), Some(heartbeat.witness));
        let router = Router::new(move |_| cluster.clone())
            .route::<Hello>(async move |cluster, _| HelloReply {
                witness,
                boot_id: 0,
                history_id: cluster.state().history_id(),
            })
            .route::<GetNodeReport>(async |_, _| NodeReport {
                is_confirmed: true,
                ..Default::default()
            })
            .route::<FetchState>(async |cluster, request| {
                cluster.sign_update(&cluster.state().create_update(request.known_revision))
            })
            .route::<PushState>(async |cluster, request| _ = cluster.merge_state(request.update));
        self.tasks
            .spawn_local(router.serve(peer.network.listen(&self.description.address).unwrap()));
        self.tasks.spawn_local(async move {
            loop {
                heartbeat.known_revision = peer.cluster.state().revision();
                heartbeat.stored_revision = heartbeat.known_revision;
                heartbeat.highest_revision = peer.cluster.state().highest_revision();
                heartbeat.history = peer.cluster.state().summarize_history();
                if let Ok(Ok(mut reply)) = peer.cluster.call_controller(&heartbeat).await {
                    peer.cluster.merge_state(reply.take_update());
                }
                sleep(Duration::from_millis(500)).await;
            }
        });
    }

    pub async fn stop_tasks(&mut self) {
        self.tasks.shutdown().await;
    }
}

pub struct TestAdmin(pub Peer);

impl TestAdmin {
    pub fn new(network: &MemoryNetwork) -> Self {
        Self(Peer::new(network, Role::Admin, "admin"))
    }

    pub async fn run_command(
        &self,
        command: AdminCommand,
    ) -> Result<Option<VolumeId>, ControlError> {
        let mut request = Administer::new(0, command);
        loop {
            request.request_id = self.0.cluster.generate_random();
            let reply = self.0.call_leader(&request).await?;
            if !reply.needs_fence {
                return Ok(reply.volume_id);
            }
            // These nodes accept no writes, so they need no fence.
            request.stored_fence = reply.get_fence();
        }
    }

    pub async fn create_volume(&self, name: &str) -> VolumeId {
        self.run_command(build_creation(name, false)).await.unwrap().unwrap()
    }

    pub async fn change_volume(
        &self,
        name: &str,
        command: VolumeCommand,
    ) -> Result<(), ControlError> {
        self.run_command(AdminCommand::Volume { name: name.into(), command }).await.map(drop)
    }

    pub async fn create_snapshot(&self, name: &str, snapshot_name: &str) {
        let command = VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.into() };
        self.change_volume(name, command).await.unwrap();
    }

    pub async fn change_node(&self, name: &str, command: NodeCommand) -> Result<(), ControlError> {
        self.run_command(AdminCommand::Node { name: name.into(), command }).await.map(drop)
    }

    pub async fn fetch_state(&self) -> ClusterState {
        self.0
            .call_leader(&FetchLatestState { known_revision: Revision::ZERO })
            .await
            .unwrap()
            .decode()
            .into()
    }

    pub async fn fetch_volume(&self, name: &str) -> Arc<VolumeEntry> {
        self.fetch_state().await.find_volume(name).unwrap().clone()
    }

    pub async fn fetch_status(&self) -> Result<ClusterStatus, ControlError> {
        self.0.call_leader(&GetStatus { known_revision: Revision::ZERO }).await
    }
}

pub fn build_creation(name: &str, is_multi_attach: bool) -> AdminCommand {
    AdminCommand::CreateVolume {
        name: name.into(),
        size_bytes: GIB,
        is_multi_attach,
        is_incomplete: false,
    }
}

/// One client session of a gateway.
pub struct TestSession {
    pub peer: Peer,
    pub holder: Holder,
    pub is_read_only: bool,
    report_sequence: Cell<u64>,
}

impl TestSession {
    /// Reports the status of the gateway's claim on the head, and returns the volume's entry.
    pub async fn report_claim(
        &self,
        volume_id: VolumeId,
        status: ClaimStatus,
    ) -> Result<Arc<VolumeEntry>, ControlError> {
        let request = FetchLatestState { known_revision: Revision::ZERO };
        let state = ClusterState::from(self.peer.call_leader(&request).await?.decode());
        let volume = state.get_volume(volume_id).unwrap();
        let claim_id = self.find_claim_id(volume);
        let change = ClaimChange {
            claim_id: claim_id.unwrap_or_else(|| ClaimId::new(self.peer.cluster.generate_random())),
            volume_name: volume.name.clone(),
            snapshot_name: None,
            target: volume.find_target(None).unwrap(),
            status,
            client_history: Default::default(),
        };
        self.report_sequence.update(|sequence| sequence + 1);
        let (holder, sequence) = (self.holder.clone(), self.report_sequence.get());
        let report = ReportClaims {
            history_id: None,
            holder,
            sequence,
            is_read_only: self.is_read_only,
            is_gateway: false,
            changes: vec![change],
        };
        Ok(self.peer.call_leader(&report).await?.decode().volumes[0].clone())
    }

    pub fn find_claim_id(&self, volume: &VolumeEntry) -> Option<ClaimId> {
        let mut claims = volume.iter_head_claims();
        claims.find(|claim| claim.owner.name == self.holder.name).map(|claim| claim.claim_id)
    }

    /// Builds the request of a connection that has opened the bare name under `volume`.
    pub fn build_attach(&self, volume: &VolumeEntry) -> AttachWriter {
        AttachWriter {
            history_id: None,
            volume_id: volume.volume_id,
            holder: self.holder.clone(),
            expected_epoch: volume.attach_epoch,
            known_revision: volume.revision,
            keeps_epoch: false,
            writer_id: WriterId::Claim(self.find_claim_id(volume).unwrap()),
            open_revision: volume.revision,
        }
    }

    /// Opens the bare name and takes the next attach epoch.
    pub async fn attach_volume(&self, volume_id: VolumeId) -> Result<AttachEpoch, ControlError> {
        let mut volume = self.report_claim(volume_id, ClaimStatus::Opening).await?;
        loop {
            let reply = self.peer.call_leader(&self.build_attach(&volume)).await?;
            match reply.attach_epoch {
                Some(attach_epoch) => return Ok(attach_epoch),
                None => volume = reply.update.decode().volumes[0].clone(),
            }
        }
    }

    /// Runs `operation`, and passes the first request that this session receives to `answer`.
    pub async fn answer_request<T>(
        &self,
        operation: impl Future<Output = T>,
        answer: impl AsyncFnOnce(HolderRequest),
    ) -> T {
        let poll = PollSession {
            history_id: None,
            holder: self.holder.clone(),
            known_revision: Revision::MAX,
            known_request_ids: Vec::new(),
            confirmed_check_id: 0,
        };
        let polling = async {
            for _ in 0..10 {
                if let Some(&request) = self.peer.call_leader(&poll).await.unwrap().requests.first()
                {
                    return answer(request).await;
                }
            }
            panic!("the session received no request");
        };
        join(polling, operation).await.1
    }

    pub fn build_detach(&self, request: HolderRequest) -> Detach {
        let HolderRequest { volume_id, attach_epoch, .. } = request;
        Detach { volume_id, holder: self.holder.clone(), attach_epoch, is_clean: true }
    }
}

pub struct TestCluster {
    pub network: MemoryNetwork,
    pub admin: TestAdmin,
    pub nodes: Vec<TestNode>,
    pub log: MemoryLog,
    controllers: JoinSet<()>,
}

impl Deref for TestCluster {
    type Target = TestAdmin;

    fn deref(&self) -> &TestAdmin {
        &self.admin
    }
}

impl TestCluster {
    /// Starts the controllers and registers the nodes, which send no heartbeats.
    pub async fn register_nodes(descriptions: Vec<NodeDescription>, group_count: u32) -> Self {
        let network = MemoryNetwork::default();
        let (log, controllers) = start_controllers(&network, descriptions.len(), group_count);
        let nodes =
            descriptions.into_iter().map(|description| TestNode::register(&network, description));
        let nodes = join_all(nodes).await;
        Self { admin: TestAdmin::new(&network), network, nodes, log, controllers }
    }

    /// Starts `node_count` nodes in distinct racks, and returns once they have the map.
    pub async fn start(node_count: usize, group_count: u32) -> Self {
        let mut cluster =
            Self::register_nodes((0..node_count).map(describe_node).collect(), group_count).await;
        cluster.nodes.iter_mut().for_each(TestNode::start_tasks);
        cluster.wait_for_distribution().await;
        cluster
    }

    pub async fn replace_with_empty_controllers(&mut self) {
        self.controllers.shutdown().await;
        (self.log, self.controllers) =
            start_controllers(&self.network, self.nodes.len(), GROUP_COUNT.get());
    }

    /// Restarts all controllers together, which is when their disks can have been rolled back.
    pub async fn restart_controllers(&mut self) {
        self.controllers.shutdown().await;
        self.controllers = serve_log(&self.network, &self.log);
    }

    /// Waits until every running node has the placed groups and the current revision.
    pub async fn wait_for_distribution(&self) {
        wait_until("the nodes have the state", async || {
            self.nodes.iter().filter(|node| !node.tasks.is_empty()).all(|node| {
                let state = node.peer.cluster.state();
                state.group_count() > 0 && state.revision() == self.log.borrow_state().revision()
            })
        })
        .await;
    }

    pub fn create_session(&self, gateway_name: &str, session_id: u64) -> TestSession {
        let holder = Holder { name: gateway_name.into(), session_id };
        TestSession {
            peer: Peer::new(&self.network, Role::Gateway, gateway_name),
            holder,
            is_read_only: false,
            report_sequence: Cell::new(0),
        }
    }

    pub fn get_group(&self, group_id: GroupId) -> GroupEntry {
        *self.log.borrow_state().get_group(group_id).unwrap()
    }

    pub fn find_node_index(&self, member: Member) -> usize {
        self.nodes.iter().position(|node| node.member == member).unwrap()
    }

    pub fn get_liveness(&self, node_index: usize) -> Liveness {
        self.log.borrow_state().get_node(self.nodes[node_index].member.node_id).unwrap().liveness
    }

    pub async fn wait_for_liveness(&self, node_index: usize, expected: Liveness) {
        let description = format!("node-{node_index} is {expected:?}");
        wait_until(&description, async || self.get_liveness(node_index) == expected).await;
    }
}

fn start_controllers(
    network: &MemoryNetwork,
    node_count: usize,
    group_count: u32,
) -> (MemoryLog, JoinSet<()>) {
    GROUP_COUNT.set(group_count);
    let config = ServiceConfig {
        new_history_id: HistoryId::new(rand::random()),
        read_unix_time: Some(|| START_TIME.with(Instant::elapsed) + CLOCK_OFFSET.get()),
        ..ServiceConfig::new(node_count, group_count)
    };
    let log = MemoryLog::new(config, CONTROLLER_NAMES);
    let tasks = serve_log(network, &log);
    (log, tasks)
}

fn serve_log(network: &MemoryNetwork, log: &MemoryLog) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for name in CONTROLLER_NAMES {
        let endpoint = network.create_endpoint(Role::Controller, name);
        let listener = endpoint.listen(name).unwrap();
        tasks.spawn_local(log.clone().serve(endpoint, listener));
    }
    tasks
}
