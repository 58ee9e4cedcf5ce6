//! A short record in a file on tmpfs, which usually changes without a system call.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};

use crate::ALIGNMENT_BYTES;

const WORD_BYTES: usize = size_of::<AtomicU64>();

/// The first `N` bytes of a file. The end of the process cannot tear an update, because that is either
/// one store to memory or one system call's copy into one page.
#[derive(Debug)]
pub struct MappedRecord<const N: usize> {
    file: File,
    mapping: MmapRaw,
}

impl<const N: usize> MappedRecord<N> {
    /// Replaces the first `N` bytes of `file` by `record`, which allocates their page. Nothing may
    /// truncate `file` afterwards.
    pub fn new(file: File, record: &[u8; N]) -> io::Result<Self> {
        const { assert!(N.is_multiple_of(WORD_BYTES) && N <= ALIGNMENT_BYTES) };
        file.write_all_at(record, 0)?;
        let mapping = MmapOptions::new().len(N).map_raw(&file)?;
        Ok(Self { file, mapping })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts at a page, has `N` bytes that the file backs, and lives as long
        // as `self`. This process accesses it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), N / WORD_BYTES) }
    }

    pub fn write_record(&self, record: &[u8; N]) -> io::Result<()> {
        let values = record.as_chunks().0.iter().map(|&bytes| u64::from_ne_bytes(bytes));
        let mut changes = (self.words().iter().zip(values))
            .filter(|(word, value)| word.load(Ordering::Relaxed) != *value);
        match (changes.next(), changes.next()) {
            (None, _) => {}
            (Some((word, value)), None) => word.store(value, Ordering::SeqCst),
            (Some(_), Some(_)) => self.file.write_all_at(record, 0)?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{FileExt, MappedRecord};

    #[test]
    fn shows_changes_of_one_and_of_several_words_to_reader_of_file() {
        let file = tempfile::tempfile().unwrap();
        let mut record = [7; 24];
        let mapped = MappedRecord::new(file.try_clone().unwrap(), &record).unwrap();

        for changed_range in [0..0, 9..11, 7..9, 23..24, 0..24, 0..1] {
            record[changed_range.clone()].iter_mut().for_each(|byte| *byte += 1);
            mapped.write_record(&record).unwrap();

            let mut stored = [0; 24];
            file.read_exact_at(&mut stored, 0).unwrap();
            assert_eq!(stored, record, "changed_range={changed_range:?}");
        }
    }
}
