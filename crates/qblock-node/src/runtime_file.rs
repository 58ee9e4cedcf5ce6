//! The runtime position as a file on tmpfs (R9).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::position_files::{MAX_RECORD_BYTES, RuntimeFile};

/// Each write has the same length and lies within one page, so the end of the process cannot tear it.
#[derive(Debug)]
pub struct TmpfsRuntimeFile {
    file: File,
    initial_record: Vec<u8>,
}

impl TmpfsRuntimeFile {
    /// Opens or creates `path`, which must be on tmpfs, and allocates its page.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let mut record = [0; MAX_RECORD_BYTES];
        let length_bytes = file.read_at(&mut record, 0)?;
        file.write_all_at(&record, 0)?;
        Ok(Self { file, initial_record: record[..length_bytes].into() })
    }
}

impl RuntimeFile for TmpfsRuntimeFile {
    fn get_initial_record(&self) -> Vec<u8> {
        self.initial_record.clone()
    }

    fn write_record(&self, record: &[u8]) {
        let mut bytes = [0; MAX_RECORD_BYTES];
        bytes[..record.len()].copy_from_slice(record);
        // No vote may follow an outdated record, which would confirm a rolled-back log.
        self.file.write_all_at(&bytes, 0).expect("an overwrite on tmpfs needs no space");
    }
}
