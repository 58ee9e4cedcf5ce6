//! Reads of one version from any copy, and storage of cached copies. Neither is a vote.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::block::{CacheCopy, CopyStatus, ReadCopy, ReadThrough, VerifyCopy};
use qblock_protocol::message::change::ReadUnverifiedCopy;
use qblock_protocol::{BlockKey, PageMask, Pages, Role, Version};
use qblock_store::{ReadError, Reservation, SpaceClass};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::membership::is_copy_trusted;
use crate::replica::Replica;

/// After this time the client has turned to the members itself.
const FETCH_TIMEOUT: Duration = Duration::from_millis(100);

type CopyFetch = OnceCell<Option<Pages>>;

pub(super) struct CopyServer {
    replica: Rc<Replica>,
    /// The blocks that this node is fetching. Concurrent readers of one block share a fetch.
    fetches: RefCell<BTreeMap<(BlockKey, Version), Weak<CopyFetch>>>,
}

impl CopyServer {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        Rc::new(Self { replica, fetches: RefCell::default() })
    }

    fn find_or_create_fetch(&self, key: BlockKey, version: Version) -> Rc<CopyFetch> {
        let mut fetches = self.fetches.borrow_mut();
        fetches.retain(|_, fetch| fetch.strong_count() > 0);
        let entry = fetches.entry((key, version)).or_default();
        let fetch = entry.upgrade().unwrap_or_default();
        *entry = Rc::downgrade(&fetch);
        fetch
    }
}

pub(super) async fn handle_read_copy(
    replica: &Replica,
    role: Role,
    request: ReadCopy,
) -> Option<Pages> {
    let ReadCopy { key, version, pages: selection } = request;
    is_copy_trusted(replica, key).then_some(())?;
    if role == Role::Node {
        return read_for_transfer(replica, request).await;
    }
    let start_time = Instant::now();
    let pages = replica.entries.read_pages(key, version, selection).await.ok()?;
    replica.pacer.record_foreground_latency(start_time.elapsed());
    record_copy_read(replica, key, &pages);
    Some(pages)
}

pub(super) async fn handle_read_unverified_copy(
    replica: &Replica,
    ReadUnverifiedCopy { key, version }: ReadUnverifiedCopy,
) -> Option<Pages> {
    read_for_transfer(replica, ReadCopy { key, version, pages: PageMask::ALL }).await
}

/// A transfer between nodes must not renew the copy or evict the payload that clients read.
async fn read_for_transfer(replica: &Replica, request: ReadCopy) -> Option<Pages> {
    let block = replica.entries.read_block_uncached(request.key, request.version).await.ok()?;
    let pages = block.select_pages(request.pages);
    replica.activity.record_transfer(&pages);
    Some(pages)
}

pub(crate) async fn handle_verify_copy(replica: &Replica, request: VerifyCopy) -> CopyStatus {
    match replica.entries.read_block_uncached(request.key, request.version).await {
        Ok(block) => CopyStatus::Intact { content_hash: block.compute_content_hash() },
        Err(ReadError::Damaged { is_io_error: true, .. }) => CopyStatus::Unreadable,
        Err(ReadError::Damaged { .. } | ReadError::NotFound { .. }) => CopyStatus::Absent,
    }
}

pub(super) async fn handle_read_through(
    server: &CopyServer,
    ReadThrough(request): ReadThrough,
) -> Option<Pages> {
    let replica = &*server.replica;
    let ReadCopy { key, version, pages: selection } = request;
    if let Some(pages) = handle_read_copy(replica, Role::Gateway, request).await {
        return Some(pages);
    }
    let fetch = server.find_or_create_fetch(key, version);
    let block = fetch.get_or_init(|| fetch_copy(replica, key, version)).await.as_ref()?;
    let pages = block.select_pages(selection);
    record_copy_read(replica, key, &pages);
    Some(pages)
}

fn record_copy_read(replica: &Replica, key: BlockKey, pages: &Pages) {
    replica.activity.record_read(key.volume_id, pages.data().len());
    replica.counters.borrow_mut().copy_read_count += 1;
}

/// Reads a whole block from the nearest responsive member, and stores it if there is space.
async fn fetch_copy(replica: &Replica, key: BlockKey, version: Version) -> Option<Pages> {
    let cluster = &replica.cluster;
    let (_, is_remote, _, node_id) = {
        let state = cluster.state();
        let own_rack = &state.get_node(replica.identity.get_member()?.node_id)?.rack;
        let voters = state.get_group(replica.voter.compute_group_id(key))?.iter_voters();
        let ranks = voters.filter_map(|voter| {
            let is_remote = !state.get_node(voter.node_id)?.is_in_rack(own_rack);
            let is_suspected = cluster.is_node_suspected(voter.node_id);
            let rank = (is_suspected, is_remote, cluster.generate_random(), voter.node_id);
            (replica.identity.get_member() != Some(voter)).then_some(rank)
        });
        ranks.min()?
    };
    let request = ReadCopy { key, version, pages: PageMask::ALL };
    let reply = timeout(FETCH_TIMEOUT, cluster.read_copy(&[node_id], &request)).await;
    let pages = reply.inspect_err(|_| cluster.mark_node_slow(node_id)).ok()??;
    if is_remote {
        replica.counters.borrow_mut().cross_rack_fetched_bytes += pages.data().len() as u64;
    }
    store_copy(replica, key, version, &pages, reserve_cached_slot(replica).await).await;
    Some(pages)
}

pub(super) async fn handle_cache_copy(replica: &Replica, request: CacheCopy) -> bool {
    let CacheCopy { key, version, pages } = request;
    if replica.store.has_payload(key, version) {
        return true;
    }
    if version.sequence == 0 || pages.verify(key).is_err() {
        return false;
    }
    let reservation = reserve_cached_slot(replica).await;
    // No read waits for this copy, so no frame of a client's write need hold or await it.
    let block = (reservation.slot_count() > 0).then_some(&pages);
    let _written = replica.store.write_blocks_ahead(block.as_slice()).await;
    store_copy(replica, key, version, &pages, reservation).await
}

/// The result may be empty, because renewing an existing copy needs no slot.
async fn reserve_cached_slot(replica: &Replica) -> Reservation {
    replica.store.reserve(SpaceClass::Cached, 1).await.unwrap_or_default()
}

/// Returns whether the node holds the verified block `pages` afterwards.
async fn store_copy(
    replica: &Replica,
    key: BlockKey,
    version: Version,
    pages: &Pages,
    mut reservation: Reservation,
) -> bool {
    replica.log.wait_for_space(2, 0).await;
    if !replica.entries.is_reachable(key) {
        return false;
    }
    let is_held =
        replica.store.insert_cached_copy(key, version, pages, &mut reservation).unwrap_or(false);
    replica.counters.borrow_mut().cached_copy_count += u64::from(is_held);
    replica.entries.check_high_water();
    is_held
}
