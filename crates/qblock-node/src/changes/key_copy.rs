//! Decides what a joining node stores for one key, and from which member it fetches the payload (R8).

use qblock_protocol::message::change::CurrentBlock;
use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, Pages, PayloadStatus, Record, RecordKind, Version,
};

use crate::entries::is_floor_ballot;

/// A fetch is repeated only if the member's state changed to one without an intact payload.
pub(super) const MAX_FETCH_COUNT: usize = 8;

/// A key's entry on each remaining member.
pub(super) type SourceStates = [Option<BlockState>; 2];

#[derive(Debug, PartialEq, Eq)]
pub(super) enum CopyAction {
    /// Remove this node's entry, which no member has or nothing can see.
    Drop,
    /// Store the state, with the payload if this node lacks it.
    Install(BlockState, Option<Pages>),
    /// Obtain the payload of this state.
    Fetch(BlockState),
    Fail,
}

pub(super) struct KeyCopy {
    states: SourceStates,
    floors: [AttachEpoch; 2],
    /// The payload of the latest fetch, with the record that the member then reported.
    fetched: Option<(Record, Pages)>,
    fetch_count: usize,
}

/// Returns the state that a joining node takes from the states of both remaining members.
fn merge_states([first, second]: [BlockState; 2]) -> BlockState {
    let highest = if first.ballot >= second.ballot { first } else { second };
    let is_on_majority = first.ballot == second.ballot && !is_floor_ballot(highest.ballot);
    BlockState {
        prepared: first.prepared.max(second.prepared).max(highest.ballot),
        is_committed: highest.is_committed || is_on_majority,
        // The joining node stores a second payload, so the version counts against no limit (R15).
        is_replicated: !(highest.is_committed || is_on_majority)
            && (highest.is_replicated
                || (highest.record.kind == RecordKind::Payload
                    && highest.payload_status == PayloadStatus::Present)),
        ..highest
    }
}

impl KeyCopy {
    pub fn new(states: SourceStates, floors: [AttachEpoch; 2]) -> Self {
        Self { states, floors, fetched: None, fetch_count: 0 }
    }

    fn get_merged_state(&self) -> BlockState {
        merge_states(
            [0, 1].map(|index| {
                self.states[index].unwrap_or(BlockState::from_floor(self.floors[index]))
            }),
        )
    }

    /// `has_payload` says whether this node holds a version of the key.
    pub fn poll_action(
        &mut self,
        is_reachable: bool,
        has_payload: impl Fn(Version) -> bool,
    ) -> CopyAction {
        if self.fetch_count == MAX_FETCH_COUNT {
            return CopyAction::Fail;
        }
        if self.states == [None; 2] || !is_reachable {
            return CopyAction::Drop;
        }
        let state = self.get_merged_state();
        if state.record.kind != RecordKind::Payload || has_payload(state.record.version) {
            return CopyAction::Install(state, None);
        }
        match self.fetched.take() {
            Some((record, block)) if record == state.record => {
                CopyAction::Install(state, Some(block))
            }
            _ => CopyAction::Fetch(state),
        }
    }

    fn find_current_state(&self, source_index: usize) -> Option<BlockState> {
        self.states[source_index].filter(|state| state.record == self.get_merged_state().record)
    }

    pub fn is_on_both_sources(&self) -> bool {
        (0..2).all(|index| self.find_current_state(index).is_some())
    }

    pub fn is_holder(&self, source_index: usize) -> bool {
        (self.find_current_state(source_index))
            .is_some_and(|state| state.payload_status == PayloadStatus::Present)
    }

    /// The member that is slower, or that also supplies other joins, sends fewer blocks.
    pub fn select_holder(
        &self,
        key: BlockKey,
        count_calls: impl Fn(usize) -> usize,
    ) -> Option<usize> {
        let first_index = key.block_index.get() as usize % 2;
        ([first_index, 1 - first_index].into_iter().filter(|&index| self.is_holder(index)))
            .min_by_key(|&index| count_calls(index))
    }

