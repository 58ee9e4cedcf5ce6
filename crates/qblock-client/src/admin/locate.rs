//! Finds the copies of one block.

use qblock_protocol::message::control::{ClientAction, ControlError};
use qblock_protocol::message::inspect::{CopyClass, LocateBlock};
use qblock_protocol::{
    BLOCK_BYTES, BlockIndex, GroupEpoch, GroupId, LayerId, Member, NodeId, PayloadStatus, Record,
    RecordKind, VolumeEntry, compute_group_id, is_majority,
};
use serde::Serialize;

use super::copies::BlockCopies;
use super::{Admin, AdminError};

#[derive(Clone, Debug, Serialize)]
pub struct BlockLocation {
    /// The volume that stores the block: a parent, if a clone has not written it.
    pub volume: String,
    pub layer_id: LayerId,
    /// `ATTACH_EPOCH.SEQUENCE` of the committed record; `None` if the block is unwritten. While a member
    /// is unreachable, it is the newest record of the others, which that member may have voted for.
    pub version: Option<String>,
    /// Whether the committed record is a tombstone, which has no payload.
    pub is_discarded: bool,
    pub group_id: GroupId,
    pub group_epoch: GroupEpoch,
    pub replica_set: Vec<String>,
    pub copies: Vec<CopyLocation>,
    pub unreachable_nodes: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CopyLocation {
    pub node: String,
    pub class: CopyClass,
    pub version: String,
    /// Whether the node has found a checksum mismatch in the copy.
    pub is_damaged: bool,
}

impl Admin {
    /// Asks every node for the block that a read of the volume, or of its snapshot, would return.
    pub async fn locate_block(
        &self,
        volume_name: &str,
        snapshot_name: Option<&str>,
        block_index: BlockIndex,
    ) -> Result<BlockLocation, AdminError> {
        self.check_action(ClientAction::InspectCluster).await?;
        let mut volume = self.fetch_volume(volume_name).await?;
        let (mut top_layer_id, size_bytes) = select_top_layer(&volume, snapshot_name)?;
        let block_count = size_bytes.div_ceil(BLOCK_BYTES as u64);
        if u64::from(block_index.get()) >= block_count {
            return Err(AdminError::BlockOutOfRange { block_index, block_count });
        }
        let top_location = self.locate_in_volume(&volume, top_layer_id, block_index).await?;
        while top_location.version.is_none()
            && let Some(parent) = volume.parent
        {
            let entry = self.cluster.state().get_volume(parent.volume_id).cloned();
            volume = entry.ok_or(ControlError::VolumeDeleted { volume_id: parent.volume_id })?;
            top_layer_id = parent.layer_id;
            let location = self.locate_in_volume(&volume, top_layer_id, block_index).await?;
            if location.version.is_some() {
                return Ok(location);
            }
        }
        Ok(top_location)
    }

    async fn locate_in_volume(
        &self,
        volume: &VolumeEntry,
        top_layer_id: LayerId,
        block_index: BlockIndex,
    ) -> Result<BlockLocation, AdminError> {
        let request = LocateBlock { volume_id: volume.volume_id, block_index };
        let (mut copies, mut unreachable_node_ids) =
            self.collect_copies(&self.list_node_ids(), &request).await;
        let (stripe_index, group_count) =
            (block_index.to_stripe_index(), self.cluster.state().group_count());
        let group_id = compute_group_id(volume.volume_id, stripe_index, group_count);
        let members = self.cluster.state().get_group(group_id).map(|group| group.members);
        let node_ids = members.into_iter().flatten().map(|member| member.node_id);
        let replied_ids = node_ids.filter(|it| !unreachable_node_ids.contains(it)).collect();
        unreachable_node_ids.extend(self.find_nonvoting_nodes(replied_ids).await.0);
        let state = self.cluster.state();
        let group = state.get_group(group_id).expect("group_id is below the group count");
        let get_name = |node_id: NodeId| self.get_node_name(node_id);
        let replica_set = group.members.map(|member| get_name(member.node_id)).into();
        let is_reachable = |member: &&Member| {
            !unreachable_node_ids.contains(&member.node_id) && !state.is_member_lost(**member)
        };
        if !group.members.iter().all(|member| is_reachable(&member)) {
            copies.assume_committed(|record| record.kind != RecordKind::Absent);
        }
        let (layer_id, record) = (copies.find_committed_records().into_iter())
            .rfind(|&(layer_id, _)| volume.is_in_chain(layer_id, top_layer_id))
            .unwrap_or((top_layer_id, Record::ABSENT));
        if !is_majority(group.members.iter().filter(is_reachable)) {
            return Err(AdminError::BlockUnknown { replica_set });
        }
        Ok(BlockLocation {
            volume: volume.name.clone(),
            layer_id,
            version: (record != Record::ABSENT).then(|| record.version.to_string()),
            is_discarded: record.kind == RecordKind::Tombstone,
            group_id,
            group_epoch: group.epoch,
            replica_set,
            copies: self.list_copies_in_layer(&copies, layer_id),
            unreachable_nodes: unreachable_node_ids.into_iter().map(get_name).collect(),
        })
    }

    fn list_copies_in_layer(&self, copies: &BlockCopies, layer_id: LayerId) -> Vec<CopyLocation> {
        let stored_copies = copies.0.iter().filter(|(_, copy)| {
            copy.key.layer_id == layer_id
                && copy.state.record.kind != RecordKind::Absent
                && copy.state.payload_status != PayloadStatus::Missing
        });
        let locations = stored_copies.map(|(node_id, copy)| CopyLocation {
            node: self.get_node_name(*node_id),
            class: copy.class,
            version: copy.state.record.version.to_string(),
            is_damaged: copy.state.payload_status == PayloadStatus::Damaged,
        });
        locations.collect()
    }
}

/// Returns the layer at which a read starts, and the size that the reader sees.
fn select_top_layer(
    volume: &VolumeEntry,
    snapshot_name: Option<&str>,
) -> Result<(LayerId, u64), ControlError> {
    let Some(snapshot_name) = snapshot_name else {
        return Ok((volume.head_layer_id, volume.size_bytes));
    };
    let snapshot = volume.find_snapshot(snapshot_name).ok_or_else(|| {
        let name = volume.name.clone();
        ControlError::SnapshotNotFound { name, snapshot_name: snapshot_name.into() }
    })?;
    Ok((snapshot.layer_id, snapshot.size_bytes))
}
