//! Reads of one version from any copy, and storage of cached copies. Neither is a vote.

use std::rc::Rc;

use qblock_protocol::message::block::{CacheCopy, ReadCopy};
use qblock_protocol::{Pages, Role};
use qblock_store::SpaceClass;
use tokio::time::Instant;

use super::Session;

pub(super) async fn handle_read_copy(session: Rc<Session>, request: ReadCopy) -> Option<Pages> {
    let node = &session.node;
    let ReadCopy { key, version, pages: selection } = request;
    // A transfer between nodes must not renew the copy or evict the payload that clients read.
    if session.connection.peer().role == Role::Node {
        return Some(node.read_block_uncached(key, version).await.ok()?.select_pages(selection));
    }
    let start_time = Instant::now();
    let pages = node.read_pages(key, version, selection).await.ok()?;
    node.pacer.record_foreground_latency(start_time.elapsed());
    node.record_read(key.volume_id, pages.data().len());
    node.counters.borrow_mut().copy_read_count += 1;
    Some(pages)
}

pub(super) async fn handle_cache_copy(session: Rc<Session>, request: CacheCopy) -> bool {
    let node = &session.node;
    let CacheCopy { key, version, pages } = request;
    if node.store.has_payload(key, version) {
        return true;
    }
    if version.sequence == 0 || pages.verify(key).is_err() {
        return false;
    }
    // Renewing an existing copy needs no slot.
    let mut reservation = node.store.reserve(SpaceClass::Cached, 1).await.unwrap_or_default();
    node.wait_for_log_space(2, 0).await;
    if !node.is_reachable(key) {
        return false;
    }
    let is_held =
        node.store.insert_cached_copy(key, version, &pages, &mut reservation).unwrap_or(false);
    node.counters.borrow_mut().cached_copy_count += u64::from(is_held);
    node.check_high_water();
    is_held
}
