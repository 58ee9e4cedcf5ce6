//! Checks that the nodes have the rows for tombstones that several writes will add (R2, R16).
//!
//! This is no reservation. A later write that lacks its rows all the same waits for them.

use std::collections::BTreeMap;

use futures::future::join_all;
use qblock_protocol::message::block::Shortage;
use qblock_protocol::message::rows::CountFreeRows;
use qblock_protocol::{BlockIndex, NodeId};
use qblock_quorum::QuorumError;

use crate::VolumeError;
use crate::volume_state::VolumeState;

/// This fraction of a table's free rows is left for the grants, and for concurrent writes.
const MARGIN_DIVISOR: u32 = 8;

pub(super) struct RowForecast<'a> {
    volume: &'a VolumeState,
    /// The keys that each two nodes share. A node shares all its keys with itself.
    key_counts: BTreeMap<(NodeId, NodeId), u64>,
}

impl<'a> RowForecast<'a> {
    pub fn new(volume: &'a VolumeState) -> Self {
        Self { volume, key_counts: BTreeMap::new() }
    }

    /// Adds `key_count` keys in the stripe of `block_index`.
    pub fn add_keys(
        &mut self,
        block_index: BlockIndex,
        key_count: usize,
    ) -> Result<(), QuorumError> {
        let cluster = &self.volume.context.cluster;
        let group = cluster
            .create_vote_context(self.volume.volume_id, block_index.to_stripe_index())?
            .group;
        for member in group.iter_voters() {
            for partner in group.iter_voters() {
                *self.key_counts.entry((member.node_id, partner.node_id)).or_default() +=
                    key_count as u64;
            }
        }
        Ok(())
    }

    /// Fails if a node lacks the rows. One that does not reply has only those that it has granted.
    pub async fn check_rows(&self) -> Result<(), VolumeError> {
        let cluster = &self.volume.context.cluster;
        let node_pairs =
            self.key_counts.keys().filter(|(node_id, partner_id)| node_id == partner_id);
        let calls = node_pairs.map(async |&(node_id, _)| {
            Some((node_id, cluster.call_node(node_id, &CountFreeRows).await.ok()?))
        });
        let replies = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
        let refusal = self.key_counts.iter().find_map(|(&(node_id, grantor_id), &needed_rows)| {
            let reply = replies.get(&node_id)?;
            let (row_count, shortage) = if node_id == grantor_id {
                let free_rows = reply.table_count - reply.table_count / MARGIN_DIVISOR;
                (free_rows, Shortage::DiscardRows { needed_rows, free_rows })
            } else if replies.contains_key(&grantor_id) {
                return None;
            } else {
                let granted_rows = *reply.grant_counts.get(&grantor_id)?;
                (granted_rows, Shortage::RowGrant { grantor_id, granted_rows })
            };
            (needed_rows > u64::from(row_count)).then_some((grantor_id, shortage))
        });
        let Some((node_id, shortage)) = refusal else { return Ok(()) };
        let node_name = cluster.state().get_node(node_id).map(|node| node.name.clone());
        Err(VolumeError::OutOfSpace { node_name: node_name.unwrap_or_default(), shortage })
    }
}
