//! Values for the unit tests.

use qblock_protocol::{
    BlockIndex, BlockKey, Incarnation, LayerId, Liveness, Member, NodeEntry, NodeId, NodeMode,
    Revision, VolumeId,
};

pub(crate) const KEY: BlockKey =
    BlockKey { volume_id: VolumeId::ZERO, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };

pub(crate) fn create_member(node_index: u32) -> Member {
    Member { node_id: NodeId::new(node_index), incarnation: Incarnation::new(1) }
}

/// Returns the entry of an active node on its own host.
pub(crate) fn create_node_entry(node_index: u32, rack_index: u32) -> NodeEntry {
    let Member { node_id, incarnation } = create_member(node_index);
    NodeEntry {
        configured_quota_bytes: None,
        witness_ids: Default::default(),
        witness_revision: Revision::ZERO,
        position: None,
        revision: Revision::new(1),
        node_id,
        incarnation,
        name: format!("node-{node_index}"),
        address: String::new(),
        host: format!("host-{node_index}"),
        rack: format!("rack-{rack_index}"),
        quota_bytes: 0,
        mode: NodeMode::Active,
        liveness: Liveness::Up,
    }
}
