//! The proposals and votes that cross the network.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, Proposal, Read, ReadReply, VoteHeader,
};
use qblock_protocol::message::pending_limit::{LimitReport, SetPendingLimit};
use qblock_protocol::{
    AttachEpoch, Ballot, BlockIndex, BlockKey, BlockState, Content, GroupEpoch, PAGES_PER_BLOCK,
    PayloadStatus, QUORUM_SIZE, Record, RecordKind, Version, VolumeId,
};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::Message;

/// A record that a node has accepted, and must keep until there is evidence for a drop (R11).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Acceptance {
    pub(crate) key: BlockKey,
    pub(crate) ballot: Ballot,
    pub(crate) record: Record,
    pub(crate) has_payload: bool,
    pub(crate) group_epoch: GroupEpoch,
}

impl Acceptance {
    pub(crate) fn from_state(key: BlockKey, state: BlockState, group_epoch: GroupEpoch) -> Self {
        let BlockState { ballot, record, payload_status, .. } = state;
        let has_payload =
            record.kind == RecordKind::Payload && payload_status == PayloadStatus::Present;
        Self { key, ballot, record, has_payload, group_epoch }
    }
}

#[derive(Default)]
pub(crate) struct VoteLog {
    /// The proposals of each `Accept`, by connection and call.
    calls: FxHashMap<(u64, u64), Vec<Acceptance>>,
    /// Each `Read`, by connection and call.
    reads: FxHashMap<(u64, u64), Read>,
    /// The time at which each `Accept` and `Read` was first sent.
    request_times: FxHashMap<(u64, u64), Instant>,
    /// The first version that was proposed with each written value in each block.
    first_versions: BTreeMap<(u64, BlockIndex), Version>,
    persisted_values: BTreeMap<(BlockKey, Version), Vec<u64>>,
    /// The highest version for which each node has voted in each block, in any layer.
    voted_versions: FxHashMap<(VolumeId, BlockIndex), BTreeMap<Rc<str>, Version>>,
    /// The highest attach epoch in which each process has sent an accept of its own write, or has
    /// completed one without any because a concurrent discard covered it.
    writer_epochs: FxHashMap<(Rc<str>, VolumeId), AttachEpoch>,
    /// The latest report by grantee and grantor, with the highest `held_count` of its sequence.
    limit_reports: FxHashMap<(Rc<str>, Rc<str>), LimitReport>,
}

fn list_values(content: &Content) -> Vec<u64> {
    let (Content::Block(pages) | Content::Patch { pages, .. }) = content else { return Vec::new() };
    pages
        .iter()
        .filter_map(|page| page.data.first_chunk().copied().map(u64::from_le_bytes))
        .collect()
}

fn list_reported_records(read: &Read, reply: &ReadReply) -> Vec<Acceptance> {
    let VoteHeader { volume_id, group_epoch, .. } = read.header;
    let acceptances = read.blocks.iter().zip(&reply.blocks).flat_map(|(query, report)| {
        report.layers.iter().map(move |&(layer_id, state)| {
            Acceptance::from_state(
                BlockKey { volume_id, block_index: query.block_index, layer_id },
                state,
                group_epoch,
            )
        })
    });
    acceptances.collect()
}

