//! The keys of a large node's synthetic copies.

use std::ops::Range;

use clap::ValueEnum;
use qblock_protocol::{BLOCK_BYTES, BlockKey, LayerId, StripeIndex, VolumeId};
use qblock_store::SyntheticCopy;
use serde::Serialize;

/// Of every `VOLUME_STEP` volumes, the scenario deletes the first count, and the snapshots of the
/// second. With the cached copies of `Density::Mixed`, that is a sixth of all copies.
const DELETED_VOLUME_COUNT: u32 = 7;
const DELETED_SNAPSHOT_COUNT: u32 = 2;
const VOLUME_STEP: u32 = 60;
const COPIES_PER_VOLUME: u32 = 20_000;

#[derive(Clone, Copy, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Density {
    /// 64% of the copies in full stripes, 31% in sparse layers above a snapshot, 5% cached
    Mixed,
    /// 16 copies per stripe
    Full,
    /// One copy per stripe
    Single,
}

impl Density {
    /// Returns each stripe's number of snapshot blocks, head blocks and cached copies.
    fn get_stripes(self) -> &'static [[usize; 3]] {
        #[rustfmt::skip]
        const MIXED: &[[usize; 3]] = &[
            [16, 1, 0], [16, 1, 0], [16, 2, 0], [16, 2, 0],
            [16, 4, 0], [16, 6, 0], [16, 8, 0], [16, 16, 0],
            [0, 1, 0], [0, 2, 0], [0, 3, 0], [0, 6, 0], [0, 10, 0],
            [0, 0, 1], [0, 0, 1], [0, 0, 2], [0, 0, 6],
        ];
        match self {
            Self::Mixed => MIXED,
            Self::Full => &[[16, 0, 0]],
            Self::Single => &[[1, 0, 0]],
        }
    }
}

struct PatternCopy {
    stripe_index: u32,
    stripe_offset: usize,
    layer_id: LayerId,
    is_cached: bool,
}

/// Equal volumes with one snapshot each, which repeat a pattern of stripes.
pub struct Contents {
    pub volume_count: u32,
    stripes: &'static [[usize; 3]],
    pattern: Vec<PatternCopy>,
    repetition_count: u32,
}

impl Contents {
    /// Rounds `copy_count` up to whole patterns in every volume.
    pub fn new(density: Density, copy_count: u32) -> Self {
        let stripes = density.get_stripes();
        let mut pattern = Vec::new();
        for (stripe_index, counts) in (0..).zip(stripes) {
            for (&count, (layer, is_cached)) in
                counts.iter().zip([(0, false), (1, false), (0, true)])
            {
                let layer_id = LayerId::new(layer);
                let create_copy = |stripe_offset| PatternCopy {
                    stripe_index,
                    stripe_offset,
                    layer_id,
                    is_cached,
                };
                pattern.extend((0..count).map(create_copy));
            }
        }
        let volume_count = copy_count.div_ceil(COPIES_PER_VOLUME).next_multiple_of(VOLUME_STEP);
        let repetition_count = copy_count.div_ceil(volume_count * pattern.len() as u32);
        Self { volume_count, stripes, pattern, repetition_count }
    }

    pub fn count_copies(&self) -> u32 {
        self.volume_count * self.repetition_count * self.pattern.len() as u32
    }

    pub fn count_cached_copies(&self) -> u32 {
        self.sum_stripes(0..self.volume_count, |[_, _, cached]| cached)
    }

    /// Returns the required copies that the deletion of volumes and snapshots releases.
    pub fn count_deleted_copies(&self) -> u32 {
        self.sum_stripes(self.get_deleted_volumes(), |[snapshot, head, _]| snapshot + head)
            + self
                .sum_stripes(self.get_deleted_snapshots(), |[snapshot, head, _]| snapshot.min(head))
    }

    pub fn get_deleted_volumes(&self) -> Range<u32> {
        0..self.volume_count / VOLUME_STEP * DELETED_VOLUME_COUNT
    }

    /// Returns the indexes of the volumes whose snapshot is deleted.
    pub fn get_deleted_snapshots(&self) -> Range<u32> {
        let start = self.get_deleted_volumes().end;
        start..start + self.volume_count / VOLUME_STEP * DELETED_SNAPSHOT_COUNT
    }

    pub fn compute_volume_bytes(&self) -> u64 {
        let end_index = StripeIndex::new(self.repetition_count * self.stripes.len() as u32);
        u64::from(end_index.to_block_index(0).get()) * BLOCK_BYTES as u64
    }

    pub fn get_copy(&self, volume_ids: &[VolumeId], copy_index: u32) -> SyntheticCopy {
        let pattern_index = copy_index / self.pattern.len() as u32;
        let copy = &self.pattern[copy_index as usize % self.pattern.len()];
        let first_stripe = pattern_index % self.repetition_count * self.stripes.len() as u32;
        let stripe_index = StripeIndex::new(first_stripe + copy.stripe_index);
        let volume_index = pattern_index / self.repetition_count;
        let key = BlockKey {
            volume_id: volume_ids[volume_index as usize],
            block_index: stripe_index.to_block_index(copy.stripe_offset),
            layer_id: copy.layer_id,
        };
        let is_permanent = !copy.is_cached && volume_index >= self.get_deleted_snapshots().end;
        SyntheticCopy { key, is_cached: copy.is_cached, is_permanent }
    }

    fn sum_stripes(&self, volumes: Range<u32>, count_copies: fn([usize; 3]) -> usize) -> u32 {
        let pattern_count: usize = self.stripes.iter().copied().map(count_copies).sum();
        (volumes.len() * pattern_count) as u32 * self.repetition_count
    }
}
