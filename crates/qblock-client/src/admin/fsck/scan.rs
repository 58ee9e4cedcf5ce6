//! Merges the members' listings of one group, holding one page of each at a time.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use qblock_protocol::message::inspect::{CopyCursor, CopyReport, ListCopies, LocateBlock};
use qblock_protocol::{BlockKey, GroupId, NodeId};
use qblock_quorum::{CallError, Cluster};

use crate::admin::copies::BlockCopies;

/// A page takes longer than other calls, because the node reads each payload from its disk.
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct ListingFailed {
    pub node_id: NodeId,
    pub error: CallError,
}

pub(super) struct GroupScan<'a> {
    cluster: &'a Rc<Cluster>,
    listings: Vec<Listing>,
}

struct Listing {
    node_id: NodeId,
    copies: VecDeque<CopyReport>,
    next_request: Option<ListCopies>,
}

impl<'a> GroupScan<'a> {
    pub fn new(
        cluster: &'a Rc<Cluster>,
        group_id: GroupId,
        node_ids: &[NodeId],
        is_verified: bool,
    ) -> Self {
        let start = CopyCursor { group_id, after: None };
        let request = ListCopies { start, end_group_id: group_id.next(), is_verified };
        let listings = node_ids.iter().map(|&node_id| Listing {
            node_id,
            copies: VecDeque::new(),
            next_request: Some(request.clone()),
        });
        Self { cluster, listings: listings.collect() }
    }

    /// Returns the next block in key order with its copies, or `None` at the end of the group.
    pub async fn read_block(
        &mut self,
    ) -> Result<Option<(LocateBlock, BlockCopies)>, ListingFailed> {
        let first_keys = self.listings.iter_mut().map(|listing| listing.peek_key(self.cluster));
        let Some(BlockKey { volume_id, block_index, .. }) =
            try_join_all(first_keys).await?.into_iter().flatten().min()
        else {
            return Ok(None);
        };
        let is_same_block =
            |key: BlockKey| (key.volume_id, key.block_index) == (volume_id, block_index);
        let mut copies = BlockCopies::default();
        for listing in &mut self.listings {
            while listing.peek_key(self.cluster).await?.is_some_and(is_same_block) {
                copies.0.extend(listing.copies.pop_front().map(|copy| (listing.node_id, copy)));
            }
        }
        Ok(Some((LocateBlock { volume_id, block_index }, copies)))
    }
}

impl Listing {
    async fn peek_key(&mut self, cluster: &Rc<Cluster>) -> Result<Option<BlockKey>, ListingFailed> {
        let node_id = self.node_id;
        while self.copies.is_empty()
            && let Some(request) = self.next_request.take()
        {
            let call = async { cluster.connect_node(node_id)?.call(&request, PAGE_TIMEOUT).await };
            let page = call.await.map_err(|error| ListingFailed { node_id, error })?;
            self.copies = page.copies.into();
            self.next_request = page.next.map(|start| ListCopies { start, ..request });
        }
        Ok(self.copies.front().map(|copy| copy.key))
    }
}
