//! Reads of one version from any copy, and storage of cached copies. Neither is a vote.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::block::{CacheCopy, ReadCopy, ReadThrough};
use qblock_protocol::{BlockKey, PageMask, Pages, Role, Version};
use qblock_store::SpaceClass;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use super::Session;
use crate::context::NodeContext;

/// After this time the client has turned to the members itself.
const FETCH_TIMEOUT: Duration = Duration::from_millis(100);

type CopyFetch = OnceCell<Option<Pages>>;

/// The blocks that this node is fetching. Concurrent readers of one block share a fetch.
#[derive(Default)]
pub(crate) struct CopyFetches(RefCell<BTreeMap<(BlockKey, Version), Weak<CopyFetch>>>);

impl CopyFetches {
    fn find_or_create_fetch(&self, key: BlockKey, version: Version) -> Rc<CopyFetch> {
        let mut fetches = self.0.borrow_mut();
        fetches.retain(|_, fetch| fetch.strong_count() > 0);
        let entry = fetches.entry((key, version)).or_default();
        let fetch = entry.upgrade().unwrap_or_default();
        *entry = Rc::downgrade(&fetch);
        fetch
    }
}

pub(super) async fn handle_read_copy(session: Rc<Session>, request: ReadCopy) -> Option<Pages> {
    let node = &session.node;
    let ReadCopy { key, version, pages: selection } = request;
    // A transfer between nodes must not renew the copy or evict the payload that clients read.
    if session.connection.peer().role == Role::Node {
        let pages = node.read_block_uncached(key, version).await.ok()?.select_pages(selection);
        node.record_transfer(&pages);
        return Some(pages);
    }
    let start_time = Instant::now();
    let pages = node.read_pages(key, version, selection).await.ok()?;
    node.pacer.record_foreground_latency(start_time.elapsed());
    record_copy_read(node, key, &pages);
    Some(pages)
}

pub(super) async fn handle_read_through(
    session: Rc<Session>,
    ReadThrough(request): ReadThrough,
) -> Option<Pages> {
    let node = &session.node;
    let ReadCopy { key, version, pages: selection } = request;
    if let Some(pages) = handle_read_copy(session.clone(), request).await {
        return Some(pages);
    }
    let fetch = node.copy_fetches.find_or_create_fetch(key, version);
    let block = fetch.get_or_init(|| fetch_copy(node, key, version)).await.as_ref()?;
    let pages = block.select_pages(selection);
    record_copy_read(node, key, &pages);
    Some(pages)
}

fn record_copy_read(node: &NodeContext, key: BlockKey, pages: &Pages) {
    node.record_read(key.volume_id, pages.data().len());
    node.counters.borrow_mut().copy_read_count += 1;
}

/// Reads a whole block from the nearest responsive member, and stores it if there is space.
async fn fetch_copy(node: &NodeContext, key: BlockKey, version: Version) -> Option<Pages> {
    let cluster = &node.cluster;
    let (_, is_remote, _, node_id) = {
        let state = cluster.state();
        let voters = state.get_group(node.compute_group_id(key))?.iter_voters();
        let ranks = voters.filter_map(|voter| {
            let is_remote =
                !state.get_node(voter.node_id)?.is_in_rack(&node.config.description.rack);
            let is_suspected = cluster.is_node_suspected(voter.node_id);
            let rank = (is_suspected, is_remote, cluster.generate_random(), voter.node_id);
            (node.membership.get_member() != Some(voter)).then_some(rank)
        });
        ranks.min()?
    };
    let request = ReadCopy { key, version, pages: PageMask::ALL };
    let reply = timeout(FETCH_TIMEOUT, cluster.read_copy(&[node_id], &request)).await;
    let pages = reply.inspect_err(|_| cluster.mark_node_slow(node_id)).ok()??;
    if is_remote {
        node.counters.borrow_mut().cross_rack_fetched_bytes += pages.data().len() as u64;
    }
    store_copy(node, key, version, &pages).await;
    Some(pages)
}

pub(super) async fn handle_cache_copy(session: Rc<Session>, request: CacheCopy) -> bool {
    let node = &session.node;
    let CacheCopy { key, version, pages } = request;
    if node.store.has_payload(key, version) {
        return true;
    }
    version.sequence > 0
        && pages.verify(key).is_ok()
        && store_copy(node, key, version, &pages).await
}

/// Returns whether the node holds the verified block `pages` afterwards.
async fn store_copy(node: &NodeContext, key: BlockKey, version: Version, pages: &Pages) -> bool {
    // Renewing an existing copy needs no slot.
    let mut reservation = node.store.reserve(SpaceClass::Cached, 1).await.unwrap_or_default();
    node.wait_for_log_space(2, 0).await;
    if !node.is_reachable(key) {
        return false;
    }
    let is_held =
        node.store.insert_cached_copy(key, version, pages, &mut reservation).unwrap_or(false);
    node.counters.borrow_mut().cached_copy_count += u64::from(is_held);
    node.check_high_water();
    is_held
}
