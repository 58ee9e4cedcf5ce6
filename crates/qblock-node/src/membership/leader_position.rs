//! This node's position in the controllers' state, which stands in for silent witnesses (R20).

use qblock_protocol::guard;
use qblock_protocol::message::position::{LeaderOutcome, StoreOnLeader};
use qblock_quorum::is_covered;

use super::identity::check_witness;
use super::positions::create_report;
use crate::replica::Replica;

pub(super) async fn handle_store_on_leader(
    replica: &Replica,
    StoreOnLeader { witness }: StoreOnLeader,
) -> LeaderOutcome {
    let Some(report) = create_report(replica).filter(|it| is_covered(witness, it.witness)) else {
        return LeaderOutcome::Refused;
    };
    let store = replica.cluster.store_on_leader(witness, report.boots.clone());
    match guard!("R20.voter-reaches-leader", store.await, else None) {
        Some(recorded) if is_covered(witness, recorded) => LeaderOutcome::Stored,
        Some(recorded) => {
            check_witness(replica, recorded);
            LeaderOutcome::Refused
        }
        None => LeaderOutcome::NoLeader { boots: report.boots },
    }
}

/// Retires the incarnation if the position in its entry shows a rollback.
pub(super) fn check_leader_position(replica: &Replica) {
    let position = replica.identity.get_member().and_then(|member| {
        let state = replica.cluster.state();
        state.get_node(member.node_id)?.get_position(state.revision())
    });
    if let Some(witness) = position.filter(|_| guard!("R9.start-checks-leader")) {
        check_witness(replica, witness);
    }
}
