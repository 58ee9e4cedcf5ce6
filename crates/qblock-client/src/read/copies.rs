//! Cached copies on the nodes of the client's rack.

use std::rc::Rc;

use qblock_protocol::message::block::{CacheCopy, ReadCopy, ReadThrough};
use qblock_protocol::{BlockKey, Liveness, NodeEntry, NodeId, NodeMode, Pages};
use qblock_quorum::ReadTarget;
use tokio::task::spawn_local;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::Reader;
use super::cache::{LocatedRecord, ReadPlan};

const MAX_PENDING_OFFERS: usize = 256;
/// A copy is bypassed while its node has this many more pending calls than the least busy member.
const MAX_EXTRA_PENDING_CALLS: usize = 16;
/// Multiple of the hedge delay for a node that may have to connect to a member and read its disk.
const READ_THROUGH_DELAY_FACTOR: u32 = 4;

impl Reader<'_> {
    /// Selects the node for a block's copy by rendezvous hashing. The clients of a rack thus share
    /// one copy of each block, and a popular stripe is spread over the whole rack.
    pub(super) fn select_copy_node(self, key: BlockKey) -> Option<NodeId> {
        let cluster = &self.context.cluster;
        let state = cluster.state();
        let rack = cluster.config().rack.as_ref().filter(|_| state.settings().read_copies)?;
        let group = state.get_group(key.compute_group_id(state.group_count()))?;
        // A head has few readers, so a member in the rack serves them as well as a copy would.
        if self.target == ReadTarget::Head
            && group.iter_voters().any(|voter| cluster.is_in_own_rack(voter.node_id))
        {
            return None;
        }
        let compute_score = |node: &&NodeEntry| {
            let fields = [key.volume_id.get(), key.block_index.get(), node.node_id.get()];
            xxh3_64(fields.map(u32::to_le_bytes).as_flattened())
        };
        let nodes = state.iter_nodes().filter(|node| {
            node.is_in_rack(rack) && node.mode == NodeMode::Active && node.liveness == Liveness::Up
        });
        nodes.max_by_key(compute_score).map(|node| node.node_id)
    }

    /// Returns whether `node_id` is likely to supply a block of `key`'s group as fast as a member.
    pub(super) fn is_copy_node_usable(self, node_id: NodeId, key: BlockKey) -> bool {
        let cluster = &self.context.cluster;
        let state = cluster.state();
        let group = state.get_group(key.compute_group_id(state.group_count()));
        let member_call_count = (group.into_iter().flat_map(|group| group.iter_voters()))
            .filter(|voter| !cluster.is_node_suspected(voter.node_id))
            .map(|voter| cluster.count_pending_calls(voter.node_id))
            .min();
        let max_call_count = member_call_count.unwrap_or(0) + MAX_EXTRA_PENDING_CALLS;
        state.settings().read_copies
            && !cluster.is_node_suspected(node_id)
            && cluster.count_pending_calls(node_id) <= max_call_count
            && cluster.connect_node(node_id).is_ok_and(|connection| connection.is_ready())
    }

    /// Returns verified pages, or `None` if the node lacks them or exceeds the hedge delay.
    pub(super) async fn read_rack_copy(
        self,
        node_id: NodeId,
        (key, record): LocatedRecord,
        plan: &ReadPlan,
    ) -> Option<Pages> {
        let cluster = &self.context.cluster;
        let request = ReadCopy { key, version: record.version, pages: plan.mask };
        let reply = if plan.is_read_through {
            let delay = cluster.get_hedge_delay() * READ_THROUGH_DELAY_FACTOR;
            timeout(delay, cluster.call_node(node_id, &ReadThrough(request))).await
        } else {
            timeout(cluster.get_hedge_delay(), cluster.call_node(node_id, &request)).await
        };
        let reply = reply.inspect_err(|_| cluster.mark_node_slow(node_id)).ok()?;
        let pages = reply.ok().flatten().filter(|pages| pages.verify(key).is_ok());
        let history_key = (self.volume_id, self.target, key.block_index);
        let holder_id = pages.is_some().then_some(node_id);
        self.context.read_cache.borrow_mut().set_copy_node(history_key, (key, record), holder_id);
        pages
    }

    /// Offers a whole block to `node_id` in the background, unless too many offers are pending.
    pub(super) fn offer_copy(self, node_id: NodeId, (key, record): LocatedRecord, pages: &Pages) {
        let pending_count = &mut self.context.read_cache.borrow_mut().pending_offer_count;
        if *pending_count >= MAX_PENDING_OFFERS || self.context.cluster.is_node_suspected(node_id) {
            return;
        }
        *pending_count += 1;
        let context = Rc::clone(self.context);
        let history_key = (self.volume_id, self.target, key.block_index);
        let request = CacheCopy { key, version: record.version, pages: pages.clone() };
        spawn_local(async move {
            let is_stored = context.cluster.call_node(node_id, &request).await.unwrap_or(false);
            context.counters.borrow_mut().created_copy_count += u64::from(is_stored);
            let mut cache = context.read_cache.borrow_mut();
            cache.pending_offer_count -= 1;
            cache.set_copy_node(history_key, (key, record), is_stored.then_some(node_id));
        });
    }
}
