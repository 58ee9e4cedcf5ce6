//! The steps of a write that belong to flow control: admission, the size of its messages and the
//! lag of its third member.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use qblock_protocol::message::block::CommitMark;
use qblock_protocol::message::demand::MIN_PART_BYTES;
use qblock_protocol::{AttachEpoch, BLOCK_BYTES};
use qblock_quorum::Cluster;
use smallvec::SmallVec;
use tokio::task::spawn_local;

use super::plan::StripeWrite;
use super::round::Round;
use crate::VolumeError;
use crate::admission::RequestCost;
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Runs [`Self::submit_request`] once the request is admitted, also if this future is dropped.
    pub async fn admit_write(
        self: &Rc<Self>,
        cost: RequestCost,
        open_epoch: AttachEpoch,
        range: Range<u64>,
        data: Option<Bytes>,
    ) -> Result<(), VolumeError> {
        let position = match self.try_admit_request(cost) {
            Ok(_permit) => return self.submit_request(open_epoch, range, data).await,
            Err(position) => position,
        };
        let (volume, pending_id) = (Rc::clone(self), self.pending_requests.begin_operation());
        let task = spawn_local(async move {
            let _permit = volume.wait_for_admission(position).await;
            let result = volume.submit_request(open_epoch, range, data).await;
            volume.pending_requests.end_operation(pending_id);
            result
        });
        task.await.expect("a write is never aborted")
    }
}

/// Splits each stripe whose payload exceeds a member's window, because a message occupies the
/// node's thread and disk as a whole, and the small requests behind it wait that long.
pub(super) fn split_stripes(cluster: &Cluster, stripes: &mut SmallVec<[StripeWrite; 1]>) {
    if stripes.iter().all(|blocks| blocks.len() * BLOCK_BYTES <= MIN_PART_BYTES) {
        return;
    }
    let parts = stripes.iter().flat_map(|blocks| {
        let key = blocks[0].proposal.key;
        let context = cluster.create_vote_context(key.volume_id, key.block_index.to_stripe_index());
        let window_bytes = context
            .map_or(usize::MAX, |context| cluster.get_part_bytes(&context.group, key.volume_id));
        let payload_bytes: usize =
            blocks.iter().map(|block| block.proposal.content.count_page_bytes()).sum();
        let part_count = payload_bytes.div_ceil(window_bytes);
        blocks.chunks(blocks.len().div_ceil(part_count.max(1))).map(StripeWrite::from)
    });
    *stripes = parts.collect();
}

impl Round {
    /// Waits after the quorum, while the volume's third copies lag too much on the third member.
    pub(super) async fn limit_replica_lag(&self) {
        let voter = self.voters.iter().find(|voter| voter.is_waiting());
        let Some(connection) = voter.and_then(|voter| voter.connection.as_ref()) else { return };
        let marks = self.blocks.iter().map(|block| CommitMark {
            key: block.proposal.key,
            ballot: block.proposal.ballot,
            missed_by: None,
            is_stored_by_all: false,
        });
        self.context.cluster.limit_replica_lag(connection, &self.group, marks).await;
    }
}
