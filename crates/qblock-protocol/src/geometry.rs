//! Division of a volume into stripes, blocks and pages, and the placement hash.

use std::fmt;
use std::ops::{BitAnd, BitOr, Not, Range};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{BlockIndex, GroupId, LayerId, StripeIndex, VolumeId};

pub const PAGE_BYTES: usize = 4096;
pub const PAGES_PER_BLOCK: usize = 16;
pub const BLOCK_BYTES: usize = PAGE_BYTES * PAGES_PER_BLOCK;
pub const BLOCKS_PER_STRIPE: usize = 16;
pub const STRIPE_BYTES: usize = BLOCK_BYTES * BLOCKS_PER_STRIPE;
/// Stripes of the largest write that is admitted as a whole (R2): a discard of 4 GiB, the limit of
/// NBD, at any offset.
pub const MAX_WRITE_STRIPES: usize = 4097;
/// 128 TiB, which keeps block counts within `u32`.
pub const MAX_VOLUME_BYTES: u64 = 1 << 47;

/// Name of one Paxos register: a block in one layer of a volume.
///
/// Keys sort by volume, block and layer, so all layers of a block are adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockKey {
    pub volume_id: VolumeId,
    pub block_index: BlockIndex,
    pub layer_id: LayerId,
}

impl BlockKey {
    pub fn compute_group_id(self, group_count: u32) -> GroupId {
        compute_group_id(self.volume_id, self.block_index.to_stripe_index(), group_count)
    }
}

impl fmt::Display for BlockKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { volume_id, block_index, layer_id } = self;
        write!(formatter, "volume_id={volume_id} block_index={block_index} layer_id={layer_id}")
    }
}

impl BlockIndex {
    pub const fn to_stripe_index(self) -> StripeIndex {
        StripeIndex::new(self.get() / BLOCKS_PER_STRIPE as u32)
    }

    /// Returns the block's position within its stripe, below `BLOCKS_PER_STRIPE`.
    pub const fn to_stripe_offset(self) -> usize {
        self.get() as usize % BLOCKS_PER_STRIPE
    }
}

impl StripeIndex {
    pub const fn to_block_index(self, stripe_offset: usize) -> BlockIndex {
        BlockIndex::new(self.get() * BLOCKS_PER_STRIPE as u32 + stripe_offset as u32)
    }
}

/// Returns the placement group of a stripe. This hash is part of the disk format.
pub fn compute_group_id(
    volume_id: VolumeId,
    stripe_index: StripeIndex,
    group_count: u32,
) -> GroupId {
    let input = u64::from(volume_id.get()) << 32 | u64::from(stripe_index.get());
    GroupId::new((xxh3_64(&input.to_le_bytes()) % u64::from(group_count)) as u32)
}

/// Set of pages of one block. Bit `i` stands for page `i`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageMask(u16);

impl PageMask {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self(u16::MAX);

    pub const fn from_bits(bits: u16) -> Self {
        Self(bits)
    }

    pub const fn from_index(page_index: usize) -> Self {
        Self(1 << page_index)
    }

    pub const fn from_range(page_indexes: Range<usize>) -> Self {
        Self(((1u32 << page_indexes.end) - (1u32 << page_indexes.start)) as u16)
    }

    pub const fn to_bits(self) -> u16 {
        self.0
    }

    pub const fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub const fn contains(self, page_index: usize) -> bool {
        self.0 & (1 << page_index) != 0
    }

    /// Iterates over the page indexes in ascending order.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..PAGES_PER_BLOCK).filter(move |&page_index| self.contains(page_index))
    }
}

impl BitOr for PageMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for PageMask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Not for PageMask {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
