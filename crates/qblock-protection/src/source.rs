//! Reading the changes between a base and a snapshot.

use std::iter::successors;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use qblock_client::{DifferenceBase, Segment, Volume};
use qblock_protocol::{
    BLOCK_BYTES, LayerId, STRIPE_BYTES, Snapshot, VolumeEntry, VolumeId, compute_device_bytes,
};

use crate::MAX_CONCURRENT_CHANGES;
use crate::site::Site;
use crate::stream::{Base, Change, Header};

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

pub(crate) struct SnapshotSource<'a> {
    site: &'a Site,
    /// The entry from which `header` was computed.
    entry: Arc<VolumeEntry>,
    layer_id: LayerId,
    base: DifferenceBase,
    volume: Volume,
    pub header: Header,
}

impl<'a> SnapshotSource<'a> {
    /// `entry` must be the current one in the cached state of `site`, and have `snapshot` and `base`.
    pub async fn open(
        site: &'a Site,
        entry: Arc<VolumeEntry>,
        snapshot: &Snapshot,
        base: DifferenceBase,
    ) -> Result<Self> {
        let header = Header {
            snapshot_name: snapshot.name.clone(),
            size_bytes: snapshot.size_bytes,
            created_unix_seconds: snapshot.created_unix_seconds,
            is_multi_attach: entry.is_multi_attach,
            identity: site.compute_identity(&entry, snapshot),
            base: describe_base(site, &entry, snapshot, base)?,
        };
        let export_name = format!("{}@{}", entry.name, snapshot.name);
        let volume = site.client.open_volume(&export_name).await?;
        // A deleted snapshot never returns, so the open has found this one if it still exists.
        let layer_id = snapshot.layer_id;
        ensure!(
            volume.volume_id() == entry.volume_id
                && site.get_volume(entry.volume_id)?.find_layer_snapshot(layer_id).is_some(),
            "{export_name:?} was replaced meanwhile"
        );
        Ok(Self { site, entry, layer_id, base, volume, header })
    }

    /// Yields the changes in ascending order. They turn the base into the snapshot only if the stream
    /// ends without an error.
    pub fn read_changes(&self) -> impl Stream<Item = Result<Change>> {
        let ranges = self.list_ranges();
        let read_range = async |Range { start, end }| {
            let segments = self.volume.read(start, (end - start) as usize).await?;
            let mut changes = convert_segments(start, segments);
            changes.retain(|change| self.base != DifferenceBase::Zeros || !change.parts.is_empty());
            Ok(changes)
        };
        let reads = (ranges.map_ok(|range| stream::iter(split_into_stripes(range).map(Ok))))
            .try_flatten()
            .map_ok(read_range)
            .try_buffered(MAX_CONCURRENT_CHANGES);
        (reads.chain(stream::once(async { self.check_unchanged().await.map(|()| Vec::new()) })))
            .map_ok(|changes| stream::iter(changes.into_iter().map(Ok)))
            .try_flatten()
    }

    /// Returns whether any block can differ from the base.
    pub async fn has_changes(&self) -> Result<bool> {
        if pin!(self.list_ranges()).try_next().await?.is_some() {
            return Ok(true);
        }
        self.check_unchanged().await.map(|()| false)
    }

    fn list_ranges(&self) -> impl Stream<Item = Result<Range<u64>>> {
        let size_bytes = compute_device_bytes(self.header.size_bytes);
        list_differences(
            self.site,
            self.entry.volume_id,
            Some(self.layer_id),
            self.base,
            size_bytes,
        )
    }

    /// A loss can change a snapshot (R21), and the nodes purge a flattened clone's tombstones.
    async fn check_unchanged(&self) -> Result<()> {
        self.site.admin.fetch_state().await?;
        let current = self.site.get_volume(self.entry.volume_id)?;
        ensure!(
            current.loss_change_count == self.entry.loss_change_count,
            "the volume's losses changed during the copy; see `qblock loss list`"
        );
        ensure!(
            self.base != DifferenceBase::Parent || current.parent == self.entry.parent,
            "the volume was flattened during the copy"
        );
        Ok(())
    }

    pub async fn close(self) {
        self.volume.close().await;
    }
}

