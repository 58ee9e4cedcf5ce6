//! Reading blocks of one stripe through one volume's layers, from the nearest payload source.

use futures::future::{join, join_all};
use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{
    BlockIndex, NodeId, PAGE_BYTES, PageMask, RecordKind, compute_group_id, guard,
};
use qblock_quorum::{BlockValue, QuorumError, ReadTarget, StripeValue};
use smallvec::SmallVec;

use super::cache::{HistoryKey, LocatedRecord, ReadPlan, RecordEpoch};
use super::prefetch::PrefetchedBlock;
use super::{BlockData, BlockRequest, Reader, StripeData};

/// The progress of one block's read.
struct BlockRead {
    block_index: BlockIndex,
    plan: ReadPlan,
    /// The block's current record, once it is confirmed. `plan.pages` then belongs to it.
    confirmed_record: Option<LocatedRecord>,
    source: PayloadSource,
    /// Whether a lost write can supersede `confirmed_record`. Such a record is never cached.
    is_doubtful: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PayloadSource {
    Memory,
    Prefetch,
    RackCopy,
    /// The node is unknown if the payload needed a separate fetch.
    Member(Option<NodeId>),
}

impl BlockRead {
    fn is_complete(&self) -> bool {
        self.confirmed_record.is_some_and(|(_, record)| {
            record.kind != RecordKind::Payload
                || self.is_doubtful
                || self.plan.mask.is_empty()
                || !matches!(self.source, PayloadSource::Member(_))
                || self.plan.pages.is_some()
        })
    }

    fn to_query(&self) -> BlockQuery {
        let has_other_source = !matches!(self.source, PayloadSource::Member(_));
        let expected_version = self.plan.expected_record.map(|(_, record)| record.version);
        let cached_version = expected_version.filter(|_| has_other_source);
        BlockQuery { block_index: self.block_index, pages: self.plan.mask, cached_version }
    }

    /// Applies the members' reply to `query`.
    fn apply_value(&mut self, query: &BlockQuery, (value, is_doubtful): (BlockValue, bool)) {
        self.is_doubtful = is_doubtful;
        self.confirmed_record = Some((value.key, value.record));
        if query.cached_version.is_none() || self.confirmed_record != self.plan.expected_record {
            (self.plan.pages, self.source) = (value.pages, PayloadSource::Member(value.source));
        }
    }
}

impl Reader<'_> {
    /// Reads blocks of one stripe, given in ascending order. Does not read the parent.
    pub(super) async fn read_layers(
        self,
        requests: &[BlockRequest],
    ) -> Result<StripeData, QuorumError> {
        let is_coalesced = self.target != ReadTarget::Head
            && !self.prefetch.has_stripes()
            && self.context.read_cache.borrow().has_memory();
        if is_coalesced {
            self.wait_for_running_reads(requests).await;
        }
        let record_epoch = self.get_record_epoch(requests);
        let hot_keys = self.predict_hot_blocks(requests);
        if !hot_keys.is_empty() {
            // Boxed to keep the future of the common case small.
            Box::pin(self.locate_hot_blocks(requests, hot_keys, record_epoch)).await?;
        }
        let mut reads: SmallVec<[BlockRead; 1]> = requests
            .iter()
            .map(|&(block_index, mask)| self.plan_read(block_index, mask, record_epoch))
            .collect();
        let _running_read = (is_coalesced && !reads.iter().all(|read| read.plan.pages.is_some()))
            .then(|| self.register_running_read(requests));
        let mut needs_copies = reads.iter().any(|read| read.source == PayloadSource::RackCopy);
        // A second pass fetches the payloads that the rack's nodes did not supply.
        while needs_copies || !reads.iter().all(BlockRead::is_complete) {
            let queries: SmallVec<[BlockQuery; 1]> =
                reads.iter().filter(|read| !read.is_complete()).map(BlockRead::to_query).collect();
            let values = if std::mem::take(&mut needs_copies) {
                // Boxed to keep the future of the common case small.
                Box::pin(join(self.read_members(&queries), self.read_copies(&mut reads))).await.0?
            } else {
                self.read_members(&queries).await?
            };
            for (query, value) in queries.iter().zip(values) {
                let index = reads.partition_point(|read| read.block_index < query.block_index);
                reads[index].apply_value(query, value);
            }
        }
        Ok(reads.into_iter().map(|read| self.finish_read(read, record_epoch)).collect())
    }