impl VoteLog {
    /// Returns the records that `message` reports as accepted by its sender.
    pub(crate) fn observe_message(&mut self, message: &Message) -> Vec<Acceptance> {
        let call_id = message.get_call_id().unwrap_or_default();
        if let Some(Accept { header, admission, mode, proposals, .. }) = message.decode_request() {
            self.record_values(&proposals, mode);
            if !matches!(admission, Admission::WriteBack(_) | Admission::Repair) {
                self.record_writer_epoch(&message.sender, header.volume_id, header.attach_epoch);
            }
            let needs_payload = (admission, mode) != (Admission::Repair, AcceptMode::Replicated);
            let acceptances = proposals.iter().map(|&Proposal { key, ballot, record, .. }| {
                let has_payload = needs_payload && record.kind == RecordKind::Payload;
                Acceptance { key, ballot, record, has_payload, group_epoch: header.group_epoch }
            });
            self.calls.insert(call_id, acceptances.collect());
            self.request_times.entry(call_id).or_insert_with(Instant::now);
        } else if let Some(Ok(vote)) = message.decode_reply::<Accept>() {
            let results = self.calls[&call_id]
                .iter()
                .zip(vote.value.results)
                .filter(|_| !vote.value.is_persisted_only);
            let acceptances = Vec::from_iter(
                results.filter_map(|(acceptance, result)| result.ok().and(Some(*acceptance))),
            );
            for Acceptance { key, record, .. } in &acceptances {
                let versions =
                    self.voted_versions.entry((key.volume_id, key.block_index)).or_default();
                let version = versions.entry(message.sender.clone()).or_default();
                *version = record.version.max(*version);
            }
            return acceptances;
        } else if let Some(read) = message.decode_request() {
            self.reads.insert(call_id, read);
            self.request_times.entry(call_id).or_insert_with(Instant::now);
        } else if let Some(Ok(vote)) = message.decode_reply::<Read>() {
            return list_reported_records(&self.reads[&call_id], &vote.value);
        } else if let Some(Some(vote)) = message.decode_reply::<SetPendingLimit>() {
            let names = (message.sender.clone(), message.receiver.clone());
            let latest = self.limit_reports.entry(names).or_insert(vote.value);
            if latest.sequence != vote.value.sequence || latest.held_count < vote.value.held_count {
                *latest = vote.value;
            }
        }
        Vec::new()
    }

    pub(crate) fn get_limit_report(&self, grantee: &str, grantor: &str) -> Option<LimitReport> {
        self.limit_reports.get(&(grantee.into(), grantor.into())).copied()
    }

    pub(crate) fn get_request_time(&self, reply: &Message) -> Instant {
        self.request_times[&reply.get_call_id().unwrap_or_default()]
    }

    /// A persisted value counts from the first request for a vote, which can omit its content.
    fn record_values(&mut self, proposals: &[Proposal], mode: AcceptMode) {
        for Proposal { key, record, content, .. } in proposals {
            let mut values =
                self.persisted_values.remove(&(*key, record.version)).unwrap_or_default();
            values.extend(list_values(content));
            if mode == AcceptMode::PersistOnly {
                self.persisted_values.insert((*key, record.version), values);
                continue;
            }
            for value in values {
                self.first_versions.entry((value, key.block_index)).or_insert(record.version);
            }
        }
    }

    /// Returns the attach epoch of the first accept of `value`.
    pub(crate) fn find_first_epoch(&self, value: u64) -> Option<AttachEpoch> {
        let versions =
            self.first_versions.range((value, BlockIndex::ZERO)..=(value, BlockIndex::MAX));
        versions.map(|(_, version)| version.attach_epoch).min()
    }

    pub(crate) fn record_writer_epoch(
        &mut self,
        name: &Rc<str>,
        volume_id: VolumeId,
        epoch: AttachEpoch,
    ) {
        let highest = self.writer_epochs.entry((name.clone(), volume_id)).or_default();
        *highest = epoch.max(*highest);
    }

    pub(crate) fn get_writer_epoch(&self, name: &Rc<str>, volume_id: VolumeId) -> AttachEpoch {
        self.writer_epochs.get(&(name.clone(), volume_id)).copied().unwrap_or_default()
    }

    /// Checks that a quorum has voted for each block of the acknowledged write of `value`.
    pub(crate) fn check_acknowledgement(
        &self,
        volume_id: VolumeId,
        pages: &Range<u64>,
        value: u64,
    ) {
        for block_index in
            pages.start / PAGES_PER_BLOCK as u64..pages.end.div_ceil(PAGES_PER_BLOCK as u64)
        {
            let block_index = BlockIndex::new(block_index as u32);
            // A write that a concurrent one overwrote in the gateway is never sent.
            let Some(version) = self.first_versions.get(&(value, block_index)) else { continue };
            let votes = self.voted_versions.get(&(volume_id, block_index));
            assert!(
                votes.into_iter().flatten().filter(|(_, voted)| *voted >= version).count()
                    >= QUORUM_SIZE,
                "promise 1: value={value} (version={version}) of volume_id={volume_id} \
                 block_index={block_index} was acknowledged with votes={votes:?}"
            );
        }
    }
}