fn describe_base(
    site: &Site,
    entry: &Arc<VolumeEntry>,
    snapshot: &Snapshot,
    base: DifferenceBase,
) -> Result<Option<Base>> {
    let found = match base {
        DifferenceBase::Zeros => return Ok(None),
        DifferenceBase::Parent => site.find_parent(entry.parent),
        DifferenceBase::Snapshot(layer_id) => {
            entry.find_layer_snapshot(layer_id).map(|it| (Arc::clone(entry), it.clone()))
        }
    };
    let (volume, base_snapshot) = found.ok_or_else(|| anyhow::anyhow!("the base was deleted"))?;
    let name = format!("{}@{}", volume.name, base_snapshot.name);
    ensure!(
        base_snapshot.size_bytes <= snapshot.size_bytes,
        "the base {name:?} is larger than the snapshot, and a volume cannot shrink; choose another"
    );
    let content_id = site.compute_identity(&volume, &base_snapshot).content_id;
    Ok(Some(Base { name, content_id, is_parent: base == DifferenceBase::Parent }))
}

/// Yields the ascending ranges below `size_bytes` in which a snapshot, or else the head, can differ from `base`.
pub(crate) fn list_differences(
    site: &Site,
    volume_id: VolumeId,
    layer_id: Option<LayerId>,
    base: DifferenceBase,
    size_bytes: u64,
) -> impl Stream<Item = Result<Range<u64>>> {
    let list_next_ranges = move |offset| async move {
        if offset >= size_bytes {
            return anyhow::Ok(None);
        }
        let (ranges, end) =
            site.client.list_differences(volume_id, layer_id, base, offset..size_bytes).await?;
        Ok(Some((stream::iter(ranges.into_iter().map(Ok)), end)))
    };
    stream::try_unfold(0, list_next_ranges).try_flatten()
}

fn split_into_stripes(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let find_end = move |offset: u64| (offset + 1).next_multiple_of(STRIPE_BYTES as u64).min(end);
    successors(Some(start..find_end(start)), move |previous| {
        (previous.end < end).then(|| previous.end..find_end(previous.end))
    })
}

/// Converts a read that starts at a block. Each change covers whole blocks, so that the target writes each
/// block once: a hole in a block with data becomes data.
fn convert_segments(mut offset: u64, segments: Vec<Segment>) -> Vec<Change> {
    let end = offset + segments.iter().map(|segment| segment.count_bytes() as u64).sum::<u64>();
    let (mut changes, block_bytes) = (Vec::<Change>::new(), BLOCK_BYTES as u64);
    let mut append = |range: Range<u64>, part: Option<Bytes>| {
        let length = (range.end - range.start) as u32;
        match changes.last_mut() {
            _ if length == 0 => {}
            Some(last) if last.parts.is_empty() == part.is_none() => {
                last.length += length;
                last.parts.extend(part);
            }
            _ => changes.push(Change { offset: range.start, length, parts: Vec::from_iter(part) }),
        }
    };
    for segment in segments {
        let range = offset..offset + segment.count_bytes() as u64;
        offset = range.end;
        if let Segment::Data(data) = segment {
            append(range, Some(data));
            continue;
        }
        let hole_start = range.start.next_multiple_of(block_bytes).min(range.end);
        let hole_end = if range.end == end { end } else { range.end - range.end % block_bytes };
        let hole_end = hole_end.max(hole_start);
        let get_zeros = |length: u64| Some(Bytes::from_static(&ZEROS[..length as usize]));
        append(range.start..hole_start, get_zeros(hole_start - range.start));
        append(hole_start..hole_end, None);
        append(hole_end..range.end, get_zeros(range.end - hole_end));
    }
    changes
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::{any, proptest};

    use super::{BLOCK_BYTES, Bytes, Segment, convert_segments};

    proptest! {
        #[test]
        fn converts_segments_to_changes_of_whole_blocks_with_same_content(
            sector_runs in vec((any::<bool>(), 1..300usize), 1..12),
        ) {
            let (mut segments, mut expected) = (Vec::new(), Vec::<u8>::new());
            for (is_data, sector_count) in sector_runs {
                let content = vec![u8::from(is_data); 512 * sector_count];
                expected.extend(&content);
                segments.push(match is_data {
                    true => Segment::Data(Bytes::from(content)),
                    false => Segment::Hole(content.len()),
                });
            }
            // Adjacent holes are one segment in a read.
            segments.dedup_by(|next, previous| match (next, previous) {
                (Segment::Hole(next), Segment::Hole(previous)) => {
                    *previous += *next;
                    true
                }
                _ => false,
            });

            let mut actual = Vec::new();
            for change in convert_segments(0, segments) {
                assert_eq!(change.offset as usize, actual.len());
                assert_eq!(actual.len() % BLOCK_BYTES, 0);
                actual.extend(change.parts.concat());
                assert!(change.parts.is_empty() || actual.len() as u64 == change.get_end());
                actual.resize(change.get_end() as usize, 0);
            }
            assert!(actual == expected);
        }
    }
}
