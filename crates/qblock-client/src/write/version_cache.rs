//! The current versions of recently written stripes, which patches need as their base.
//!
//! An entry must never be stale: a member that missed a write would accept a patch on the older
//! base. Entries are therefore keyed by attach epoch, within which only this client writes.

use std::mem;

use hashlink::LruCache;
use qblock_protocol::message::block::Proposal;
use qblock_protocol::{
    AttachEpoch, BLOCKS_PER_STRIPE, BlockIndex, GroupEpoch, LayerId, StripeIndex, Version, VolumeId,
};
use rustc_hash::FxBuildHasher;

/// The committed content of a block, as seen from the head layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Base {
    /// The whole chain gives zeros.
    Zeros,
    /// The lower layer `layer_id` has a payload. With `None`, the parent snapshot is read instead.
    Inherited { layer_id: Option<LayerId> },
    /// The head layer has a payload of the version `attach_epoch.sequence`. The fields are separate
    /// so that the value takes 16 bytes.
    Payload { attach_epoch: AttachEpoch, sequence: u64, is_first_ballot_committed: bool },
}

impl Base {
    pub fn from_version(version: Version, is_first_ballot_committed: bool) -> Self {
        let Version { attach_epoch, sequence } = version;
        Self::Payload { attach_epoch, sequence, is_first_ballot_committed }
    }

    pub fn get_version(self) -> Option<Version> {
        let Self::Payload { attach_epoch, sequence, .. } = self else { return None };
        Some(Version { attach_epoch, sequence })
    }
}

pub(super) type StripeBases = [Option<Base>; BLOCKS_PER_STRIPE];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct StripeKey(VolumeId, AttachEpoch, StripeIndex);

impl StripeKey {
    pub fn new(volume_id: VolumeId, attach_epoch: AttachEpoch, block_index: BlockIndex) -> Self {
        Self(volume_id, attach_epoch, block_index.to_stripe_index())
    }

    pub fn from_proposal(proposal: &Proposal) -> Self {
        Self::new(proposal.key.volume_id, proposal.ballot.attach_epoch, proposal.key.block_index)
    }
}

#[derive(Clone, Copy)]
pub(super) struct StripeEntry {
    /// Differs from that of any earlier entry of the stripe.
    pub generation: u64,
    pub bases: StripeBases,
    /// The blocks whose base all three members of `confirmed_epoch` have accepted.
    confirmed_mask: u16,
    confirmed_epoch: GroupEpoch,
}

impl StripeEntry {
    pub fn set_base(&mut self, block_index: BlockIndex, base: Base) {
        self.bases[block_index.to_stripe_offset()] = Some(base);
        self.confirmed_mask &= !(1 << block_index.to_stripe_offset());
    }
}

pub(crate) struct VersionCache {
    stripes: LruCache<StripeKey, StripeEntry, FxBuildHasher>,
    last_generation: u64,
}

impl VersionCache {
    pub fn new(stripe_count: usize) -> Self {
        let stripes = LruCache::with_hasher(stripe_count.max(1), FxBuildHasher);
        Self { stripes, last_generation: 0 }
    }

    /// Returns the stripe's entry, which is created if necessary.
    pub(super) fn get_entry(&mut self, key: StripeKey) -> &mut StripeEntry {
        if !self.stripes.contains_key(&key) {
            self.last_generation += 1;
            let (bases, confirmed_mask, confirmed_epoch) = Default::default();
            let generation = self.last_generation;
            let entry = StripeEntry { generation, bases, confirmed_mask, confirmed_epoch };
            self.stripes.insert(key, entry);
        }
        self.stripes.get_mut(&key).expect("the newest entry is not evicted")
    }

    /// Stores the result of a read that started when the entry had `generation`.
    ///
    /// A write that committed during the read has either set its base in that same entry, which is
    /// then kept, or the entry has been replaced, and nothing is stored.
    pub(super) fn fill_entry(&mut self, key: StripeKey, generation: u64, bases: &StripeBases) {
        let entry = self.stripes.peek_mut(&key).filter(|entry| entry.generation == generation);
        for (cached, &base) in entry.into_iter().flat_map(|entry| &mut entry.bases).zip(bases) {
            *cached = cached.or(base);
        }
    }

    /// Records that all members of `group_epoch` have accepted `proposal`, if it is still the base.
    pub(super) fn confirm_base(&mut self, proposal: &Proposal, group_epoch: GroupEpoch) {
        let offset = proposal.key.block_index.to_stripe_offset();
        if let Some(entry) = self.stripes.peek_mut(&StripeKey::from_proposal(proposal))
            && entry.bases[offset].and_then(Base::get_version) == Some(proposal.record.version)
        {
            if mem::replace(&mut entry.confirmed_epoch, group_epoch) != group_epoch {
                entry.confirmed_mask = 0;
            }
            entry.confirmed_mask |= 1 << offset;
        }
    }

    /// Returns whether all members of `group_epoch` have accepted the version that `proposal` replaces.
    pub(super) fn is_base_confirmed(&self, proposal: &Proposal, group_epoch: GroupEpoch) -> bool {
        self.stripes.peek(&StripeKey::from_proposal(proposal)).is_some_and(|entry| {
            entry.confirmed_epoch == group_epoch
                && entry.confirmed_mask & (1 << proposal.key.block_index.to_stripe_offset()) != 0
        })
    }

    pub(super) fn remove_entry(&mut self, key: StripeKey) {
        self.stripes.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::{AttachEpoch, Base, StripeIndex, StripeKey, Version, VersionCache, VolumeId};

    const KEY: StripeKey = StripeKey(VolumeId::ZERO, AttachEpoch::ZERO, StripeIndex::ZERO);

    /// Returns the cache, the generation at the start of a read, and the base written meanwhile.
    fn write_during_read() -> (VersionCache, u64, Option<Base>) {
        let mut cache = VersionCache::new(1);
        let generation = cache.get_entry(KEY).generation;
        let written = Some(Base::from_version(Version::ZERO, true));
        cache.get_entry(KEY).bases[0] = written;
        (cache, generation, written)
    }

    #[test]
    fn keeps_base_written_during_read() {
        let (mut cache, generation, written) = write_during_read();

        cache.fill_entry(KEY, generation, &[Some(Base::Zeros); 16]);

        assert_eq!(cache.get_entry(KEY).bases[..2], [written, Some(Base::Zeros)]);
    }

    #[test]
    fn ignores_read_of_stripe_evicted_meanwhile() {
        let (mut cache, generation, _) = write_during_read();
        cache.get_entry(StripeKey(VolumeId::MAX, AttachEpoch::ZERO, StripeIndex::ZERO));
        cache.get_entry(KEY);

        cache.fill_entry(KEY, generation, &[Some(Base::Zeros); 16]);

        assert_eq!(cache.get_entry(KEY).bases, [None; 16]);
    }
}
