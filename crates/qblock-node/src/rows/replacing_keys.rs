//! The other members' rows that a key holds until its commit has removed a key of a lower layer.
//!
//! Such a key spends no row (R14, R16). A member that missed it holds the replaced key or keeps a row
//! for it, and every listing brings it the catalog entry that permits the same removal.

use qblock_protocol::{BlockKey, RecordKind};
use rustc_hash::FxHashMap;

use super::RowClaim;
use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct ReplacingKeys {
    claims: FxHashMap<BlockKey, RowClaim>,
}

impl ReplacingKeys {
    pub fn has_claim(&self, key: BlockKey) -> bool {
        self.claims.contains_key(&key)
    }

    pub fn iter_claims(&self) -> impl Iterator<Item = (BlockKey, &RowClaim)> {
        self.claims.iter().map(|(&key, claim)| (key, claim))
    }

    /// Returns the claim of an earlier record that was dropped since.
    pub fn insert_claim(&mut self, key: BlockKey, claim: RowClaim) -> Option<RowClaim> {
        self.claims.insert(key, claim)
    }

    /// Releases or spends the claim of `key`, unless its record may yet remove the replaced key.
    pub fn settle_claim(&mut self, replica: &Replica, key: BlockKey) {
        let Some(claim) = self.claims.remove(&key) else { return };
        let Replica { store, voter, .. } = replica;
        let is_replaced = claim.replaced_key().is_some_and(|key| store.get_state(key).is_none())
            && (store.get_committed_record(key))
                .is_some_and(|(_, record)| record.kind != RecordKind::Absent);
        if is_replaced {
            claim.inherit_rows(key);
        } else if store.get_state(key).is_some_and(|state| !state.is_committed)
            && voter.get_voting_group(voter.compute_group_id(key)).is_some()
        {
            self.claims.insert(key, claim);
        } else {
            claim.spend_rows(key);
        }
    }

    /// Repair and resolution can commit a key without a mark.
    pub fn settle_all_claims(&mut self, replica: &Replica) {
        for key in Vec::from_iter(self.claims.keys().copied()) {
            self.settle_claim(replica, key);
        }
    }
}
