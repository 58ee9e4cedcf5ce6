//! The catalog that a node needs before a client's write may take the rows that it has granted (R16).
//!
//! A partner that knows of a snapshot's deletion spends no row on a key that replaces another one.
//! This node must then drop the replaced key too, and a client's request carries no catalog entry.

use futures::future::join_all;
use qblock_protocol::message::block::Proposal;
use qblock_protocol::message::repair::ReadEntries;
use qblock_protocol::{GroupId, LayerId};
use tokio::time::timeout;

use crate::replica::Replica;

/// Returns whether a key of `proposals` can take a granted row, and by this node's catalog replaces
/// none of its block's lower keys.
pub(super) fn needs_partner_catalogs(replica: &Replica, proposals: &[Proposal]) -> bool {
    let Replica { store, entries, .. } = replica;
    (store.count_spare_rows() as usize) < proposals.len()
        && proposals.iter().any(|&Proposal { key, .. }| {
            store.get_state(key).is_none()
                && store.find_highest_layer(key, LayerId::ZERO..=key.layer_id).is_some()
                && entries.find_replaced_key(key).is_none()
        })
}

/// Merges the state of the group's other voters. It proceeds without one that fails, because the
/// write may need this node's vote for that very reason.
pub(super) async fn merge_partner_catalogs(replica: &Replica, group_id: GroupId) {
    let Replica { cluster, voter, config, .. } = replica;
    let Some(group) = voter.get_voting_group(group_id) else { return };
    let request = ReadEntries { known_revision: cluster.state().revision(), keys: Vec::new() };
    let partner_ids = voter.list_voting_partners(&group).into_iter();
    let calls = partner_ids.filter(|&id| !cluster.is_node_suspected(id)).map(async |id| {
        let call = cluster.call_node(id, &request);
        if let Ok(Ok(reply)) = timeout(config.membership.reply_timeout, call).await {
            cluster.merge_state(reply.update);
        }
    });
    join_all(calls).await;
}
