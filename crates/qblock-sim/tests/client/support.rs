use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use qblock_client::{Client, ClientConfig, ErrorKind, Volume, VolumeError};
use qblock_protocol::message::block::ReservationOwner;
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::{BlockIndex, BlockKey, ClusterId, Method, VolumeEntry};
use qblock_sim::{Cluster, ClusterOptions};
use qblock_store::StoreConfig;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::time::Instant;

pub const PAGE: u64 = 4 << 10;
pub const BLOCK: u64 = 64 << 10;
pub const STRIPE: u64 = 1 << 20;
pub const VOLUME_BYTES: u64 = 1 << 40;
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns options with one rack per node.
pub fn create_options(node_slot_counts: &[u32]) -> ClusterOptions {
    ClusterOptions {
        node_slot_counts: node_slot_counts.to_vec(),
        rack_count: node_slot_counts.len(),
        group_count: 16,
        gateway_count: 0,
        ..ClusterOptions::default()
    }
}

pub fn get_share_slots() -> u32 {
    StoreConfig::with_slot_count(ClusterId::ZERO, 1, 48, 0).reserve_share_slots
}

pub fn create_config(name: &str) -> ClientConfig {
    ClientConfig { name: name.to_owned(), ..ClientConfig::default() }
}

/// Runs `scenario` with a client in `rack-0` that has opened the new 1 TiB volume `disk`.
pub fn run_scenario(
    options: ClusterOptions,
    config: ClientConfig,
    scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume),
) {
    Cluster::run(options, async |cluster| {
        create_volume(&cluster, "disk", false).await;
        let client = cluster.connect_client("rack-0", config);
        scenario(&cluster, &client, client.open_volume("disk").await.unwrap()).await;
    });
}

/// Like [`run_scenario`], on three nodes with ample space.
pub fn run_on_three_nodes(scenario: impl AsyncFnOnce(&Rc<Cluster>, &Client, Volume)) {
    run_scenario(create_options(&[400; 3]), create_config("first"), scenario);
}

pub async fn create_volume(cluster: &Cluster, name: &str, is_multi_attach: bool) {
    let (name, size_bytes) = (name.to_owned(), VOLUME_BYTES);
    let command =
        AdminCommand::CreateVolume { name, size_bytes, is_multi_attach, is_incomplete: false };
    cluster.administer(command).await.unwrap();
}

pub async fn create_snapshot(cluster: &Cluster, name: &str, snapshot_name: &str) {
    let command = VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.into() };
    cluster.administer_volume(name, command).await.unwrap();
}

/// Clones a new snapshot of `name`, which is called like the clone.
pub async fn create_clone(cluster: &Cluster, name: &str, clone_name: &str) {
    create_snapshot(cluster, name, clone_name).await;
    let (snapshot_name, clone_name) = (clone_name.into(), clone_name.into());
    let command = VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
    cluster.administer_volume(name, command).await.unwrap();
}

/// Opens `export` through a new client.
pub async fn open_as(cluster: &Cluster, client_name: &str, export: &str) -> Volume {
    cluster.connect_client("rack-1", create_config(client_name)).open_volume(export).await.unwrap()
}

pub fn generate_data(seed: u64, length: u64) -> Bytes {
    let mut data = vec![0; length as usize];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Writes data that depends on `seed`, and returns it.
pub async fn write_data(volume: &Volume, offset: u64, length: u64, seed: u64) -> Bytes {
    let data = generate_data(seed, length);
    volume.write(offset, data.clone()).await.unwrap();
    data
}

pub async fn assert_content(volume: &Volume, offset: u64, expected: &[u8]) {
    let actual = volume.read_bytes(offset, expected.len()).await.unwrap();
    let find_mismatch = || actual.iter().zip(expected).position(|(left, right)| left != right);
    assert!(actual == expected, "{volume:?} offset={offset} mismatch_index={:?}", find_mismatch());
}

pub async fn assert_zeros(volume: &Volume, offset: u64, length: u64) {
    assert_content(volume, offset, &vec![0; length as usize]).await;
}

pub fn get_error_kind<T>(result: Result<T, VolumeError>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

pub fn get_entry(cluster: &Cluster, volume: &Volume) -> VolumeEntry {
    VolumeEntry::clone(cluster.borrow_state().get_volume(volume.volume_id()).unwrap())
}

/// Makes the running nodes free all space that they keep for the holder of `volume`, without fencing it.
pub async fn release_retained_space(cluster: &Cluster, volume: &Volume) {
    let session_id = get_entry(cluster, volume).holder.unwrap().session_id;
    let request = ReservationOwner { session_id, connection_id: u64::MAX }.to_final_release();
    let admin = cluster.connect_admin();
    admin.fetch_state().await.unwrap();
    for node in cluster.list_running_nodes() {
        admin.cluster().call_node(node.get_member().unwrap().node_id, &request).await.unwrap();
    }
}

pub fn get_head_key(cluster: &Cluster, volume: &Volume, offset: u64) -> BlockKey {
    let VolumeEntry { volume_id, head_layer_id: layer_id, .. } = get_entry(cluster, volume);
    BlockKey { volume_id, block_index: BlockIndex::new((offset / BLOCK) as u32), layer_id }
}

pub fn count_required_slots(cluster: &Cluster) -> u32 {
    cluster.list_running_nodes().iter().map(|node| node.store().get_usage().required_slots).sum()
}

/// Requests of one type with their receivers.
pub type RequestLog<M> = Rc<RefCell<Vec<(Rc<str>, M)>>>;

/// Records the later requests of type `M` from the client `first`.
pub fn record_requests<M: Method>(cluster: &Cluster) -> RequestLog<M> {
    let log = RequestLog::default();
    let shared_log = log.clone();
    cluster.network().add_observer(move |message| {
        let request = message.decode_request().filter(|_| message.is_from("first"));
        shared_log.borrow_mut().extend(request.map(|request| (message.receiver.clone(), request)));
    });
    log
}

/// Returns the virtual time that `future` takes.
pub async fn measure_duration<T>(future: impl Future<Output = T>) -> Duration {
    let start_time = Instant::now();
    future.await;
    start_time.elapsed()
}
