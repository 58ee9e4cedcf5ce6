//! The other members' rows that new keys hold until it is known whether a member missed them (R16).
//!
//! Spending the rows at once would make a healthy cluster renew and confirm its grants constantly.

use std::time::Duration;

use qblock_protocol::message::block::CommitMark;
use qblock_protocol::{Ballot, BlockKey, guard};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// `C` is a claim. The caller spends the claims that a method returns, and dropping releases one.
pub(super) struct NewKeys<C> {
    claims: FxHashMap<BlockKey, (Ballot, Instant, C)>,
}

impl<C> Default for NewKeys<C> {
    fn default() -> Self {
        Self { claims: FxHashMap::default() }
    }
}

impl<C> NewKeys<C> {
    pub fn count_claims(&self) -> usize {
        self.claims.len()
    }

    pub fn has_claim(&self, key: BlockKey) -> bool {
        self.claims.contains_key(&key)
    }

    pub fn iter_claims(&self) -> impl Iterator<Item = (BlockKey, &C)> {
        self.claims.iter().map(|(&key, (.., claim))| (key, claim))
    }

    /// Returns the claim of an earlier record that was dropped since.
    pub fn insert_claim(
        &mut self,
        key: BlockKey,
        ballot: Ballot,
        claim: C,
        now: Instant,
    ) -> Option<C> {
        self.claims.insert(key, (ballot, now, claim)).map(|(.., claim)| claim)
    }

    pub fn handle_commit_mark(&mut self, mark: &CommitMark) -> Option<C> {
        // A mark of an earlier ballot can concern a record that was purged since.
        if self.claims.is_empty()
            || !(mark.is_stored_by_all || mark.missed_by.is_some())
            || mark.ballot < self.claims.get(&mark.key)?.0
        {
            return None;
        }
        let (.., claim) = self.claims.remove(&mark.key)?;
        (!guard!("R16.stored-key-spends-no-row") || !mark.is_stored_by_all).then_some(claim)
    }

    pub fn take_claims(&mut self, min_age: Duration, now: Instant) -> Vec<(BlockKey, C)> {
        let claims = self.claims.extract_if(|_, (_, time, _)| now >= *time + min_age);
        claims.map(|(key, (.., claim))| (key, claim)).collect()
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{BlockIndex, LayerId, NodeId, VolumeId};

    use super::{Ballot, BlockKey, CommitMark, Duration, Instant, NewKeys};

    const KEY: BlockKey = BlockKey {
        volume_id: VolumeId::ZERO,
        block_index: BlockIndex::ZERO,
        layer_id: LayerId::ZERO,
    };
    const BALLOT: Ballot = Ballot { sequence: 2, ..Ballot::ZERO };
    const MARK: CommitMark =
        CommitMark { key: KEY, ballot: BALLOT, missed_by: None, is_stored_by_all: false };

    /// Returns the number of claims that `mark` spends, and the number that remain.
    fn count_claims_after(mark: CommitMark) -> (usize, usize) {
        let (mut new_keys, now) = (NewKeys::default(), Instant::now());
        new_keys.insert_claim(KEY, BALLOT, (), now);
        let spent_count = new_keys.handle_commit_mark(&mark).into_iter().count();
        (spent_count, new_keys.take_claims(Duration::ZERO, now).len())
    }

    #[test]
    fn releases_claim_only_once_all_members_store_the_key() {
        assert_eq!(count_claims_after(MARK), (0, 1));
        assert_eq!(count_claims_after(CommitMark { is_stored_by_all: true, ..MARK }), (0, 0));
    }

    #[test]
    fn spends_claim_of_key_that_a_member_missed() {
        assert_eq!(
            count_claims_after(CommitMark { missed_by: Some(NodeId::ZERO), ..MARK }),
            (1, 0)
        );
    }

    #[test]
    fn keeps_claim_after_mark_of_earlier_ballot() {
        let mark = CommitMark { ballot: Ballot::ZERO, is_stored_by_all: true, ..MARK };

        assert_eq!(count_claims_after(mark), (0, 1));
    }
}
