//! The rows that a restart has read and not yet converted. They determine its peak memory.

use memmap2::MmapMut;
use qblock_protocol::{BlockKey, LayerId, StripeIndex, VolumeId};
use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::packed::PackedEntry;
use super::stripe_map::StripeLayerKey;

/// Rows that are moved to a chunk together. A small store thus maps no chunk.
const BATCH_ROW_COUNT: usize = 1024;
const BATCH_BYTES: usize = BATCH_ROW_COUNT * size_of::<BufferedRow>();
const BATCHES_PER_CHUNK: usize = 32;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(super) struct BufferedRow {
    /// Index into [`LayerTable::layers`].
    layer_index: u32,
    stripe_index: u32,
    entry: PackedEntry,
}

const _: () = assert!(size_of::<BufferedRow>() == 24);

pub(super) struct LoadedRow {
    pub layer_key: StripeLayerKey,
    pub entry: PackedEntry,
}

impl LoadedRow {
    /// One integer compares without branches.
    pub fn get_sort_key(&self) -> u128 {
        let ((volume_id, stripe_index), layer_id) = self.layer_key;
        u128::from(volume_id.get()) << 96
            | u128::from(stripe_index.get()) << 64
            | u128::from(layer_id.get()) << 32
            | self.entry.get_stripe_offset() as u128
    }
}

/// Numbers the layers of all volumes, so that a buffered row needs one field for both identifiers.
#[derive(Default)]
pub(super) struct LayerTable {
    layers: Vec<(VolumeId, LayerId)>,
    indexes: FxHashMap<(VolumeId, LayerId), u32>,
}

impl LayerTable {
    pub fn pack_row(&mut self, key: BlockKey, entry: PackedEntry) -> BufferedRow {
        let layer = (key.volume_id, key.layer_id);
        let layer_index = *self.indexes.entry(layer).or_insert_with(|| {
            self.layers.push(layer);
            self.layers.len() as u32 - 1
        });
        BufferedRow { layer_index, stripe_index: key.block_index.to_stripe_index().get(), entry }
    }

    fn unpack_row(&self, row: &BufferedRow) -> LoadedRow {
        let (volume_id, layer_id) = self.layers[row.layer_index as usize];
        let layer_key = ((volume_id, StripeIndex::new(row.stripe_index)), layer_id);
        LoadedRow { layer_key, entry: row.entry }
    }
}

/// Its chunks bypass the heap, whose rounding and huge pages would add a third to their size.
#[derive(Default)]
pub(super) struct RowBuffer {
    chunks: Vec<MmapMut>,
    /// Number of batches in `chunks`.
    batch_count: usize,
    open_batch: Vec<BufferedRow>,
}

impl RowBuffer {
    pub fn push(&mut self, row: BufferedRow) {
        self.open_batch.push(row);
        if self.open_batch.len() < BATCH_ROW_COUNT {
            return;
        }
        let offset_bytes = self.batch_count % BATCHES_PER_CHUNK * BATCH_BYTES;
        if offset_bytes == 0 {
            let chunk = MmapMut::map_anon(BATCHES_PER_CHUNK * BATCH_BYTES);
            self.chunks.push(chunk.expect("cannot allocate memory for the index"));
        }
        self.chunks[self.batch_count / BATCHES_PER_CHUNK][offset_bytes..][..BATCH_BYTES]
            .copy_from_slice(self.open_batch.as_bytes());
        self.batch_count += 1;
        self.open_batch.clear();
    }

    pub fn into_rows(self, layers: &LayerTable) -> Vec<LoadedRow> {
        let mut rows =
            Vec::with_capacity(self.batch_count * BATCH_ROW_COUNT + self.open_batch.len());
        let batches = (self.chunks.iter().flat_map(|chunk| chunk.chunks(BATCH_BYTES)))
            .map(|batch| <[BufferedRow]>::ref_from_bytes(batch).expect("a batch holds whole rows"));
        for batch in batches.take(self.batch_count).chain([&self.open_batch[..]]) {
            rows.extend(batch.iter().map(|row| layers.unpack_row(row)));
        }
        rows
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::BlockIndex;
    use zerocopy::FromZeros;

    use super::super::stripe_map::to_stripe_layer_key;
    use super::{
        BATCH_ROW_COUNT, BATCHES_PER_CHUNK, BlockKey, LayerId, LayerTable, PackedEntry, RowBuffer,
        VolumeId,
    };

    #[test]
    fn returns_rows_of_all_chunks_and_of_open_batch() {
        let row_count = ((2 * BATCHES_PER_CHUNK + 1) * BATCH_ROW_COUNT + 5) as u32;
        let keys = (0..row_count).map(|index| BlockKey {
            volume_id: VolumeId::new(index % 7),
            block_index: BlockIndex::new(index * 16),
            layer_id: LayerId::new(index % 3),
        });
        let (mut buffer, mut layers) = (RowBuffer::default(), LayerTable::default());
        keys.clone().for_each(|key| buffer.push(layers.pack_row(key, PackedEntry::new_zeroed())));

        let rows = buffer.into_rows(&layers);

        assert!(rows.iter().map(|row| row.layer_key).eq(keys.map(to_stripe_layer_key)));
    }
}
