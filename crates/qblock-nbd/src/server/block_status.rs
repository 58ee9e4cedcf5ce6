//! Metadata contexts, and the descriptors that `CMD_BLOCK_STATUS` returns for them.

use serde::{Deserialize, Serialize};

use crate::wire::{ALLOCATION_CONTEXT, RequestHeader, STATE_ZERO_HOLE, command_flag};
use crate::{BlockDevice, RequestError};

/// QEMU defines this namespace. Flag 1 marks a changed extent.
const DIRTY_BITMAP_PREFIX: &[u8] = b"qemu:dirty-bitmap:";
const MAX_DESCRIPTOR_COUNT: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MetadataContext {
    Allocation,
    DirtyBitmap(String),
}

/// The length and flags of one extent.
pub type Descriptor = (u32, u32);

impl MetadataContext {
    pub fn encode_name(&self) -> Vec<u8> {
        match self {
            Self::Allocation => ALLOCATION_CONTEXT.to_vec(),
            Self::DirtyBitmap(name) => [DIRTY_BITMAP_PREFIX, name.as_bytes()].concat(),
        }
    }

    /// A listing also matches a query that ends at a colon of the name, such as `base:`.
    pub fn matches_query(&self, query: &[u8], is_listing: bool) -> bool {
        let name = self.encode_name();
        name == query || (is_listing && query.ends_with(b":") && name.starts_with(query))
    }

    /// Returns the descriptors of a nonempty prefix of the request's range.
    pub async fn list_descriptors(
        &self,
        device: &impl BlockDevice,
        header: &RequestHeader,
    ) -> Result<Vec<Descriptor>, RequestError> {
        let &RequestHeader { flags, offset, length, .. } = header;
        let max_count = if flags & command_flag::REQ_ONE != 0 { 1 } else { MAX_DESCRIPTOR_COUNT };
        let mut descriptors: Vec<Descriptor> = match self {
            Self::Allocation => (device.list_extents(offset, length).await?.iter())
                .map(|extent| (extent.length, if extent.is_hole { STATE_ZERO_HOLE } else { 0 }))
                .collect(),
            Self::DirtyBitmap(name) => {
                let extents = device.list_dirty_extents(name, offset, length, max_count).await?;
                extents.iter().map(|extent| (extent.length, extent.is_dirty.into())).collect()
            }
        };
        descriptors.dedup_by(|next, previous| {
            let has_same_flags = next.1 == previous.1;
            if has_same_flags {
                previous.0 += next.0;
            }
            has_same_flags
        });
        descriptors.truncate(max_count);
        assert!(!descriptors.is_empty(), "header={header:?}");
        Ok(descriptors)
    }
}

/// Returns the identifier of the context that a client selected at `index`.
pub fn get_context_id(index: usize) -> u32 {
    index as u32 + 1
}
