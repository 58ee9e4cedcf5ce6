//! Sets of keys that can be listed, and the digests that tell which sets differ between nodes.

use std::ops::{Range, RangeInclusive};

use qblock_protocol::{BlockKey, BlockState, GroupId, LayerId, RecordKind, StripeIndex, VolumeId};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

/// Number of buckets into which a group's stripes are hashed.
pub const DIGEST_BUCKET_COUNT: usize = 64;

/// A set of entries. Cached copies belong to none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    Group(GroupId),
    /// The group's entries in the digest buckets whose bits are set in the mask.
    GroupBuckets(GroupId, u64),
    GroupVolume(GroupId, VolumeId),
    /// The volume's entries in the stripe range, in required and surplus groups.
    Volume(VolumeId, Range<StripeIndex>),
    /// Like `Volume`, for only the stripes that have an entry in one of the layer ranges, which must be nonempty
    /// and exclude layer 0. It has those stripes' entries of all layers, and visits no other stripe.
    LayerStripes(VolumeId, Vec<RangeInclusive<LayerId>>, Range<StripeIndex>),
    /// Entries of required groups that are not known committed, or have prepared a ballot above the
    /// accepted one.
    Pending,
    /// Entries of required groups whose payload is missing or damaged.
    Incomplete,
}

/// Returns the digest bucket of a stripe.
pub fn compute_bucket_index(volume_id: VolumeId, stripe_index: StripeIndex) -> usize {
    // The third word makes this hash independent of the placement hash.
    let words = [volume_id.get(), stripe_index.get(), 1].map(u32::to_le);
    xxh3_64(words.as_bytes()) as usize % DIGEST_BUCKET_COUNT
}

/// Returns an entry's contribution to its digest bucket. Entries that only hold a promise or the
/// state of an absence floor are equal, but differ from a missing one (R16).
pub(crate) fn compute_entry_digest(key: BlockKey, state: &BlockState) -> u64 {
    let is_unwritten = state.record.kind == RecordKind::Absent && state.ballot.round == 0;
    let ballot = if is_unwritten { BlockState::UNWRITTEN.ballot } else { state.ballot };
    let words = [
        u64::from(key.volume_id.get()) << 32 | u64::from(key.block_index.get()),
        u64::from(key.layer_id.get()),
        u64::from(ballot.attach_epoch.get()) << 32 | u64::from(ballot.round),
        ballot.sequence,
        ballot.proposer,
    ];
    xxh3_64(words.map(u64::to_le).as_bytes())
}
