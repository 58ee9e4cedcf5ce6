//! A member's condition according to the cluster map.

use qblock_protocol::{ClusterState, Liveness, Member};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberHealth {
    Up,
    /// Silent, and not to be replaced.
    Held,
    /// Silent within the grace period.
    Down,
    /// Silent beyond the grace period. It can still return with its copies.
    Dead,
    /// Removed, or superseded by a later incarnation. It never votes again (R9).
    Lost,
}

impl MemberHealth {
    pub fn needs_replacement(self) -> bool {
        self >= Self::Dead
    }
}

pub(crate) fn get_member_health(state: &ClusterState, member: Member) -> MemberHealth {
    // A missing or outdated node entry is no reason to replace a member.
    let Some(node) = state.get_node(member.node_id) else { return MemberHealth::Held };
    match node.liveness {
        _ if state.is_member_lost(member) => MemberHealth::Lost,
        _ if node.incarnation < member.incarnation => MemberHealth::Held,
        Liveness::Up => MemberHealth::Up,
        Liveness::Held => MemberHealth::Held,
        Liveness::Down => MemberHealth::Down,
        Liveness::Dead => MemberHealth::Dead,
    }
}
