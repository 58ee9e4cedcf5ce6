//! The rules by which a reader evaluates the members' replies (R4, R5, R20).

use smallvec::SmallVec;

use crate::message::block::BlockReport;
use crate::{
    AttachEpoch, Ballot, BlockState, LayerId, QUORUM_SIZE, REPLICA_COUNT, RecordKind, VolumeEntry,
    guard,
};

/// Summary of the states that distinct members reported for one key in one group epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    /// The state with the highest accepted ballot.
    pub highest: BlockState,
    /// Number of members that reported that ballot.
    pub ballot_count: usize,
    /// Whether a commit mark or three reports prove a certificate for that ballot (R20).
    pub is_committed: bool,
    /// Whether a majority has accepted the record under that ballot or an earlier one. Its write may
    /// then have been acknowledged, although no member has the mark.
    pub is_version_committed: bool,
    /// Whether the record's payload is known to be durable on a majority.
    pub is_replicated: bool,
    /// The highest promise of any member.
    pub promise: Ballot,
}

impl Tally {
    /// Panics unless `states` come from a majority.
    pub fn new(states: &[BlockState], fence: AttachEpoch) -> Self {
        assert!(states.len() >= QUORUM_SIZE, "states={states:?}");
        let highest = *states
            .iter()
            .max_by_key(|state| (state.ballot, state.is_committed))
            .expect("a majority is not empty");
        let count_ballot = |ballot| states.iter().filter(|state| state.ballot == ballot).count();
        let is_on_majority =
            |state: &BlockState| state.is_committed || count_ballot(state.ballot) >= QUORUM_SIZE;
        let is_version_committed =
            states.iter().any(|state| state.record == highest.record && is_on_majority(state));
        let ballot_count = count_ballot(highest.ballot);
        Self {
            highest,
            ballot_count,
            is_committed: highest.is_committed
                || ballot_count >= guard!("R20.read", REPLICA_COUNT, else QUORUM_SIZE),
            is_version_committed,
            is_replicated: is_version_committed
                || states.iter().any(|state| state.ballot == highest.ballot && state.is_replicated),
            promise: states
                .iter()
                .fold(Ballot::ZERO, |promise, state| promise.max(state.get_promise(fence))),
        }
    }
}

/// The next step of a read of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadStep {
    /// The layer's highest record is committed, stable and not absent.
    Return(LayerId, BlockState),
    /// Like `Return`, once the positions of the two members that report the record are stored.
    Certify(LayerId, BlockState),
    /// The block is absent in every layer of the chain.
    ReturnAbsent,
    /// The layer's highest record must be accepted by a majority under its own ballot.
    WriteBack(LayerId, Tally),
    /// The layer's register must be resolved under a new ballot.
    Resolve(LayerId, Tally),
    /// A member that has not replied may hold a dead writer's record in a layer where the others
    /// have no entry. Their absence floors must outrank it.
    RaiseFloor,
}

/// The outcome of evaluating the replies for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadDecision {
    pub step: ReadStep,
    /// Bit `i` is set if the position of reply `i` must be stored before `step`. Only two votes show
    /// that a layer above is absent, and a rollback of one would let a dead writer's record appear.
    pub absence_voter_mask: u8,
}

impl ReadDecision {
    pub fn is_final(&self) -> bool {
        self.absence_voter_mask == 0
            && matches!(self.step, ReadStep::Return(..) | ReadStep::ReturnAbsent)
    }
}

impl ReadStep {
    /// Returns the highest layer that is not known to be absent, and its highest ballot.
    pub fn get_highest_ballot(&self) -> Option<(LayerId, Ballot)> {
        match *self {
            Self::Return(layer_id, state) | Self::Certify(layer_id, state) => {
                Some((layer_id, state.ballot))
            }
            Self::WriteBack(layer_id, tally) | Self::Resolve(layer_id, tally) => {
                Some((layer_id, tally.highest.ballot))
            }
            Self::ReturnAbsent | Self::RaiseFloor => None,
        }
    }
}