    pub fn handle_current_block(&mut self, source_index: usize, current: CurrentBlock) {
        self.fetch_count += 1;
        self.states[source_index] = current.state;
        self.fetched = current.state.map(|state| state.record).zip(current.pages);
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{AttachEpoch, BlockState, Record, RecordKind, Version};

    use super::{CopyAction, CurrentBlock, KeyCopy, MAX_FETCH_COUNT, Pages, merge_states};
    use crate::test_support::KEY;

    fn create_pending_state(sequence: u64) -> BlockState {
        let version = Version { attach_epoch: AttachEpoch::new(3), sequence };
        let record = Record { version, kind: RecordKind::Payload };
        BlockState { ballot: version.to_ballot(), record, ..BlockState::UNWRITTEN }
    }

    #[test]
    fn takes_highest_record_and_highest_promise_from_different_members() {
        let promise = create_pending_state(9).ballot.to_next_round(7);
        let lower = BlockState { prepared: promise, is_committed: true, ..create_pending_state(1) };
        let higher = create_pending_state(2);

        for states in [[lower, higher], [higher, lower]] {
            assert_eq!(
                merge_states(states),
                BlockState { prepared: promise, is_replicated: true, ..higher }
            );
        }
    }

    #[test]
    fn marks_record_committed_when_both_members_accepted_its_ballot() {
        assert!(merge_states([create_pending_state(1); 2]).is_committed);
    }

    #[test]
    fn takes_uncommitted_absent_record_when_floor_outranks_pending_write() {
        let floor_state = BlockState::from_floor(AttachEpoch::new(4));

        for other in [create_pending_state(1), floor_state] {
            let merged = merge_states([other, floor_state]);
            assert_eq!((merged.record, merged.is_committed), (Record::ABSENT, false));
        }
    }

    fn create_copy(sequences: [u64; 2]) -> KeyCopy {
        KeyCopy::new(
            sequences.map(|sequence| Some(create_pending_state(sequence))),
            [AttachEpoch::ZERO; 2],
        )
    }

    #[test]
    fn fetches_from_less_busy_member_only_if_it_holds_highest_record() {
        let select_holder =
            |sequences| create_copy(sequences).select_holder(KEY, |index| 9 - index);

        assert_eq!([[2, 2], [2, 1]].map(select_holder), [Some(1), Some(0)]);
    }

    #[test]
    fn installs_newer_record_that_member_reports_with_its_payload() {
        let (mut copy, newer) = (create_copy([1, 1]), create_pending_state(2));

        copy.handle_current_block(
            0,
            CurrentBlock { state: Some(newer), pages: Some(Pages::default()) },
        );

        let expected = merge_states([newer, create_pending_state(1)]);
        assert_eq!(
            copy.poll_action(true, |_| false),
            CopyAction::Install(expected, Some(Pages::default()))
        );
    }

    #[test]
    fn fails_after_fetches_without_payload() {
        let (mut copy, state) = (create_copy([1, 1]), create_pending_state(1));

        for _ in 0..MAX_FETCH_COUNT {
            assert_eq!(
                copy.poll_action(true, |_| false),
                CopyAction::Fetch(merge_states([state; 2]))
            );
            copy.handle_current_block(0, CurrentBlock { state: Some(state), pages: None });
        }

        assert_eq!(copy.poll_action(true, |_| false), CopyAction::Fail);
    }

    #[test]
    fn drops_key_that_is_unreachable_or_that_no_member_holds() {
        let mut unlisted = KeyCopy::new([None; 2], [AttachEpoch::ZERO; 2]);

        assert_eq!(unlisted.poll_action(true, |_| true), CopyAction::Drop);
        assert_eq!(create_copy([1, 1]).poll_action(false, |_| true), CopyAction::Drop);
    }
}
