//! Completion of a read that a writer overtakes (R4).
//!
//! A fetch or write-back names a version, which the members drop once its successor commits. The
//! reader then takes any committed record that is at least as new as the highest one in its majority.
//! A member sends that record with its pages, so no further write can delay the read.

use std::pin::pin;
use std::rc::Rc;

use qblock_protocol::message::block::{BlockQuery, Read, ReadCommitted, ReadReply};
use qblock_protocol::proposer::find_committed_successor;
use qblock_protocol::{Ballot, BlockKey, LayerId, NodeId, QUORUM_SIZE};
use smallvec::smallvec;
use tokio::time::sleep;

use crate::read::needs_pages;
use crate::{BlockValue, Cluster, QuorumError, VoteContext, Votes};

/// The search for a committed record of one block, after a majority has replied under `context`.
pub(crate) struct SuccessorSearch<'a> {
    pub cluster: &'a Rc<Cluster>,
    pub context: &'a VoteContext,
    pub top_layer_id: LayerId,
    pub query: BlockQuery,
    /// See [`find_committed_successor`].
    pub lower_bound: (LayerId, Ballot),
}

impl SuccessorSearch<'_> {
    /// Returns the result of `completion`, or a successor if it fails or is late. It can be waiting
    /// for a silent member, after the others have dropped its version.
    pub async fn race_with(
        &self,
        completion: impl Future<Output = Result<BlockValue, QuorumError>>,
    ) -> Result<BlockValue, QuorumError> {
        let error = tokio::select! {
            biased;
            result = pin!(completion) => match result {
                Ok(value) => return Ok(value),
                Err(error) => error,
            },
            result = self.poll_members() => return result,
        };
        match error {
            QuorumError::PayloadUnavailable(_) | QuorumError::Refused { .. } => {
                self.ask_members().await?.ok_or(error)
            }
            _ => Err(error),
        }
    }

    /// The delay doubles, so that a slow completion causes few requests.
    async fn poll_members(&self) -> Result<BlockValue, QuorumError> {
        let mut delay = self.cluster.get_hedge_delay();
        loop {
            sleep(delay).await;
            match self.ask_members().await {
                Ok(Some(value)) => return Ok(value),
                Err(QuorumError::StateChanged) => return Err(QuorumError::StateChanged),
                Ok(None) | Err(_) => delay *= 2,
            }
        }
    }

    /// Returns `None` if a majority has no successor. A writer sends its commit marks to a majority.
    async fn ask_members(&self) -> Result<Option<BlockValue>, QuorumError> {
        let (header, top_layer_id) = (self.context.to_header(), self.top_layer_id);
        let mut votes = Votes::new(self.cluster, header);
        for voter in self.context.group.iter_voters() {
            let request = Read { header, top_layer_id, blocks: smallvec![self.query] };
            votes.add_request(voter, ReadCommitted(request));
        }
        let mut reply_count = 0;
        while reply_count < QUORUM_SIZE {
            match votes.receive_vote().await {
                Some((member, reply)) => match self.create_value(member.node_id, reply) {
                    Some(value) => return Ok(Some(value)),
                    None => reply_count += 1,
                },
                None => votes.check_quorum_possible(reply_count)?,
            }
        }
        Ok(None)
    }

    fn create_value(&self, node_id: NodeId, mut reply: ReadReply) -> Option<BlockValue> {
        let (volume, report) = (&self.context.volume, reply.blocks.pop()?);
        let (layer_id, state) =
            find_committed_successor(volume, self.top_layer_id, self.lower_bound, &report)?;
        let block_index = self.query.block_index;
        let key = BlockKey { volume_id: volume.volume_id, block_index, layer_id };
        let mut pages = None;
        if needs_pages(&self.query, state.record) {
            pages = Some(report.pages.filter(|pages| pages.verify(key).is_ok())?);
        }
        let source = pages.is_some().then_some(node_id);
        Some(BlockValue { key, ballot: state.ballot, record: state.record, pages, source })
    }
}
