//! The positions that a replica set change stores (R8, R9).
//!
//! After the change, each member holds a position of the other two that covers it. So one partner's
//! reply exposes a rollback to before the change, whatever map the restored disk has.

use futures::future::try_join;
use qblock_protocol::message::position::{FetchPosition, ReportPosition, StorePositions};
use qblock_protocol::{GroupId, Member, NodeId};

use super::positions::{create_report, is_same_boot, store_report};
use super::retry_on_timeout;
use crate::replica::Replica;

pub(super) async fn handle_fetch_position(
    replica: &Replica,
    request: FetchPosition,
) -> Option<ReportPosition> {
    replica.cluster.merge_state(request.update);
    replica.log.wait_until_all_durable().await;
    create_report(replica)
}

/// Has both `sources` store the entries of `group_ids`, and gives each one's position to the other and
/// to this node's journal. Neither can then return to an earlier epoch, and decide something with the
/// leaving member that this node does not copy. Fails with the node that has not replied.
pub(crate) async fn store_source_positions(
    replica: &Replica,
    sources: [Member; 2],
    group_ids: impl IntoIterator<Item = GroupId>,
) -> Result<(), NodeId> {
    let cluster = &replica.cluster;
    let request = FetchPosition { update: cluster.state().select_entries(group_ids, None) };
    let fetch_position = async |source: Member| {
        let report =
            retry_on_timeout(replica, || cluster.call_node(source.node_id, &request)).await;
        (report.flatten())
            .filter(|report| report.witness.member == source)
            .filter(|report| is_same_boot(store_report(replica, report).witness, report.witness))
            .map(|report| report.witness)
            .ok_or(source.node_id)
    };
    let store_position = async |holder: Member, witness| {
        let history_id = cluster.state().history_id();
        let request = StorePositions { history_id, positions: vec![witness] };
        let reply = retry_on_timeout(replica, || cluster.call_node(holder.node_id, &request)).await;
        (reply == Some(vec![true])).then_some(()).ok_or(holder.node_id)
    };
    let (first, second) = try_join(fetch_position(sources[0]), fetch_position(sources[1])).await?;
    try_join(store_position(sources[0], second), store_position(sources[1], first)).await.map(drop)
}
