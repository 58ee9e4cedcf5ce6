//! The rules by which a reader evaluates the members' replies (R4, R5).

use smallvec::SmallVec;

use crate::message::block::BlockReport;
use crate::{
    AttachEpoch, Ballot, BlockState, LayerId, QUORUM_SIZE, REPLICA_COUNT, RecordKind, VolumeEntry,
};

/// Summary of the states that distinct members reported for one key in one group epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    /// The state with the highest accepted ballot.
    pub highest: BlockState,
    /// Number of members that reported that ballot.
    pub ballot_count: usize,
    /// Whether the record is known committed under that ballot.
    pub is_committed: bool,
    /// Whether the record is known committed under that ballot or an earlier one.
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
        let is_committed =
            |state: &BlockState| state.is_committed || count_ballot(state.ballot) >= QUORUM_SIZE;
        let is_version_committed =
            states.iter().any(|state| state.record == highest.record && is_committed(state));
        Self {
            highest,
            ballot_count: count_ballot(highest.ballot),
            is_committed: is_committed(&highest),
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

impl ReadStep {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Return(..) | Self::ReturnAbsent)
    }

    /// Returns the highest layer that is not known to be absent, and its highest ballot.
    pub fn get_highest_ballot(&self) -> Option<(LayerId, Ballot)> {
        match *self {
            Self::Return(layer_id, state) => Some((layer_id, state.ballot)),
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
) -> ReadStep {
    let is_chain_clean = !volume.is_chain_unclean(top_layer_id);
    let is_ballot_stable = |ballot| is_chain_clean || volume.is_stable(ballot);
    let is_unwritten_stable = reports.len() == REPLICA_COUNT
        || reports.iter().all(|&(floor, _)| is_ballot_stable(Ballot::from_fence(floor)));
    let mut next_layer_id = Some(top_layer_id);
    while let Some(upper_layer_id) = next_layer_id {
        let entry_layer_id = (reports.iter().flat_map(|(_, report)| &report.layers))
            .map(|&(layer_id, _)| layer_id)
            .filter(|&layer_id| layer_id <= upper_layer_id)
            .max();
        if entry_layer_id != Some(upper_layer_id) && !is_unwritten_stable {
            return ReadStep::RaiseFloor;
        }
        let Some(layer_id) = entry_layer_id else { break };
        let states: SmallVec<[BlockState; REPLICA_COUNT]> = reports
            .iter()
            .map(|&(floor, report)| get_layer_state(floor, report, layer_id))
            .collect();
        let tally = Tally::new(&states, volume.attach_epoch);
        let is_stable =
            tally.ballot_count == REPLICA_COUNT || is_ballot_stable(tally.highest.ballot);
        if !is_stable || (!tally.is_committed && tally.highest.ballot < tally.promise) {
            return ReadStep::Resolve(layer_id, tally);
        }
        if !tally.is_committed {
            return ReadStep::WriteBack(layer_id, tally);
        }
        if tally.highest.record.kind != RecordKind::Absent {
            return ReadStep::Return(layer_id, tally.highest);
        }
        next_layer_id = volume.get_lower_layer(layer_id);
    }
    ReadStep::ReturnAbsent
}
