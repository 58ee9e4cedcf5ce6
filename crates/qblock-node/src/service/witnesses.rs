//! Stores this node's position on its witnesses for a proposer that cannot reach them (R20).

use qblock_protocol::message::position::StoreOnWitnesses;
use qblock_quorum::VoterPosition;

use crate::repair::cast_member_vote;
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// Uses the node's present position and witnesses, which cover every earlier vote of the same boot.
pub(super) async fn handle_store_on_witnesses(
    replica: &Replica,
    StoreOnWitnesses { witness }: StoreOnWitnesses,
) -> bool {
    let Some(vote) = cast_member_vote(replica, VoteScope::Witnesses).await else { return false };
    let voter = VoterPosition::from_vote(vote.value, &vote);
    voter.covers_position(witness) && replica.cluster.try_store_on_witnesses(&voter).await
}
