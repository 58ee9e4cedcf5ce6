//! Tells a partner which writes it missed, as reported by commit marks.
//!
//! Hints are kept in memory only. Digest comparison finds the writes whose hints are lost.

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::repair::ReportMissed;
use qblock_protocol::{BlockKey, NodeId};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::hint_queue::HintQueue;
use super::synchronize_keys;
use crate::entries::LISTING_PAGE_SIZE;
use crate::replica::Replica;

/// Hints are collected for this fraction of `retry_delay`, in which the writer can still resend.
const BATCH_DELAY_DIVISOR: u32 = 10;

pub(crate) struct HintSender {
    replica: Rc<Replica>,
    queue: RefCell<HintQueue>,
    hint_queued: Notify,
}

impl HintSender {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        Rc::new(Self { replica, queue: RefCell::default(), hint_queued: Notify::new() })
    }

    pub fn queue_hint(&self, partner_id: NodeId, key: BlockKey) {
        if self.is_partner(partner_id, key)
            && self.queue.borrow_mut().handle_missed_write(partner_id, key)
        {
            self.hint_queued.notify_one();
        }
    }

    fn is_partner(&self, partner_id: NodeId, key: BlockKey) -> bool {
        let voter = &self.replica.voter;
        (voter.get_voting_group(voter.compute_group_id(key)))
            .is_some_and(|group| voter.list_voting_partners(&group).contains(&partner_id))
    }

    pub async fn run(self: Rc<Self>) {
        let retry_delay = self.replica.config.retry_delay;
        loop {
            self.hint_queued.notified().await;
            sleep(retry_delay / BATCH_DELAY_DIVISOR).await;
            loop {
                let partners = self.queue.borrow().list_partners().into_iter();
                let deliveries =
                    partners.map(|(partner_id, count)| self.deliver_hints(partner_id, count));
                if !join_all(deliveries).await.contains(&false) {
                    break;
                }
                sleep(self.replica.scheduler.add_jitter(retry_delay)).await;
            }
        }
    }

    /// Sends about `hint_count` hints. Returns whether the partner took them all.
    async fn deliver_hints(&self, partner_id: NodeId, hint_count: usize) -> bool {
        let replica = &self.replica;
        let mut deferred_keys = Vec::new();
        for _ in 0..hint_count.div_ceil(LISTING_PAGE_SIZE) {
            let Some(member) = replica.identity.get_member() else { return false };
            let mut keys = self.queue.borrow_mut().take_batch(partner_id, LISTING_PAGE_SIZE);
            keys.retain(|&key| self.is_partner(partner_id, key));
            if keys.is_empty() {
                yield_now().await;
                continue;
            }
            let request = ReportMissed { sender_id: member.node_id, keys };
            let Ok(keys) = replica.cluster.call_node(partner_id, &request).await else {
                deferred_keys.extend(request.keys);
                break;
            };
            let delivered_count = request.keys.len().saturating_sub(keys.len());
            replica.counters.borrow_mut().delivered_hint_count += delivered_count as u64;
            deferred_keys.extend(keys);
        }
        for keys in deferred_keys.chunks(LISTING_PAGE_SIZE) {
            keys.iter().for_each(|&key| self.queue_hint(partner_id, key));
            yield_now().await;
        }
        deferred_keys.is_empty()
    }
}

pub(super) async fn handle_report_missed(
    replica: &Replica,
    request: ReportMissed,
) -> Vec<BlockKey> {
    let voter = &replica.voter;
    let (mut keys, mut deferred_keys): (Vec<_>, Vec<_>) = (request.keys.into_iter())
        .take(LISTING_PAGE_SIZE)
        .partition(|&key| voter.get_voting_group(voter.compute_group_id(key)).is_some());
    if synchronize_keys(replica, request.sender_id, &keys).await.is_err() {
        deferred_keys.append(&mut keys);
    }
    deferred_keys
}
