//! The results of the digest comparisons with each partner.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{GroupEpoch, GroupId, NodeId, REPLICA_COUNT};
use smallvec::SmallVec;
use tokio::time::Instant;

/// Time without a heartbeat's reply after which the partners' replies supply the cluster state.
const LEADER_CONTACT_TIMEOUT: Duration = Duration::from_secs(4);

/// The epoch and digest at which a partner was last equal; `None` if it was different.
type Outcome = Option<(GroupEpoch, u64)>;

#[derive(Default)]
pub(crate) struct Comparisons {
    groups: BTreeMap<GroupId, SmallVec<[(NodeId, Outcome); REPLICA_COUNT - 1]>>,
    /// The groups that the next round must examine even if their digests stay the same.
    unchecked_ids: BTreeSet<GroupId>,
    reply_count: u64,
    heartbeat_reply_time: Option<Instant>,
}

impl Comparisons {
    pub fn handle_result(
        &mut self,
        partner_id: NodeId,
        header: GroupHeader,
        equal_digest: Option<u64>,
    ) {
        // A group that has no entry here and no result is not due, so it needs no record.
        if equal_digest == Some(0) && !self.groups.contains_key(&header.group_id) {
            return;
        }
        let outcomes = self.groups.entry(header.group_id).or_default();
        outcomes.retain(|(node_id, _)| *node_id != partner_id);
        outcomes.push((partner_id, equal_digest.map(|digest| (header.group_epoch, digest))));
        self.unchecked_ids.extend(equal_digest.is_none().then_some(header.group_id));
    }

    pub fn handle_group_change(&mut self, group_id: GroupId) {
        self.unchecked_ids.extend(self.groups.contains_key(&group_id).then_some(group_id));
    }

    pub fn handle_heartbeat_reply(&mut self, now: Instant) {
        self.heartbeat_reply_time = Some(now);
    }

    pub fn has_leader_contact(&self, now: Instant) -> bool {
        self.heartbeat_reply_time.is_some_and(|time| now < time + LEADER_CONTACT_TIMEOUT)
    }

    pub fn handle_reply_sent(&mut self) {
        self.reply_count += 1;
    }

    /// Returns the number of partners' comparisons that this node has answered.
    pub fn reply_count(&self) -> u64 {
        self.reply_count
    }

    pub fn take_unchecked_ids(&mut self) -> BTreeSet<GroupId> {
        mem::take(&mut self.unchecked_ids)
    }

    pub fn clear_results(&mut self) {
        self.unchecked_ids.extend(mem::take(&mut self.groups).into_keys());
    }

    /// Forgets the group's results. One with entries stays unchecked, because this node may vote later.
    pub fn remove_group(&mut self, group_id: GroupId, has_entries: bool) {
        self.groups.remove(&group_id);
        self.unchecked_ids.extend(has_entries.then_some(group_id));
    }

    /// Returns those of `partner_ids` that were not equal at this epoch and digest, and forgets the
    /// group's other partners. The group stays unchecked until there are none.
    pub fn select_due_partners(
        &mut self,
        header: GroupHeader,
        digest: u64,
        partner_ids: &[NodeId],
    ) -> Vec<NodeId> {
        let outcomes = self.groups.entry(header.group_id).or_default();
        outcomes.retain(|(node_id, _)| partner_ids.contains(node_id));
        let current = Some((header.group_epoch, digest));
        let due_ids = partner_ids.iter().copied().filter(|&id| !outcomes.contains(&(id, current)));
        let due_ids = Vec::from_iter(due_ids);
        self.unchecked_ids.extend((!due_ids.is_empty()).then_some(header.group_id));
        due_ids
    }
}

#[cfg(test)]
mod tests {
    use super::{Comparisons, GroupEpoch, GroupHeader, GroupId, NodeId};

    const PARTNERS: [NodeId; 2] = [NodeId::new(1), NodeId::new(2)];
    const HEADER: GroupHeader =
        GroupHeader { group_id: GroupId::ZERO, group_epoch: GroupEpoch::ZERO };

    #[test]
    fn selects_partner_again_only_after_difference_or_change_of_digest_or_epoch() {
        let mut comparisons = Comparisons::default();
        comparisons.handle_result(PARTNERS[0], HEADER, Some(7));
        comparisons.handle_result(PARTNERS[1], HEADER, Some(7));
        comparisons.handle_result(PARTNERS[1], HEADER, None);
        let next_header = GroupHeader { group_epoch: HEADER.group_epoch.next(), ..HEADER };

        assert_eq!(comparisons.select_due_partners(HEADER, 7, &PARTNERS), [PARTNERS[1]]);
        assert_eq!(comparisons.select_due_partners(HEADER, 8, &PARTNERS), PARTNERS);
        assert_eq!(comparisons.select_due_partners(next_header, 7, &PARTNERS), PARTNERS);
    }

    #[test]
    fn leaves_equal_group_out_of_rounds_until_its_entry_or_a_result_changes() {
        let changes: [fn(&mut Comparisons); 3] = [
            |comparisons| comparisons.handle_group_change(HEADER.group_id),
            |comparisons| comparisons.handle_result(PARTNERS[0], HEADER, None),
            Comparisons::clear_results,
        ];
        for apply_change in changes {
            let mut comparisons = Comparisons::default();
            comparisons.select_due_partners(HEADER, 7, &PARTNERS);
            assert_eq!(comparisons.take_unchecked_ids().len(), 1);
            PARTNERS.iter().for_each(|&id| comparisons.handle_result(id, HEADER, Some(7)));
            comparisons.select_due_partners(HEADER, 7, &PARTNERS);
            assert_eq!(comparisons.take_unchecked_ids().len(), 0);

            apply_change(&mut comparisons);

            assert_eq!(comparisons.take_unchecked_ids().len(), 1);
        }
    }

    #[test]
    fn keeps_no_result_for_group_that_is_empty_on_both_nodes() {
        let mut comparisons = Comparisons::default();

        comparisons.handle_result(PARTNERS[0], HEADER, Some(0));

        assert_eq!(comparisons.groups.len(), 0);
    }
}
