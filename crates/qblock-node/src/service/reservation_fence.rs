//! The evidence that a partner needs before it releases its retained slots (R15).

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{AcceptMode, BlockError, FenceReservations};
use qblock_protocol::{Ballot, BlockKey, GroupId, Member};
use qblock_store::Scope;
use tokio::time::{sleep, timeout};

use super::Session;
use crate::context::NodeContext;
use crate::journal::Change;
use crate::resolution::{get_highest_ballot, is_unsettled};

/// Longer than the delay of a running client's commit marks.
const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl NodeContext {
    /// Refuses a one-phase write that relies on a reservation that a partner has fenced.
    pub(super) fn check_reservation_fences(
        &self,
        group_id: GroupId,
        mode: AcceptMode,
    ) -> Result<(), BlockError> {
        let is_fenced = |(member, epoch): (Member, _)| {
            Some(FenceReservations { member, epoch })
                < self.journal.get_reservation_fence(member.node_id)
        };
        if let AcceptMode::OnePhase(epochs) = mode
            && let Some(group) = self.cluster.state().get_group(group_id)
            && group.members.into_iter().zip(epochs).any(is_fenced)
        {
            return Err(BlockError::ReservationFenced);
        }
        Ok(())
    }

    /// Returns whether `partner` is a member of the group, and this node is one or is joining it.
    fn is_group_shared(&self, group_id: GroupId, partner: Member) -> bool {
        self.cluster.state().get_group(group_id).is_some_and(|group| {
            group.members.contains(&partner)
                && group
                    .iter_participants()
                    .any(|member| Some(member) == self.membership.get_member())
        })
    }

    /// Returns whether no proposal at or below `ballot` can still need a write-back.
    fn is_settled_at(&self, key: BlockKey, ballot: Ballot) -> bool {
        !self.store.get_state(key).as_ref().is_some_and(is_unsettled)
            || self
                .store
                .get_committed_record(key)
                .is_some_and(|(committed, _)| committed >= ballot)
    }
}

pub(super) async fn handle_fence_reservations(
    session: Rc<Session>,
    request: FenceReservations,
) -> bool {
    let (node, partner) = (&session.node, request.member);
    if node.cluster.state().get_node(partner.node_id).is_none() {
        return false;
    }
    if node.journal.get_reservation_fence(partner.node_id) < Some(request) {
        node.journal.append(Change::ReservationFence(request));
    }
    let settlement = async {
        let mut entries = Vec::new();
        let visit = |key, state| entries.push((key, get_highest_ballot(&state)));
        node.visit_entries(&Scope::Pending, visit).await;
        loop {
            entries.retain(|&(key, ballot)| {
                node.is_group_shared(node.compute_group_id(key), partner)
                    && !node.is_settled_at(key, ballot)
            });
            if entries.is_empty() {
                break;
            }
            sleep(SETTLEMENT_POLL_INTERVAL).await;
        }
        node.wait_until_metadata_durable().await;
        node.wait_until_marks_durable().await;
    };
    // A caller whose timeout expires closes its connection, so the refusal must come earlier.
    timeout(node.config.cluster.call_timeout / 2, settlement).await.is_ok()
}
