//! A resumable scan of all entries and cached copies, for searches by slot or by row.

use std::ops::Bound::{Excluded, Included, Unbounded};

use qblock_protocol::{GroupId, VolumeId};

use super::stripe_map::StripeLayerKey;
use super::{CopyKey, Entry, Index};

/// Layers of stripes that one batch examines.
const SCAN_BATCH_SIZE: usize = 128;

#[derive(Clone, Copy)]
enum ScannedMap {
    Group(GroupId),
    CachedCopies(VolumeId),
}

/// The position of a scan.
pub(crate) struct CopyScan {
    /// The last one is being scanned, from `start`.
    maps: Vec<ScannedMap>,
    start: StripeLayerKey,
}

impl Index {
    pub fn start_copy_scan(&self) -> CopyScan {
        let cached_copies = self.cached_copies.keys().copied().map(ScannedMap::CachedCopies);
        let groups = self.list_group_ids().into_iter().map(ScannedMap::Group);
        CopyScan { maps: cached_copies.chain(groups).collect(), start: StripeLayerKey::default() }
    }

    /// Returns the copies in the next batch that satisfy `predicate`, or `None` at the end.
    pub fn continue_copy_scan(
        &self,
        scan: &mut CopyScan,
        predicate: impl Fn(&Entry) -> bool,
    ) -> Option<Vec<(CopyKey, Entry)>> {
        let (map, is_cached) = match scan.maps.last()? {
            ScannedMap::Group(group_id) => (self.groups.get(group_id), false),
            ScannedMap::CachedCopies(volume_id) => (self.cached_copies.get(volume_id), true),
        };
        let end = map.and_then(|map| map.iter_layer_keys(scan.start..).nth(SCAN_BATCH_SIZE));
        let range = (Included(scan.start), end.map_or(Unbounded, Excluded));
        scan.start = end.unwrap_or_default();
        scan.maps.pop_if(|_| end.is_none());
        let copies = (map.into_iter().flat_map(|map| map.iter_entries(range)))
            .map(|(key, packed)| (CopyKey { key, is_cached }, self.packer.unpack_entry(packed)));
        Some(copies.filter(|(_, entry)| predicate(entry)).collect())
    }
}