    /// Returns `None` for the head, whose reads are all confirmed, and while a group rebuild can change
    /// the records of a snapshot.
    fn get_record_epoch(self, requests: &[BlockRequest]) -> Option<RecordEpoch> {
        if self.target == ReadTarget::Head {
            return None;
        }
        let state = self.context.cluster.state();
        let group_count = Some(state.group_count()).filter(|&count| count > 0)?;
        let stripe_index = requests.first()?.0.to_stripe_index();
        let group = state.get_group(compute_group_id(self.volume_id, stripe_index, group_count))?;
        let change_count = state.get_volume(self.volume_id)?.loss_change_count;
        (!state.is_majority_lost(group))
            .then_some((group.epoch, guard!("R21.cached-record", change_count, else 0)))
    }

    fn predict_hot_blocks(self, requests: &[BlockRequest]) -> Vec<HistoryKey> {
        let (cluster, cache) = (&self.context.cluster, &self.context.read_cache);
        if self.target == ReadTarget::Head
            || cluster.config().rack.is_none()
            || !cluster.state().settings().read_copies
        {
            return Vec::new();
        }
        self.iter_keys(requests).filter(|&key| cache.borrow_mut().predict_hot_block(key)).collect()
    }

    /// Reads the records of the snapshot blocks that are predicted to be hot. Their payload then
    /// comes through the rack's copy nodes, so the members send it once per rack and not per client.
    async fn locate_hot_blocks(
        self,
        requests: &[BlockRequest],
        keys: Vec<HistoryKey>,
        record_epoch: Option<RecordEpoch>,
    ) -> Result<(), QuorumError> {
        let queries: Vec<_> = (keys.iter())
            .map(|&(_, _, block_index)| BlockQuery {
                block_index,
                pages: PageMask::EMPTY,
                cached_version: None,
            })
            .collect();
        let _running_read = self.register_running_read(requests);
        let values = keys.into_iter().zip(self.read_members(&queries).await?);
        for (key, (value, _)) in values.filter(|(_, (_, is_doubtful))| !is_doubtful) {
            let mut cache = self.context.read_cache.borrow_mut();
            cache.replace_record(key, (value.key, value.record), record_epoch);
            cache.mark_hot(key);
        }
        Ok(())
    }

    fn plan_read(
        self,
        block_index: BlockIndex,
        mask: PageMask,
        record_epoch: Option<RecordEpoch>,
    ) -> BlockRead {
        let history_key = (self.volume_id, self.target, block_index);
        let mut cache = self.context.read_cache.borrow_mut();
        let prefetched_plan = self.prefetch.plan_read(history_key, mask, record_epoch);
        let is_prefetched = prefetched_plan.is_some();
        let plan = prefetched_plan.unwrap_or_else(|| {
            cache.plan_read(history_key, mask, record_epoch, |key| self.select_copy_node(key))
        });
        let source = match plan.copy_node_id.zip(plan.expected_record) {
            _ if plan.pages.is_some() && is_prefetched => PayloadSource::Prefetch,
            _ if plan.pages.is_some() => PayloadSource::Memory,
            Some((node_id, (key, _))) if self.is_copy_node_usable(node_id, key) => {
                PayloadSource::RackCopy
            }
            _ => PayloadSource::Member(None),
        };
        // Every read of a snapshot follows its seal, so one confirmation is final. Only a flatten
        // replaces an absent record. A volume that was deleted during the read may have had one.
        // Without a leader, only the members can report a group rebuild.
        let is_flattened =
            || self.context.get_volume(self.volume_id).map_or(true, |volume| volume.is_flattened);
        let confirmed_record = plan.expected_record.filter(|(_, record)| {
            let is_final = self.target != ReadTarget::Head
                && record_epoch.is_some()
                && self.context.leader_contact.has_recent_reply()
                && !(record.kind == RecordKind::Absent && is_flattened());
            guard!("R4.prefetched-record", is_final, else is_final || is_prefetched)
        });
        BlockRead { block_index, plan, confirmed_record, source, is_doubtful: false }
    }

