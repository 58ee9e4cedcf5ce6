//! An ordered map from keys to packed entries, with one allocation per layer of a stripe.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{RangeBounds, RangeInclusive};

use qblock_protocol::{BLOCKS_PER_STRIPE, BlockKey, LayerId, StripeIndex, VolumeId};

use super::packed::PackedEntry;

pub(super) type StripeKey = (VolumeId, StripeIndex);
pub(super) type StripeLayerKey = (StripeKey, LayerId);

pub(super) fn to_stripe_key(key: BlockKey) -> StripeKey {
    (key.volume_id, key.block_index.to_stripe_index())
}

pub(super) fn to_stripe_layer_key(key: BlockKey) -> StripeLayerKey {
    (to_stripe_key(key), key.layer_id)
}

/// Each value is non-empty and sorted by stripe offset.
#[derive(Default)]
pub(super) struct StripeMap(BTreeMap<StripeLayerKey, Box<[PackedEntry]>>);

impl StripeMap {
    pub fn from_stripes(
        stripes: impl Iterator<Item = (StripeLayerKey, Box<[PackedEntry]>)>,
    ) -> Self {
        Self(stripes.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, key: BlockKey) -> Option<&PackedEntry> {
        let entries = self.0.get(&to_stripe_layer_key(key))?;
        Some(&entries[search_block(entries, key).ok()?])
    }

    /// Returns whether the entry is the first in its layer of the stripe.
    pub fn insert(&mut self, key: BlockKey, entry: PackedEntry) -> bool {
        let entries = self.0.entry(to_stripe_layer_key(key)).or_default();
        let is_first = entries.is_empty();
        match search_block(entries, key) {
            Ok(index) => entries[index] = entry,
            Err(index) => {
                *entries = [&entries[..index], &[entry], &entries[index..]].concat().into();
            }
        }
        is_first
    }

    /// Returns whether the entry was the last in its layer of the stripe.
    pub fn remove(&mut self, key: BlockKey) -> bool {
        let layer_key = to_stripe_layer_key(key);
        let entries = self.0.get_mut(&layer_key).expect("the key has an entry");
        let mut remaining = mem::take(entries).into_vec();
        remaining.remove(search_block(&remaining, key).expect("the key has an entry"));
        *entries = remaining.into();
        entries.is_empty() && self.0.remove(&layer_key).is_some()
    }

    /// Iterates in the order of volume, stripe, layer and block.
    pub fn iter_entries(
        &self,
        range: impl RangeBounds<StripeLayerKey>,
    ) -> impl Iterator<Item = (BlockKey, &PackedEntry)> {
        self.0.range(range).flat_map(|(&((volume_id, stripe_index), layer_id), entries)| {
            entries.iter().map(move |entry| {
                let block_index = stripe_index.to_block_index(entry.get_stripe_offset());
                (BlockKey { volume_id, block_index, layer_id }, entry)
            })
        })
    }

    pub fn iter_layer_keys(
        &self,
        range: impl RangeBounds<StripeLayerKey>,
    ) -> impl DoubleEndedIterator<Item = StripeLayerKey> {
        self.0.range(range).map(|(&layer_key, _)| layer_key)
    }

    /// Iterates over the stripes from `start`, once each.
    pub fn iter_stripes(&self, start: StripeKey) -> impl Iterator<Item = StripeKey> {
        let mut previous = None;
        (self.0.range((start, LayerId::ZERO)..).map(|(layer_key, _)| layer_key.0))
            .filter(move |&stripe_key| previous.replace(stripe_key) != Some(stripe_key))
    }

    /// Iterates over the entries of `key`'s block in `layer_ids`, in ascending order.
    pub fn iter_layer_range(
        &self,
        key: BlockKey,
        layer_ids: RangeInclusive<LayerId>,
    ) -> impl DoubleEndedIterator<Item = (LayerId, &PackedEntry)> {
        let (stripe_key, (first, last)) = (to_stripe_key(key), layer_ids.into_inner());
        self.0.range((stripe_key, first)..=(stripe_key, last)).filter_map(
            move |(&(_, layer_id), entries)| {
                Some((layer_id, &entries[search_block(entries, key).ok()?]))
            },
        )
    }

    /// Iterates over the entries of a stripe that are above `after`, in key order.
    pub fn iter_stripe(
        &self,
        stripe_key @ (volume_id, stripe_index): StripeKey,
        after: Option<BlockKey>,
    ) -> impl Iterator<Item = (BlockKey, &PackedEntry)> {
        let first_offset = (after.filter(|&key| to_stripe_key(key) == stripe_key))
            .map_or(0, |key| key.block_index.to_stripe_offset());
        let layers = self.0.range((stripe_key, LayerId::ZERO)..=(stripe_key, LayerId::MAX));
        let entries = (first_offset..BLOCKS_PER_STRIPE).flat_map(move |stripe_offset| {
            let block_index = stripe_index.to_block_index(stripe_offset);
            layers.clone().filter_map(move |(&(_, layer_id), entries)| {
                let key = BlockKey { volume_id, block_index, layer_id };
                Some((key, &entries[search_block(entries, key).ok()?]))
            })
        });
        entries.filter(move |&(key, _)| Some(key) > after)
    }

    /// Iterates over the entries of `key`'s block, from `key.layer_id` down.
    pub fn iter_layers(&self, key: BlockKey) -> impl Iterator<Item = (LayerId, &PackedEntry)> {
        self.iter_layer_range(key, LayerId::ZERO..=key.layer_id).rev()
    }
}

fn search_block(entries: &[PackedEntry], key: BlockKey) -> Result<usize, usize> {
    let stripe_offset = key.block_index.to_stripe_offset();
    // In a full stripe, this loads one cache line instead of three.
    if entries.len() == BLOCKS_PER_STRIPE {
        return Ok(stripe_offset);
    }
    entries.binary_search_by_key(&stripe_offset, |entry| entry.get_stripe_offset())
}
