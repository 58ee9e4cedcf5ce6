//! Values for the unit tests.

use qblock_protocol::{BlockIndex, BlockKey, Incarnation, LayerId, Member, NodeId, VolumeId};

pub(crate) const KEY: BlockKey =
    BlockKey { volume_id: VolumeId::ZERO, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };

pub(crate) fn create_member(node_index: u32) -> Member {
    Member { node_id: NodeId::new(node_index), incarnation: Incarnation::new(1) }
}
