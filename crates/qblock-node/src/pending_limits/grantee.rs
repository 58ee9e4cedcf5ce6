//! The limits that partners have set on this node's unreplicated versions.

use std::collections::BTreeMap;

use qblock_protocol::message::pending_limit::{PendingLimit, SetPendingLimit};
use qblock_protocol::{Member, NodeId, Revision, guard};

use super::ledger::HeldLimit;

/// The caller stores each limit that a method returns before it replies.
pub(super) struct Grantee {
    limits: BTreeMap<NodeId, HeldLimit>,
}

impl Grantee {
    pub fn new(limits: BTreeMap<NodeId, HeldLimit>) -> Self {
        Self { limits }
    }

    /// Returns the limit that applies in a group whose entry has `group_revision`.
    pub fn get_limit(&self, grantor: Member, grantee: Member, group_revision: Revision) -> u32 {
        (self.limits.get(&grantor.node_id))
            .filter(|held| (held.grantor, held.grantee) == (grantor, grantee))
            .filter(|held| {
                !guard!("R15.limit-ends-with-partnership") || group_revision <= held.limit.revision
            })
            .map_or(0, |held| held.limit.version_count)
    }

    /// Returns the state after `request`, or `None` if its grantor is an outdated incarnation.
    pub fn handle_set_limit(&mut self, request: SetPendingLimit) -> Option<HeldLimit> {
        let held = self.open_limit(request.grantor, request.grantee)?;
        if !guard!("R15.ignore-delayed-limit") || held.sequence == request.expected_sequence {
            (held.limit, held.is_suspended) = (request.limit, false);
            held.sequence += 1;
        }
        Some(*held)
    }

    /// Raises the sequence each time, because the grantor may have sent a limit for the present one.
    pub fn handle_suspend(&mut self, grantor: Member, grantee: Member) -> Option<HeldLimit> {
        let held = self.open_limit(grantor, grantee)?;
        if guard!("R15.suspension") {
            (held.limit.version_count, held.is_suspended) = (0, true);
        }
        held.sequence += 1;
        Some(*held)
    }

    pub fn iter_suspended_grantors(&self) -> impl Iterator<Item = Member> {
        self.limits.values().filter(|held| held.is_suspended).map(|held| held.grantor)
    }

    /// Starts with a limit of 0 for a new pair of incarnations.
    fn open_limit(&mut self, grantor: Member, grantee: Member) -> Option<&mut HeldLimit> {
        let limit = PendingLimit::default();
        let initial = HeldLimit { grantor, grantee, sequence: 0, limit, is_suspended: false };
        let held = self.limits.entry(grantor.node_id).or_insert(initial);
        if grantor < held.grantor {
            return None;
        }
        if (held.grantor, held.grantee) != (grantor, grantee) {
            *held = initial;
        }
        Some(held)
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::Incarnation;
    use qblock_protocol::message::session::LogPosition;

    use super::{BTreeMap, Grantee, Member, NodeId, PendingLimit, Revision, SetPendingLimit};

    const GRANTOR: Member = Member { node_id: NodeId::new(1), incarnation: Incarnation::new(1) };
    const GRANTEE: Member = Member { node_id: NodeId::new(2), incarnation: Incarnation::new(1) };
    const REVISION: Revision = Revision::new(5);

    fn create_request(expected_sequence: u64, version_count: u32) -> SetPendingLimit {
        let (position, limit) =
            (LogPosition::default(), PendingLimit { version_count, revision: REVISION });
        SetPendingLimit { grantor: GRANTOR, grantee: GRANTEE, position, expected_sequence, limit }
    }

    fn create_grantee_with_limit(version_count: u32) -> Grantee {
        let mut grantee = Grantee::new(BTreeMap::new());
        grantee.handle_set_limit(create_request(0, version_count));
        grantee
    }

    #[test]
    fn ignores_limit_that_was_sent_before_suspension() {
        let mut grantee = create_grantee_with_limit(8);
        grantee.handle_suspend(GRANTOR, GRANTEE);

        grantee.handle_set_limit(create_request(1, 16));

        assert_eq!(grantee.get_limit(GRANTOR, GRANTEE, REVISION), 0);
        grantee.handle_set_limit(create_request(2, 4));
        assert_eq!(grantee.get_limit(GRANTOR, GRANTEE, REVISION), 4);
    }

    #[test]
    fn has_no_limit_in_group_of_later_revision() {
        let grantee = create_grantee_with_limit(8);

        assert_eq!(grantee.get_limit(GRANTOR, GRANTEE, REVISION), 8);
        assert_eq!(grantee.get_limit(GRANTOR, GRANTEE, REVISION.next()), 0);
    }

    #[test]
    fn has_no_limit_between_other_incarnations() {
        let mut grantee = create_grantee_with_limit(8);
        let [next_grantor, next_grantee] =
            [GRANTOR, GRANTEE].map(|member| Member { incarnation: Incarnation::new(2), ..member });

        assert_eq!(grantee.get_limit(next_grantor, GRANTEE, REVISION), 0);
        assert_eq!(grantee.get_limit(GRANTOR, next_grantee, REVISION), 0);
        grantee.handle_set_limit(SetPendingLimit { grantor: next_grantor, ..create_request(0, 4) });
        assert_eq!(grantee.handle_set_limit(create_request(1, 16)), None);
    }
}
