//! The runtime position as a file on tmpfs (R9).

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use qblock_disk::MappedRecord;

use crate::position_files::{MAX_RECORD_BYTES, RuntimeFile};

#[derive(Debug)]
pub struct TmpfsRuntimeFile {
    record: MappedRecord<MAX_RECORD_BYTES>,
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
        let initial_record = record[..length_bytes].into();
        Ok(Self { record: MappedRecord::new(file, &record)?, initial_record })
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
        self.record.write_record(&bytes).expect("an overwrite on tmpfs needs no space");
    }
}
