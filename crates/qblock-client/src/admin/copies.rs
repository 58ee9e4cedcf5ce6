//! Interprets what the nodes report about one block.

use std::collections::BTreeMap;

use futures::future::join_all;
use qblock_protocol::message::inspect::{CopyClass, CopyReport, LocateBlock};
use qblock_protocol::{
    LayerId, NodeId, PayloadStatus, Record, RecordKind, VolumeEntry, is_majority,
};

use super::Admin;

/// The copies of one block in all layers, each with the node that reported it.
#[derive(Default)]
pub(super) struct BlockCopies(pub Vec<(NodeId, CopyReport)>);

impl Admin {
    /// Returns the copies on `node_ids`, and those of the nodes that did not reply.
    pub(super) async fn collect_copies(
        &self,
        node_ids: &[NodeId],
        request: &LocateBlock,
    ) -> (BlockCopies, Vec<NodeId>) {
        let calls = node_ids.iter().map(|&node_id| self.cluster.call_node(node_id, request));
        let (mut copies, mut unreachable_node_ids) = (Vec::new(), Vec::new());
        for (reply, &node_id) in join_all(calls).await.into_iter().zip(node_ids) {
            match reply {
                Ok(reports) => copies.extend(reports.into_iter().map(|report| (node_id, report))),
                Err(_) => unreachable_node_ids.push(node_id),
            }
        }
        (BlockCopies(copies), unreachable_node_ids)
    }
}

impl BlockCopies {
    pub fn iter_required(&self, layer_id: LayerId) -> impl Iterator<Item = &CopyReport> {
        let copies = self.0.iter().map(|(_, copy)| copy);
        copies
            .filter(move |copy| copy.class == CopyClass::Required && copy.key.layer_id == layer_id)
    }

    /// Marks the selected records as committed. An absent member's vote can have committed a record
    /// that one other has, and an acknowledgement precedes the commit marks.
    pub fn assume_committed(&mut self, is_selected: impl Fn(Record) -> bool) {
        for (_, CopyReport { state, .. }) in &mut self.0 {
            state.is_committed |= is_selected(state.record);
        }
    }

    /// Returns the newest payload or tombstone record of each layer that is known to be committed.
    ///
    /// Surplus and cached copies are no evidence, because they outlive a purged tombstone (R10).
    pub fn find_committed_records(&self) -> BTreeMap<LayerId, Record> {
        let mut records = BTreeMap::<_, Record>::new();
        for (_, copy) in self.0.iter().filter(|(_, copy)| copy.class == CopyClass::Required) {
            let layer_id = copy.key.layer_id;
            let votes = self
                .iter_required(layer_id)
                .filter(|other| other.state.ballot == copy.state.ballot);
            let record = if copy.state.is_committed || is_majority(votes) {
                Some(copy.state.record)
            } else {
                copy.committed_predecessor
            };
            if let Some(record) = record.filter(|record| record.kind != RecordKind::Absent)
                && records.get(&layer_id).is_none_or(|known| known.version < record.version)
            {
                records.insert(layer_id, record);
            }
        }
        records
    }

    /// Like [`Self::find_committed_records`], without those that no reader of `volume` can see.
    pub fn find_reachable_records(&self, volume: &VolumeEntry) -> BTreeMap<LayerId, Record> {
        let mut records = self.find_committed_records();
        let hiding_layer_ids: Vec<_> = records.keys().copied().collect();
        records.retain(|&layer_id, _| volume.is_reachable(layer_id, &hiding_layer_ids));
        records
    }

    /// Counts the verified copies of `record` whose content is not the most frequent one.
    pub fn count_differing_copies(&self, layer_id: LayerId, record: Record) -> usize {
        let copies = self.iter_required(layer_id).filter(|copy| copy.state.record == record);
        let hashes = Vec::from_iter(copies.filter_map(|copy| copy.content_hash));
        let count_equal = |hash: &u64| hashes.iter().filter(|&other| other == hash).count();
        hashes.len() - hashes.iter().map(count_equal).max().unwrap_or(0)
    }

    /// Counts the intact required copies of `record` or of a later version.
    pub fn count_current_copies(&self, layer_id: LayerId, record: Record) -> usize {
        let is_current = |copy: &&CopyReport| {
            copy.state.record.version >= record.version
                && copy.state.payload_status == PayloadStatus::Present
        };
        self.iter_required(layer_id).filter(is_current).count()
    }
}