    /// Returns each block's value, and whether it is doubtful (R21).
    async fn read_members(
        self,
        queries: &[BlockQuery],
    ) -> Result<impl Iterator<Item = (BlockValue, bool)> + use<>, QuorumError> {
        let (mut stripe, target) = (None, self.target);
        if !queries.is_empty() {
            stripe =
                Some(self.context.cluster.read_blocks(self.volume_id, self.target, queries).await?);
        }
        Ok(stripe.into_iter().flat_map(move |StripeValue { volume, blocks }| {
            blocks.into_iter().map(move |value| {
                let is_doubtful = guard!("R21.read") && value.is_doubtful(&volume, target);
                (value, is_doubtful)
            })
        }))
    }

    async fn read_copies(self, reads: &mut [BlockRead]) {
        let reads = reads.iter_mut().filter(|read| read.source == PayloadSource::RackCopy);
        join_all(reads.map(async |BlockRead { plan, source, .. }| {
            if let Some((node_id, record)) = plan.copy_node_id.zip(plan.expected_record) {
                plan.pages = self.read_rack_copy(node_id, record, plan).await;
            }
            if plan.pages.is_none() {
                *source = PayloadSource::Member(None);
            }
        }))
        .await;
    }

    /// Updates the counters and caches, and returns the result of a complete read.
    fn finish_read(self, read: BlockRead, record_epoch: Option<RecordEpoch>) -> BlockData {
        let BlockRead { block_index, plan, confirmed_record, source, is_doubtful } = read;
        if is_doubtful {
            return BlockData::Doubtful(self.volume_id);
        }
        let located_record = confirmed_record.expect("a complete read has a record");
        let history_key = (self.volume_id, self.target, block_index);
        self.prefetch.store_block(history_key, || PrefetchedBlock {
            located_record,
            record_epoch,
            pages: plan.pages.clone(),
        });
        if let Some(pages) = &plan.pages {
            self.count_payload(source, ((pages.mask() & plan.mask).len() * PAGE_BYTES) as u64);
        }
        if confirmed_record != plan.expected_record {
            // A scan of the records must not evict the history of the blocks that are in use.
            if !plan.mask.is_empty() {
                self.context.read_cache.borrow_mut().replace_record(
                    history_key,
                    located_record,
                    record_epoch,
                );
            }
        } else if let Some(pages) = &plan.pages {
            if let Some(node_id) = plan.offer_node_id.filter(|_| source != PayloadSource::RackCopy)
            {
                self.offer_copy(node_id, located_record, pages);
            }
            if plan.is_retained {
                self.context.read_cache.borrow_mut().insert_pages(located_record, plan.mask, pages);
            }
        }
        match located_record.1.kind {
            RecordKind::Absent => BlockData::Absent,
            RecordKind::Tombstone => BlockData::Zeros,
            RecordKind::Payload => BlockData::Payload(plan.pages.unwrap_or_default()),
        }
    }

    fn count_payload(self, source: PayloadSource, payload_bytes: u64) {
        let mut counters = self.context.counters.borrow_mut();
        match source {
            // The prefetch has counted its own source.
            PayloadSource::Prefetch => {}
            PayloadSource::Memory => counters.memory_read_bytes += payload_bytes,
            PayloadSource::RackCopy => counters.copy_read_bytes += payload_bytes,
            PayloadSource::Member(node_id) => {
                counters.member_read_bytes += payload_bytes;
                if !node_id.is_some_and(|node_id| self.context.cluster.is_in_own_rack(node_id)) {
                    counters.cross_rack_read_bytes += payload_bytes;
                }
            }
        }
    }
}
