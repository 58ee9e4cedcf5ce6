//! The steps of a write that belong to flow control: the size of its messages and the lag of its
//! third member.

use qblock_protocol::message::block::CommitMark;
use qblock_protocol::message::demand::MIN_PART_BYTES;
use qblock_protocol::{BLOCK_BYTES, guard};
use qblock_quorum::Cluster;
use smallvec::SmallVec;

use super::plan::StripeWrite;
use super::round::Round;

/// Returns the payload beyond which `blocks` are split, or `usize::MAX` if a member needs them whole.
pub(super) fn get_part_bytes(cluster: &Cluster, blocks: &StripeWrite) -> usize {
    let key = blocks[0].proposal.key;
    let context = cluster.create_vote_context(key.volume_id, key.block_index.to_stripe_index());
    context.map_or(usize::MAX, |context| cluster.get_part_bytes(&context.group, key.volume_id))
}

/// Splits each stripe whose payload exceeds a member's window, because a message occupies the
/// node's thread and disk as a whole, and the small requests behind it wait that long.
pub(super) fn split_stripes(cluster: &Cluster, stripes: &mut SmallVec<[StripeWrite; 1]>) {
    if stripes.iter().all(|blocks| blocks.len() * BLOCK_BYTES <= MIN_PART_BYTES) {
        return;
    }
    let parts = stripes.iter().flat_map(|blocks| {
        let window_bytes = get_part_bytes(cluster, blocks);
        let payload_bytes: usize =
            blocks.iter().map(|block| block.proposal.content.count_page_bytes()).sum();
        let part_count = guard!("flow.splitting", payload_bytes.div_ceil(window_bytes), else 1);
        blocks.chunks(blocks.len().div_ceil(part_count.max(1))).map(StripeWrite::from)
    });
    *stripes = parts.collect();
}

impl Round {
    /// Waits after the quorum, while the volume's third copies lag too much on the third member.
    pub(super) async fn limit_replica_lag(&self, is_light: bool) {
        let voter = self.voters.iter().find(|voter| voter.is_waiting());
        let Some(connection) = voter.and_then(|voter| voter.connection.as_ref()) else { return };
        let marks = self.blocks.iter().map(|block| CommitMark {
            key: block.proposal.key,
            ballot: block.proposal.ballot,
            missed_by: None,
            is_stored_by_all: false,
        });
        self.context.cluster.limit_replica_lag(connection, &self.group, marks, is_light).await;
    }
}