/// Returns the record in one member's `report` if the read may return it instead of completing the
/// step whose highest ballot is `lower_bound`. Both must come from the same epochs.
///
/// Whatever was committed before the read is at most `lower_bound`. A committed record at or above
/// it was therefore the latest at some instant of the read.
pub fn find_committed_successor(
    volume: &VolumeEntry,
    top_layer_id: LayerId,
    lower_bound: (LayerId, Ballot),
    report: &BlockReport,
) -> Option<(LayerId, BlockState)> {
    let &(layer_id, state) = report.layers.first()?;
    let is_recent = (layer_id, state.ballot) >= lower_bound;
    let is_final = !volume.is_chain_unclean(top_layer_id) || volume.is_stable(state.ballot);
    (is_recent && is_final && state.is_committed && state.record.kind != RecordKind::Absent)
        .then_some((layer_id, state))
}

/// Returns a member's state in one layer, given its absence floor and its report.
pub fn get_layer_state(floor: AttachEpoch, report: &BlockReport, layer_id: LayerId) -> BlockState {
    let entry = report.layers.iter().find(|(entry_layer_id, _)| *entry_layer_id == layer_id);
    entry.map_or(BlockState::from_floor(floor), |&(_, state)| state)
}

/// Walks down the chain from `top_layer_id`. `reports` holds the absence floor and the report of
/// each member of a majority, all fenced at `volume.attach_epoch`.
pub fn decide_read_step(
    volume: &VolumeEntry,
    top_layer_id: LayerId,
    reports: &[(AttachEpoch, &BlockReport)],
) -> ReadDecision {
    let mut absence_voter_mask = 0;
    let step = find_read_step(volume, top_layer_id, reports, &mut absence_voter_mask);
    ReadDecision { step, absence_voter_mask: guard!("R20.absence", absence_voter_mask, else 0) }
}

fn find_read_step(
    volume: &VolumeEntry,
    top_layer_id: LayerId,
    reports: &[(AttachEpoch, &BlockReport)],
    absence_voter_mask: &mut u8,
) -> ReadStep {
    let is_chain_clean = !volume.is_chain_unclean(top_layer_id);
    let is_ballot_stable = |ballot| is_chain_clean || volume.is_stable(ballot);
    let needs_floors = !is_chain_clean && reports.len() < REPLICA_COUNT;
    let mut next_layer_id = Some(top_layer_id);
    while let Some(upper_layer_id) = next_layer_id {
        let entry_layer_id = (reports.iter().flat_map(|(_, report)| &report.layers))
            .map(|&(layer_id, _)| layer_id)
            .filter(|&layer_id| layer_id <= upper_layer_id)
            .max();
        if entry_layer_id != Some(upper_layer_id) && needs_floors {
            if !reports.iter().all(|&(floor, _)| volume.is_stable(Ballot::from_fence(floor))) {
                return ReadStep::RaiseFloor;
            }
            *absence_voter_mask |= (1 << reports.len()) - 1;
        }
        let Some(layer_id) = entry_layer_id else { break };
        let states: SmallVec<[BlockState; REPLICA_COUNT]> = reports
            .iter()
            .map(|&(floor, report)| get_layer_state(floor, report, layer_id))
            .collect();
        let tally = Tally::new(&states, volume.attach_epoch);
        let is_stable =
            tally.ballot_count == REPLICA_COUNT || is_ballot_stable(tally.highest.ballot);
        let is_on_majority = tally.is_committed || tally.ballot_count >= QUORUM_SIZE;
        if !is_stable || (!is_on_majority && tally.highest.ballot < tally.promise) {
            return ReadStep::Resolve(layer_id, tally);
        }
        if !is_on_majority {
            return ReadStep::WriteBack(layer_id, tally);
        }
        match (tally.highest.record.kind, tally.is_committed) {
            (RecordKind::Absent, true) => {}
            (RecordKind::Absent, false) => {
                for (index, state) in states.iter().enumerate() {
                    *absence_voter_mask |= u8::from(state.ballot == tally.highest.ballot) << index;
                }
            }
            (_, true) => return ReadStep::Return(layer_id, tally.highest),
            (_, false) => return ReadStep::Certify(layer_id, tally.highest),
        }
        next_layer_id = volume.get_lower_layer(layer_id);
    }
    ReadStep::ReturnAbsent
}
