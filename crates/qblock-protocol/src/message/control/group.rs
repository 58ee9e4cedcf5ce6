//! Requests that change or concern placement groups. A node may name only groups that it belongs
//! to or joins.

use serde::{Deserialize, Serialize};

use super::{ChangeRefusal, SpaceReport};
use crate::{ChangeOutcome, GroupEpoch, GroupId, Member, ReplicaSetChange, Revision, StateUpdate};

/// Lists the nodes that are active and up and have reported their space, lowest fill first.
///
/// The caller chooses among those that `FailureDomains::permits_change` allows. Every caller gets
/// the same list, so it should prefer its partners and choose at random among similar candidates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCandidates;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub member: Member,
    pub space: SpaceReport,
}

/// Starts replica set changes by raising each group's epoch (R6).
///
/// A request that was refused or timed out can still take effect while the group has
/// `expected_epoch`, so members must abort a change that nobody completes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginChanges {
    pub changes: Vec<ChangeRequest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRequest {
    pub group_id: GroupId,
    pub expected_epoch: GroupEpoch,
    pub change: ReplicaSetChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginChangesReply {
    /// One result for each change, in order. `Ok` means that this change is in progress under the
    /// successor of `expected_epoch`.
    pub results: Vec<Result<(), ChangeRefusal>>,
    /// Current entries of the named groups and their nodes.
    pub update: StateUpdate,
}

/// Records decided outcomes. The reply has the groups' current entries, each with an epoch above
/// `change_epoch`, after which the members may delete the decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordOutcomes {
    pub changes: Vec<DecidedChange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecidedChange {
    pub group_id: GroupId,
    /// Epoch of the group entry that has the change in progress.
    pub change_epoch: GroupEpoch,
    pub outcome: ChangeOutcome,
}

/// Raises, in one revision, the epoch of each group that has the given epoch and no change in
/// progress (R6, R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseEpochs {
    pub groups: Vec<(GroupId, GroupEpoch)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseEpochsReply {
    /// Groups whose epoch this very call raised. A repetition of the call lists none.
    pub raised: Vec<GroupId>,
    /// Current entries of the named groups and their nodes.
    pub update: StateUpdate,
}

/// One member's part of the background pass after unclean detaches (R5).
///
/// The member states that its cluster state was durable and complete up to `revision`, and that
/// afterwards, as a voter in each of `groups` at the given epoch, it held no pending record at or
/// below the `unclean_epoch` of any volume of that state.
///
/// A group is complete once its three members have reported under one epoch without a change. A
/// mark is cleared once every group is complete at a revision that contains the mark. The leader
/// keeps reports in memory, so a node repeats its report about once a second while a mark exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportResolved {
    pub member: Member,
    pub revision: Revision,
    pub groups: Vec<(GroupId, GroupEpoch)>,
}
