//! Queries that the in-memory index answers. Their results may not be durable yet (R1).

use qblock_protocol::{BlockIndex, BlockKey, BlockState, GroupId, LayerId, Version, VolumeId};
use smallvec::SmallVec;

use crate::{DIGEST_BUCKET_COUNT, EntryCounts, Scope, Store, StoreCounters};

impl Store {
    /// Returns the key's state with its highest accepted ballot, or `None` if it has no entry.
    pub fn get_state(&self, key: BlockKey) -> Option<BlockState> {
        todo!()
    }

    /// Returns the state of every stored layer of a block, highest layer first.
    pub fn get_layers(
        &self,
        volume_id: VolumeId,
        block_index: BlockIndex,
    ) -> SmallVec<[(LayerId, BlockState); 1]> {
        todo!()
    }

    /// Returns whether the key's entry has the payload of `version`, not known to be damaged. Then
    /// accepting or installing that version needs no slot, and neither does a patch of it.
    pub fn has_payload(&self, key: BlockKey, version: Version) -> bool {
        todo!()
    }

    /// Returns whether the key's entry occupies a slot, which makes a whole block an overwrite.
    pub fn has_slot(&self, key: BlockKey) -> bool {
        todo!()
    }

    /// Returns the first `limit` entries of `scope` whose keys are above `after`, in key order. A
    /// shorter result ends the scope; otherwise its last key resumes the listing.
    pub fn list_entries(
        &self,
        scope: &Scope,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<(BlockKey, BlockState)> {
        todo!()
    }

    /// Returns the groups that have entries, required or surplus, in ascending order.
    pub fn list_group_ids(&self) -> Vec<GroupId> {
        todo!()
    }

    /// Returns the volumes that have entries or cached copies, in ascending order.
    pub fn list_volume_ids(&self) -> Vec<VolumeId> {
        todo!()
    }

    /// Returns a hash of the keys and accepted ballots of the group's entries; 0 if it has none.
    /// Promises, commit marks and payload status do not affect it.
    pub fn get_group_digest(&self, group_id: GroupId) -> u64 {
        todo!()
    }

    /// Returns the digests whose XOR is [`Self::get_group_digest`]. See [`Scope::GroupBuckets`].
    pub fn get_bucket_digests(&self, group_id: GroupId) -> [u64; DIGEST_BUCKET_COUNT] {
        todo!()
    }

    pub fn get_group_counts(&self, group_id: GroupId) -> EntryCounts {
        todo!()
    }

    /// Returns the totals of all required groups.
    pub fn get_required_counts(&self) -> EntryCounts {
        todo!()
    }

    /// Returns the totals of each layer that has entries in required groups, in ascending order.
    pub fn list_layer_counts(&self) -> Vec<(VolumeId, LayerId, EntryCounts)> {
        todo!()
    }

    pub fn get_counters(&self) -> StoreCounters {
        todo!()
    }
}
