//! Checks a witness that a gateway has loaded from its table (R9).
//!
//! Only the gateway can tell a rollback of this node from a restore of the whole cluster, so a node
//! that has lost the position abstains until the gateway's `Hello` presents or omits it.

use std::rc::{Rc, Weak};

use qblock_protocol::message::session::{CheckStoredWitness, PositionStatus, Witness};
use qblock_rpc::ServerConnection;
use tokio::task::spawn_local;

use super::identity::check_witness;
use super::witness::{compare_with_controllers, list_uncompared_partners};
use crate::replica::Replica;

pub(super) async fn handle_check_stored_witness(
    replica: &Rc<Replica>,
    connection: &ServerConnection,
    CheckStoredWitness { witness, history_id, is_redundant, precedes_hello }: CheckStoredWitness,
) -> PositionStatus {
    let Some(member) = replica.identity.get_member() else { return PositionStatus::Consistent };
    let durable_sequence = replica.store.get_durable_sequence().get();
    let is_lost = if member == witness.member {
        replica.journal.metadata().is_position_lost(witness.position, durable_sequence)
    } else {
        member.node_id == witness.member.node_id && member.incarnation < witness.member.incarnation
    };
    if !is_lost || replica.cluster.state().history_id() != Some(history_id) {
        return PositionStatus::Consistent;
    }
    if precedes_hello {
        let gateway = &connection.peer().name;
        tracing::warn!(?gateway, ?witness, "abstaining, because the log lacks a stored witness");
        if replica.identity.add_awaited_hello(connection) {
            spawn_local(check_witness_on_close(
                Rc::downgrade(replica),
                connection.clone(),
                witness,
            ));
        }
        return PositionStatus::Lost;
    }
    let is_confirmed = list_uncompared_partners(replica).is_empty()
        || is_redundant && compare_with_controllers(replica, member).await;
    if is_confirmed && replica.identity.get_member() == Some(member) {
        PositionStatus::LostByWitnesses
    } else {
        PositionStatus::Lost
    }
}

async fn check_witness_on_close(
    replica: Weak<Replica>,
    connection: ServerConnection,
    witness: Witness,
) {
    connection.wait_until_closed().await;
    if let Some(replica) = replica.upgrade()
        && replica.identity.remove_awaited_hello(&connection)
    {
        check_witness(&replica, witness);
    }
}
