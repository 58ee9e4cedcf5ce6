//! Sets of groups. A rebuild gives the same set to thousands of volumes, so each process and each encoded
//! update holds it once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Deserializer, Serialize};

use super::{LossScope, StateUpdate, VolumeEntry};
use crate::GroupId;

type Words = BTreeMap<u32, u64>;

/// A sparse bitmap, so its encoding needs at most 1.6 bits for each group of the cluster. Clones and
/// equal decoded sets share one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSet {
    #[serde(deserialize_with = "deserialize_interned_words")]
    words: Arc<Words>,
}

fn deserialize_interned_words<'de, D: Deserializer<'de>>(input: D) -> Result<Arc<Words>, D::Error> {
    thread_local!(static DECODED_WORDS: RefCell<Vec<Weak<Words>>> = RefCell::default());
    let words = Words::deserialize(input)?;
    Ok(DECODED_WORDS.with_borrow_mut(|decoded| {
        decoded.retain(|entry| entry.strong_count() > 0);
        decoded.iter().filter_map(Weak::upgrade).find(|it| **it == words).unwrap_or_else(|| {
            let words = Arc::new(words);
            decoded.push(Arc::downgrade(&words));
            words
        })
    }))
}

impl GroupSet {
    pub fn contains(&self, group_id: GroupId) -> bool {
        let (word_index, bit) = locate_bit(group_id);
        self.words.get(&word_index).is_some_and(|word| word & bit != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = GroupId> {
        self.words.iter().flat_map(|(&word_index, &word)| {
            (0..u64::BITS)
                .filter(move |bit_index| word & (1 << bit_index) != 0)
                .map(move |bit_index| GroupId::new(word_index.wrapping_mul(u64::BITS) + bit_index))
        })
    }
}

fn locate_bit(group_id: GroupId) -> (u32, u64) {
    (group_id.get() / u64::BITS, 1 << (group_id.get() % u64::BITS))
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(group_ids: I) -> Self {
        let mut words = Words::new();
        for (word_index, bit) in group_ids.into_iter().map(locate_bit) {
            *words.entry(word_index).or_default() |= bit;
        }
        Self { words: words.into() }
    }
}

/// The sets of an encoded update's losses, which have empty ones in their entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupSetTable {
    sets: Vec<GroupSet>,
    /// An index into `sets` for each loss of groups, in the order of `StateUpdate::iter_entries_mut`.
    set_indexes: Vec<u32>,
}

impl VolumeEntry {
    pub(super) fn iter_group_sets(&self) -> impl Iterator<Item = &GroupSet> {
        self.losses.iter().filter_map(|loss| match &loss.scope {
            LossScope::Groups { group_ids, .. } => Some(group_ids),
            LossScope::Block { .. } => None,
        })
    }

    pub(super) fn iter_group_sets_mut(&mut self) -> impl Iterator<Item = &mut GroupSet> {
        self.losses.iter_mut().filter_map(|loss| match &mut loss.scope {
            LossScope::Groups { group_ids, .. } => Some(group_ids),
            LossScope::Block { .. } => None,
        })
    }
}

impl StateUpdate {
    /// Returns a copy whose sets are in `group_sets`, or `None` if it has fewer than two.
    pub(super) fn extract_group_sets(&self) -> Option<Self> {
        let entries = self.iter_changed_volumes().chain(&self.base_volumes);
        entries.flat_map(|volume| volume.iter_group_sets()).nth(1)?;
        let (mut update, mut table) = (self.clone(), GroupSetTable::default());
        for set in update.iter_group_sets_mut().map(mem::take) {
            let index = table.sets.iter().position(|other| *other == set).unwrap_or_else(|| {
                table.sets.push(set);
                table.sets.len() - 1
            });
            table.set_indexes.push(index as u32);
        }
        Some(Self { group_sets: Some(table), ..update })
    }

    /// Reverses [`Self::extract_group_sets`]. Returns `false` if the table does not match the losses.
    pub(super) fn restore_group_sets(&mut self) -> bool {
        let Some(GroupSetTable { sets, set_indexes }) = self.group_sets.take() else { return true };
        let mut indexes = set_indexes.into_iter();
        let is_complete = self.iter_group_sets_mut().all(|target| {
            let set = indexes.next().and_then(|index| sets.get(index as usize));
            set.map(|set| target.clone_from(set)).is_some()
        });
        is_complete && indexes.next().is_none()
    }

    fn iter_group_sets_mut(&mut self) -> impl Iterator<Item = &mut GroupSet> {
        (self.iter_entries_mut().filter(|volume| !volume.losses.is_empty()))
            .flat_map(|volume| Arc::make_mut(volume).iter_group_sets_mut())
    }

    /// Encoded updates depend on this order.
    fn iter_entries_mut(&mut self) -> impl Iterator<Item = &mut Arc<VolumeEntry>> {
        let deltas = self.volume_deltas.iter_mut().map(|delta| &mut delta.entry);
        self.volumes.iter_mut().chain(deltas).chain(&mut self.base_volumes)
    }
}
