//! What commands have changed. The log stores this, and only the leader runs the commands.
//!
//! Applying an effect involves no rule of the state machine. A build that changes such a rule
//! therefore reaches the same state from the same log, also beside controllers of another build.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{Incarnation, NodeId, Revision, StateUpdate, VolumeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::authors::Authors;
use super::{StateMachine, TableChanges};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Effect(EffectKind);

#[derive(Debug, Serialize, Deserialize)]
enum EffectKind {
    Changes { updates: Vec<StateUpdate>, tables: Box<TableChanges> },
    Replacement(Box<StateMachine>),
}

impl Effect {
    pub fn is_replacement(&self) -> bool {
        matches!(self.0, EffectKind::Replacement(_))
    }
}

impl StateMachine {
    /// Makes the next [`Self::take_effect`] return only the changes from now on.
    pub fn start_recording(&mut self) {
        self.state.start_recording();
    }

    /// `base` must equal this machine when it started recording. If it has not, or a command has
    /// replaced the cluster state, the effect holds the whole machine.
    pub fn take_effect(&mut self, base: &Self) -> Effect {
        Effect(match self.state.stop_recording() {
            Some(updates) => {
                EffectKind::Changes { updates, tables: base.find_table_changes(self).into() }
            }
            None => EffectKind::Replacement(self.clone().into()),
        })
    }

    pub fn apply_effect(&mut self, effect: Effect) {
        match effect.0 {
            EffectKind::Changes { updates, tables } => {
                updates.into_iter().for_each(|update| self.state.apply_update(update));
                self.apply_table_changes(*tables);
            }
            EffectKind::Replacement(machine) => *self = *machine,
        }
    }
}

/// A field of the state machine.
pub(super) trait Table {
    type Change: Serialize + DeserializeOwned;

    /// Returns what turns `self` into `later`, or `None` if they are equal.
    fn find_change(&self, later: &Self) -> Option<Self::Change>;

    fn apply_change(&mut self, change: Self::Change);
}

/// Defines `StateMachine` with the given tables, and `TableChanges`. Both are stored, so a new table
/// must be the last.
macro_rules! define_state_machine {
    ($($(#[$attribute:meta])* $name:ident: $table:ty,)*) => {
        #[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
        pub(crate) struct StateMachine {
            /// The part that every process receives. The tables stay on the controllers.
            state: IndexedState,
            $(
                $(#[$attribute])*
                #[serde(default, skip_serializing_if = "qblock_encoding::is_default")]
                $name: $table,
            )*
        }

        #[derive(Debug, serde::Serialize, serde::Deserialize)]
        struct TableChanges {$(
            #[serde(default, skip_serializing_if = "Option::is_none")]
            $name: Option<<$table as effect::Table>::Change>,
        )*}

        impl StateMachine {
            fn find_table_changes(&self, later: &Self) -> TableChanges {
                TableChanges { $($name: effect::Table::find_change(&self.$name, &later.$name),)* }
            }

            fn apply_table_changes(&mut self, changes: TableChanges) {$(
                if let Some(change) = changes.$name {
                    effect::Table::apply_change(&mut self.$name, change);
                }
            )*}
        }
    };
}
pub(super) use define_state_machine;

/// Implements [`Table`] for small types, whose change is their new value.
macro_rules! implement_replaced_tables {
    ($($table:ty),*) => {$(
        impl Table for $table {
            type Change = Self;

            fn find_change(&self, later: &Self) -> Option<Self> {
                (self != later).then(|| later.clone())
            }

            fn apply_change(&mut self, change: Self) {
                *self = change;
            }
        }
    )*};
}

implement_replaced_tables!(
    bool,
    u64,
    Authors,
    Incarnation,
    NodeId,
    Option<String>,
    Revision,
    VolumeId
);

impl<K, V> Table for BTreeMap<K, V>
where
    K: Clone + Ord + Serialize + DeserializeOwned,
    V: Clone + PartialEq + Serialize + DeserializeOwned,
{
    /// `None` removes the key.
    type Change = Vec<(K, Option<V>)>;

    fn find_change(&self, later: &Self) -> Option<Self::Change> {
        let (mut change, mut earlier) = (Vec::new(), self.iter().peekable());
        for (key, value) in later {
            while let Some((removed_key, _)) = earlier.next_if(|&(other, _)| other < key) {
                change.push((removed_key.clone(), None));
            }
            if earlier.next_if(|&(other, _)| other == key).is_none_or(|(_, old)| old != value) {
                change.push((key.clone(), Some(value.clone())));
            }
        }
        change.extend(earlier.map(|(removed_key, _)| (removed_key.clone(), None)));
        (!change.is_empty()).then_some(change)
    }

    fn apply_change(&mut self, change: Self::Change) {
        for (key, value) in change {
            match value {
                Some(value) => self.insert(key, value),
                None => self.remove(&key),
            };
        }
    }
}

impl<K: Clone + Ord + Serialize + DeserializeOwned> Table for BTreeSet<K> {
    /// The keys that only one of the two sets has.
    type Change = Vec<K>;

    fn find_change(&self, later: &Self) -> Option<Vec<K>> {
        (self != later).then(|| self.symmetric_difference(later).cloned().collect())
    }

    fn apply_change(&mut self, change: Vec<K>) {
        for key in change {
            if !self.remove(&key) {
                self.insert(key);
            }
        }
    }
}
