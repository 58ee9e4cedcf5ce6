//! The nodes' highest known log positions, by which a node detects that its disk was rolled back.

use std::collections::BTreeMap;

use qblock_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::request::{LogPosition, Witness};
use crate::state::Member;

/// Number of boots of each node for which a position is kept.
const BOOTS_PER_NODE: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WitnessTable {
    witnesses: BTreeMap<NodeId, Vec<Witness>>,
}

impl WitnessTable {
    /// Returns whether the table has the same or a later position of the same boot.
    pub fn covers(&self, witness: Witness) -> bool {
        self.iter_member(witness.member)
            .any(|known| is_same_boot(known, witness) && known.position >= witness.position)
    }

    /// Returns whether inserting `witness` would change the table.
    pub fn admits(&self, witness: Witness) -> bool {
        let known = self.witnesses.get(&witness.member.node_id).into_iter().flatten();
        let later = known.filter(|known| get_sort_key(known) > get_sort_key(&witness));
        later.count() < BOOTS_PER_NODE && !self.covers(witness)
    }

    pub fn insert(&mut self, witness: Witness) {
        if !self.admits(witness) {
            return;
        }
        let witnesses = self.witnesses.entry(witness.member.node_id).or_default();
        witnesses.retain(|&known| !is_same_boot(known, witness));
        witnesses.push(witness);
        witnesses.sort_by_key(get_sort_key);
        if witnesses.len() > BOOTS_PER_NODE {
            witnesses.remove(0);
        }
    }

    pub fn iter_member(&self, member: Member) -> impl Iterator<Item = Witness> {
        let witnesses = self.witnesses.get(&member.node_id).into_iter().flatten().copied();
        witnesses.filter(move |witness| witness.member == member)
    }
}

fn get_sort_key(witness: &Witness) -> (Member, LogPosition) {
    (witness.member, witness.position)
}

fn is_same_boot(first: Witness, second: Witness) -> bool {
    let get_boot = |Witness { member, position }| (member, position.boot_count, position.boot_id);
    get_boot(first) == get_boot(second)
}
