//! Every group entry that any process has adopted.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use qblock_protocol::{GroupEntry, GroupEpoch, GroupId, Member, StateUpdate};

/// A replica set change that ended with `joining` as a member.
pub(crate) struct Activation {
    pub(crate) group_id: GroupId,
    pub(crate) change_epoch: GroupEpoch,
    pub(crate) joining: Member,
}

#[derive(Default)]
pub(crate) struct GroupLog {
    entries: BTreeMap<(GroupId, GroupEpoch), GroupEntry>,
    pub(crate) unchecked_activations: Vec<Activation>,
}

impl GroupLog {
    pub(crate) fn observe_update(&mut self, update: &StateUpdate) {
        for &(group_id, group) in &update.groups {
            match self.entries.entry((group_id, group.epoch)) {
                Entry::Occupied(known) => assert!(
                    (known.get().members, known.get().change) == (group.members, group.change),
                    "R6: one epoch of group_id={group_id} has two entries: {:?} and {group:?}",
                    known.get()
                ),
                Entry::Vacant(entry) => {
                    entry.insert(group);
                    self.unchecked_activations.extend(self.find_activation(group_id, &group));
                }
            }
        }
    }

    fn find_activation(&self, group_id: GroupId, group: &GroupEntry) -> Option<Activation> {
        let change_epoch = GroupEpoch::new(group.epoch.get().checked_sub(1)?);
        let joining = self.entries.get(&(group_id, change_epoch))?.change?.joining;
        group.members.contains(&joining).then_some(Activation { group_id, change_epoch, joining })
    }

    fn iter_entries(
        &self,
        group_id: GroupId,
        first_epoch: GroupEpoch,
    ) -> impl DoubleEndedIterator<Item = &GroupEntry> {
        self.entries
            .range((group_id, first_epoch)..=(group_id, GroupEpoch::MAX))
            .map(|(_, group)| group)
    }

    pub(crate) fn get_latest_entry(&self, group_id: GroupId) -> &GroupEntry {
        self.iter_entries(group_id, GroupEpoch::ZERO).next_back().expect("the groups are placed")
    }

    /// Returns whether a replica set of `first_epoch` or later excludes `member`.
    pub(crate) fn is_excluded_since(
        &self,
        group_id: GroupId,
        first_epoch: GroupEpoch,
        member: Member,
    ) -> bool {
        self.iter_entries(group_id, first_epoch).any(|group| !group.members.contains(&member))
    }

    /// Returns the number of changes that began, and the number that were activated.
    pub(crate) fn count_changes(&self) -> (usize, usize) {
        let activations = self
            .entries
            .iter()
            .filter_map(|((group_id, _), group)| self.find_activation(*group_id, group));
        (self.entries.values().filter(|group| group.change.is_some()).count(), activations.count())
    }
}
