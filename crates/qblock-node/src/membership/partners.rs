//! The members with which this node votes now or may vote later, for the grants of rows (R16).

use std::collections::BTreeMap;

use qblock_protocol::{GroupEntry, Member, REPLICA_COUNT};
use smallvec::SmallVec;

use super::health::{MemberHealth, get_member_health};
use crate::context::NodeContext;

impl NodeContext {
    /// Returns the members that share `group` with this node under either outcome of its change.
    pub fn list_group_partners(&self, group: &GroupEntry) -> SmallVec<[Member; REPLICA_COUNT]> {
        let (state, member) = (self.cluster.state(), self.membership.get_member());
        let Some(member) = group.iter_participants().find(|&other| Some(other) == member) else {
            return SmallVec::new();
        };
        (group.iter_participants())
            .filter(|&other| group.is_voter(member) || group.is_voter(other))
            .filter(|&other| other != member && !state.is_member_lost(other))
            .collect()
    }

    /// Returns about how many groups this node shares with each partner, or is copying from it.
    pub fn count_shared_groups(&self) -> BTreeMap<Member, u64> {
        let state = self.cluster.state();
        let offered_groups = (self.membership.joins.list_changes().into_iter())
            .filter_map(|(group_id, change)| Some((*state.get_group(group_id)?, change)))
            .filter(|(group, change)| group.members.contains(&change.leaving))
            .map(|(group, change)| GroupEntry { change: Some(change), ..group });
        let local_groups = self.membership.groups.borrow();
        let replica_sets = local_groups.replica_sets.values().filter_map(|group_ids| {
            Some((*state.get_group(*group_ids.first()?)?, group_ids.len() as u64))
        });
        let changes = local_groups.iter_changing().chain(offered_groups).map(|group| (group, 1));
        let mut group_counts = BTreeMap::new();
        for (group, group_count) in replica_sets.chain(changes) {
            for partner in self.list_group_partners(&group) {
                *group_counts.entry(partner).or_default() += group_count;
            }
        }
        // A group can name a new incarnation before the node's entry shows that the old one is lost.
        let partners = Vec::from_iter(group_counts.keys().copied());
        for pair in partners.windows(2).filter(|pair| pair[0].node_id == pair[1].node_id) {
            group_counts.remove(&pair[0]);
        }
        group_counts
    }

    /// Returns whether `grantor` may soon grant more rows, or be replaced.
    pub fn is_row_grant_expected(&self, grantor: Member) -> bool {
        match get_member_health(&self.cluster.state(), grantor) {
            MemberHealth::Up => true,
            MemberHealth::Held => false,
            _ => !self.membership.planner.is_replacement_blocked.get(),
        }
    }

    /// Returns a sentence for the operator if new blocks will soon depend on an absent partner.
    pub fn describe_depleted_grant(&self) -> Option<String> {
        let depleted_ids = self.list_depleted_grantors();
        depleted_ids.first()?;
        let partner = self.membership.list_partners().into_iter().find(|&partner| {
            depleted_ids.contains(&partner.node_id) && !self.is_row_grant_expected(partner)
        })?;
        let state = self.cluster.state();
        let name = &state.get_node(partner.node_id)?.name;
        Some(format!(
            "few or no rows of {name} remain for new blocks, until it returns or is replaced"
        ))
    }
}
