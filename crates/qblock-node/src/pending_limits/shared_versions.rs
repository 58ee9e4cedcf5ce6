//! Upper bounds on the unreplicated versions in the groups that this node shares with each partner.
//!
//! An exact count visits every group that has such a version, which is too slow for each write.

use qblock_protocol::{Member, guard};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct SharedVersionBounds {
    /// For this node's member and a partner: the latest exact count, and the `added_total` of that time.
    counts: FxHashMap<[Member; 2], (u32, u64)>,
}

impl SharedVersionBounds {
    /// Returns whether `members` share at most `max_count` versions. `added_total` counts the versions
    /// that were ever added in any group. It calls `count_versions` only if the bound does not suffice.
    pub fn is_within_limit(
        &mut self,
        members: [Member; 2],
        max_count: u32,
        added_total: u64,
        count_versions: impl Fn() -> u32,
    ) -> bool {
        if let Some(&(count, earlier_total)) = self.counts.get(&members) {
            let added_count =
                guard!("R15.bound-adds-versions", added_total - earlier_total, else 0);
            if u64::from(count) + added_count <= u64::from(max_count) {
                return true;
            }
        }
        let count = count_versions();
        self.counts.insert(members, (count, added_total));
        count <= max_count
    }

    /// Call it when the participants of a group can have changed.
    pub fn clear_bounds(&mut self) {
        self.counts.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use qblock_protocol::{Incarnation, NodeId};

    use super::{Member, SharedVersionBounds};

    #[test]
    fn counts_again_only_once_added_versions_can_exceed_limit() {
        let members =
            [0, 1].map(|id| Member { node_id: NodeId::new(id), incarnation: Incarnation::ZERO });
        let (mut bounds, scan_count) = (SharedVersionBounds::default(), Cell::new(0));

        let results = [(100, 4), (106, 10), (107, 9), (108, 10), (109, 11), (109, 10)].map(
            |(added_total, shared_count)| {
                let count_versions = || {
                    scan_count.update(|count| count + 1);
                    shared_count
                };
                (bounds.is_within_limit(members, 10, added_total, count_versions), scan_count.get())
            },
        );

        assert_eq!(results, [(true, 1), (true, 1), (true, 2), (true, 2), (false, 3), (true, 4)]);
    }
}
