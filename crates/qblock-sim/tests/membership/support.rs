use std::ops::Range;
use std::time::Duration;

use qblock_protocol::message::control::{AdminCommand, NodeCommand, Setting};
use qblock_protocol::{BlockState, GroupEntry, GroupId, Method, PAGES_PER_BLOCK};
use qblock_sim::{Cluster, RuleAction, RuleId, wait_until};
use qblock_store::{DATA_FILE_NAME, SpaceUsage};

pub const VOLUME: &str = "disk";
pub const WRITER: &str = "gateway-0";
pub const READER: &str = "gateway-1";
/// The only group of a cluster with default options.
pub const GROUP_ID: GroupId = GroupId::ZERO;
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// Virtual time for which a test watches for an event that must not happen.
pub const OBSERVATION_PERIOD: Duration = Duration::from_secs(30);
/// The pages of two whole blocks, whose frame has no copy of them.
pub const TWO_BLOCKS: Range<u64> = 0..2 * PAGES_PER_BLOCK as u64;

/// The nodes of a default cluster, named for their roles when the third member is replaced.
pub struct Roles {
    pub first: String,
    pub second: String,
    pub leaving: String,
    pub joining: String,
}

pub async fn create_volume_and_assign_roles(cluster: &Cluster) -> Roles {
    cluster.create_volume(VOLUME, false).await.unwrap();
    let members = cluster.list_member_names(GROUP_ID);
    let joining =
        cluster.list_node_names().into_iter().find(|name| !members.contains(name)).unwrap();
    let [first, second, leaving] = members;
    Roles { first, second, leaving, joining }
}

pub fn get_first_page(block_index: u64) -> Range<u64> {
    let page_index = block_index * PAGES_PER_BLOCK as u64;
    page_index..page_index + 1
}

pub async fn write_block(cluster: &Cluster, block_index: u64) -> u64 {
    cluster.write(WRITER, VOLUME, get_first_page(block_index)).await.unwrap()
}

pub async fn discard_block(cluster: &Cluster, volume: &str, block_index: u64) {
    let page_index = get_first_page(block_index).start;
    cluster.discard(WRITER, volume, page_index..page_index + PAGES_PER_BLOCK as u64).await.unwrap();
}

pub async fn read_block(cluster: &Cluster, gateway: &str, block_index: u64) -> u64 {
    cluster.read(gateway, VOLUME, get_first_page(block_index)).await.unwrap()[0]
}

pub async fn drain_node(cluster: &Cluster, name: &str) {
    cluster.administer_node(name, NodeCommand::Drain).await.unwrap();
}

pub async fn set_slot_count(cluster: &Cluster, name: &str, slot_count: u32) {
    let quota_bytes = cluster.compute_quota_bytes(slot_count);
    cluster.administer_node(name, NodeCommand::SetQuota { quota_bytes }).await.unwrap();
}

pub async fn shorten_grace_period(cluster: &Cluster) {
    let setting = Setting::ReplacementGracePeriod(Duration::from_secs(5));
    cluster.administer(AdminCommand::ChangeSetting(setting)).await.unwrap();
}

pub fn kill_controllers(cluster: &Cluster) {
    cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
}

pub fn drop_requests<M: Method>(cluster: &Cluster, receiver: &str) -> RuleId {
    let receiver = receiver.to_owned();
    cluster.network().add_rule(RuleAction::Drop, move |message| {
        message.is_request::<M>() && message.is_to(&receiver)
    })
}

/// Damages the first page of the two blocks that the node `name` wrote last, which have its highest slots.
pub fn damage_last_blocks(cluster: &Cluster, name: &str) {
    let page_offsets = &cluster.get_disk(name).list_nonzero_pages()[DATA_FILE_NAME];
    for &offset_bytes in page_offsets.rchunks(PAGES_PER_BLOCK).take(2).map(|block| &block[0]) {
        cluster.flip_bit(name, DATA_FILE_NAME, offset_bytes, 0);
    }
}

pub fn get_group(cluster: &Cluster) -> GroupEntry {
    *cluster.borrow_state().get_group(GROUP_ID).unwrap()
}

pub fn get_usage(cluster: &Cluster, name: &str) -> SpaceUsage {
    cluster.get_node(name).unwrap().store().get_usage()
}

pub fn list_states(cluster: &Cluster, name: &str) -> Vec<BlockState> {
    let entries = cluster.get_node(name).map(|node| node.list_entries(GROUP_ID));
    entries.into_iter().flatten().map(|(_, state)| state).collect()
}

/// Returns the total of the running nodes' counters whose names start with `prefix`.
pub fn sum_counters(cluster: &Cluster, prefix: &str) -> u64 {
    let nodes = cluster.list_running_nodes();
    let counters = nodes.iter().flat_map(|node| node.get_report().counters);
    counters.filter(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value).sum()
}

#[track_caller]
pub fn wait_until_true(condition: impl Fn() -> bool) -> impl Future<Output = ()> {
    wait_until(TIMEOUT, move || condition().then_some(()).ok_or("the condition is false".into()))
}

pub async fn wait_until_member(cluster: &Cluster, name: &str) {
    wait_until(TIMEOUT, || {
        let members = cluster.list_member_names(GROUP_ID);
        members.contains(&name.into()).then_some(()).ok_or(format!("{name} is not in {members:?}"))
    })
    .await;
}

pub async fn wait_for_reason(cluster: &Cluster, expected_text: &str) {
    wait_until(TIMEOUT, || {
        let nodes = cluster.list_running_nodes();
        let reasons = Vec::from_iter(nodes.iter().flat_map(|node| node.get_report().wait_reasons));
        let is_found = reasons.iter().any(|reason| reason.contains(expected_text));
        is_found.then_some(()).ok_or(format!("expected_text={expected_text:?} reasons={reasons:?}"))
    })
    .await;
}
