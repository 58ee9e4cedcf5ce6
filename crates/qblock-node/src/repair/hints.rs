//! Tells a partner which writes it missed, as reported by commit marks.
//!
//! Hints are kept in memory only. Digest comparison finds the writes whose hints are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::repair::ReportMissed;
use qblock_protocol::{BlockKey, NodeId};
use tokio::time::sleep;

use super::synchronize_keys;
use crate::context::NodeContext;
use crate::entries::LISTING_PAGE_SIZE;
use crate::service::Session;

/// Further hints for a partner are discarded. This many take about 1 MiB.
const MAX_HINTS_PER_PARTNER: usize = 64 * 1024;
/// Hints are collected for this fraction of `retry_delay`, in which the writer can still resend.
const BATCH_DELAY_DIVISOR: u32 = 10;

pub(super) type Hints = BTreeMap<NodeId, BTreeSet<BlockKey>>;

impl NodeContext {
    pub fn queue_hint(&self, partner_id: NodeId, key: BlockKey) {
        if self.is_partner(partner_id, key) {
            let mut hints = self.repair.hints.borrow_mut();
            let keys = hints.entry(partner_id).or_default();
            if keys.len() < MAX_HINTS_PER_PARTNER && keys.insert(key) {
                self.repair.hint_queued.notify_one();
            }
        }
    }

    fn is_partner(&self, partner_id: NodeId, key: BlockKey) -> bool {
        self.get_voting_group(self.compute_group_id(key))
            .is_some_and(|group| self.list_voting_partners(&group).contains(&partner_id))
    }
}

pub(crate) async fn run_hint_delivery(node: Rc<NodeContext>) {
    loop {
        node.repair.hint_queued.notified().await;
        sleep(node.config.retry_delay / BATCH_DELAY_DIVISOR).await;
        loop {
            let partner_ids: Vec<_> = node.repair.hints.borrow().keys().copied().collect();
            let deliveries =
                partner_ids.into_iter().map(|partner_id| deliver_hints(&node, partner_id));
            let is_complete = !join_all(deliveries).await.contains(&false);
            node.repair.hints.borrow_mut().retain(|_, keys| !keys.is_empty());
            if is_complete {
                break;
            }
            sleep(node.add_jitter(node.config.retry_delay)).await;
        }
    }
}

/// Sends as many hints as are queued for the partner now. Returns whether it took them all.
async fn deliver_hints(node: &NodeContext, partner_id: NodeId) -> bool {
    let pop_hint = || node.repair.hints.borrow_mut().get_mut(&partner_id)?.pop_first();
    let hint_count = node.repair.hints.borrow().get(&partner_id).map_or(0, BTreeSet::len);
    let mut deferred_keys = Vec::new();
    for _ in 0..hint_count.div_ceil(LISTING_PAGE_SIZE) {
        let Some(member) = node.membership.get_member() else { return false };
        let keys = (std::iter::from_fn(pop_hint).take(LISTING_PAGE_SIZE))
            .filter(|&key| node.is_partner(partner_id, key))
            .collect();
        let mut request = ReportMissed { sender_id: member.node_id, keys };
        if request.keys.is_empty() {
            continue;
        }
        let Ok(keys) = node.cluster.call_node(partner_id, &request).await else {
            deferred_keys.extend(mem::take(&mut request.keys));
            break;
        };
        let delivered_count = request.keys.len().saturating_sub(keys.len());
        node.counters.borrow_mut().delivered_hint_count += delivered_count as u64;
        deferred_keys.extend(keys);
    }
    deferred_keys.iter().for_each(|&key| node.queue_hint(partner_id, key));
    deferred_keys.is_empty()
}

pub(super) async fn handle_report_missed(
    session: Rc<Session>,
    request: ReportMissed,
) -> Vec<BlockKey> {
    let node = &session.node;
    let (mut keys, mut deferred_keys): (Vec<_>, Vec<_>) = (request.keys.into_iter())
        .take(LISTING_PAGE_SIZE)
        .partition(|&key| node.get_voting_group(node.compute_group_id(key)).is_some());
    if synchronize_keys(node, request.sender_id, &keys).await.is_err() {
        deferred_keys.append(&mut keys);
    }
    deferred_keys
}
