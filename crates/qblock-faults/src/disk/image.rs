//! The files of one directory, and what a power loss leaves of them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;

const SECTOR_BYTES: usize = 512;

/// File indexes by name.
pub type Names = BTreeMap<OsString, usize>;

#[derive(Default)]
pub struct Image {
    pub names: Names,
    durable_names: Names,
    pub files: Vec<File>,
    /// The file index and byte range of the latest write.
    last_write: Option<(usize, Range<usize>)>,
}

#[derive(Default)]
pub struct File {
    content: Vec<u8>,
    durable_length: usize,
    /// The durable content of each sector that has changed since, by sector index.
    durable_sectors: BTreeMap<usize, Vec<u8>>,
}

impl File {
    pub fn get_content(&self) -> &[u8] {
        &self.content
    }

    pub fn set_length(&mut self, length: usize) {
        self.save_sectors(length..self.content.len());
        self.content.resize(length, 0);
    }

    pub fn sync_all(&mut self) {
        self.durable_sectors.clear();
        self.durable_length = self.content.len();
    }

    /// Like a write with `O_DSYNC`, leaves the other sectors unsynced.
    pub fn sync_range(&mut self, range: Range<usize>) {
        self.durable_length = self.durable_length.max(range.end);
        get_sector_indexes(range).for_each(|index| drop(self.durable_sectors.remove(&index)));
    }

    fn save_sectors(&mut self, range: Range<usize>) {
        for index in
            get_sector_indexes(range).filter(|index| index * SECTOR_BYTES < self.content.len())
        {
            let sector = self.content[index * SECTOR_BYTES..].iter().take(SECTOR_BYTES);
            self.durable_sectors.entry(index).or_insert_with(|| sector.copied().collect());
        }
    }

    /// Returns the number of lost sectors.
    fn lose_unsynced_sectors(&mut self, rng: &mut SmallRng) -> u64 {
        let loss_probability = if rng.random() { 1.0 } else { 0.5 };
        if rng.random_bool(loss_probability) {
            self.content.resize(self.durable_length, 0);
        }
        self.durable_sectors.retain(|_, _| rng.random_bool(loss_probability));
        for (index, sector) in &self.durable_sectors {
            let target = self.content.iter_mut().skip(index * SECTOR_BYTES);
            target.zip(sector).for_each(|(byte, durable_byte)| *byte = *durable_byte);
        }
        let lost_count = self.durable_sectors.len() as u64;
        self.sync_all();
        lost_count
    }
}

impl Image {
    pub fn write_file(&mut self, file_index: usize, offset: usize, data: &[u8]) {
        let (file, range) = (&mut self.files[file_index], offset..offset + data.len());
        file.set_length(range.end.max(file.content.len()));
        file.save_sectors(range.clone());
        file.content[range.clone()].copy_from_slice(data);
        self.last_write = Some((file_index, range));
    }

    pub fn sync_names(&mut self) {
        self.durable_names = self.names.clone();
    }

    /// Returns the number of lost sectors.
    pub fn lose_unsynced_changes(&mut self, rng: &mut SmallRng) -> u64 {
        self.names = self.durable_names.clone();
        self.files.iter_mut().map(|file| file.lose_unsynced_sectors(rng)).sum()
    }

    /// Flips one bit of the latest write, if its file still contains it.
    pub fn damage_last_write(&mut self, rng: &mut SmallRng) {
        if let Some((file_index, range)) = self.last_write.clone()
            && let Some(byte) = self.files[file_index].content.get_mut(rng.random_range(range))
        {
            *byte ^= 1 << rng.random_range(0..8);
        }
    }

    /// Flips `bit_count` bits of a random file.
    pub fn flip_bits(&mut self, rng: &mut SmallRng, bit_count: usize) {
        let file_index = self.names.values().nth(rng.random_range(0..self.names.len()));
        let content = &mut self.files[*file_index.expect("the index is in range")].content;
        for _ in 0..bit_count.min(content.len()) {
            let offset = rng.random_range(0..content.len());
            content[offset] ^= 1 << rng.random_range(0..8);
        }
    }
}

fn get_sector_indexes(range: Range<usize>) -> Range<usize> {
    if range.is_empty() {
        0..0
    } else {
        range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::{File, Image};

    #[test]
    fn keeps_synced_sectors_and_loses_any_subset_of_others() {
        let recover_sectors = |seed| {
            let mut image = Image { files: vec![File::default()], ..Image::default() };
            image.write_file(0, 0, &[1; 1536]);
            image.files[0].sync_all();
            image.write_file(0, 0, &[2; 1536]);
            image.files[0].sync_range(512..1024);
            image.lose_unsynced_changes(&mut SmallRng::seed_from_u64(seed));
            Vec::from_iter(image.files[0].get_content().iter().step_by(512).copied())
        };

        let mut outcomes: Vec<_> = (0..100).map(recover_sectors).collect();

        outcomes.sort();
        outcomes.dedup();
        assert_eq!(outcomes, [[1, 2, 1], [1, 2, 2], [2, 2, 1], [2, 2, 2]]);
    }
}
