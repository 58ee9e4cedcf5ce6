//! The node's own witness, in a file that a restore of its data directory leaves unchanged (R9).

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use qblock_protocol::ClusterId;
use qblock_protocol::message::session::Witness;
use xxhash_rust::xxh3::xxh3_64;

/// One sector, which is overwritten atomically and without allocation.
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u64>();

pub(crate) struct WitnessFile {
    file: File,
    cluster_id: ClusterId,
    stored_witness: Cell<Option<Witness>>,
    has_failed: Cell<bool>,
}

impl WitnessFile {
    /// Opens or creates the file. A damaged one, or that of another cluster, holds no witness.
    pub fn open(path: &Path, cluster_id: ClusterId) -> io::Result<Self> {
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        let mut bytes = Vec::new();
        file.by_ref().take(FILE_BYTES as u64).read_to_end(&mut bytes)?;
        let witness = (bytes.split_first_chunk::<CHECKSUM_BYTES>())
            .filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes())
            .and_then(|(_, body)| postcard::from_bytes::<(ClusterId, Witness)>(body).ok())
            .and_then(|(stored_id, witness)| (stored_id == cluster_id).then_some(witness));
        Ok(Self { file, cluster_id, stored_witness: witness.into(), has_failed: false.into() })
    }

    pub fn get_witness(&self) -> Option<Witness> {
        self.stored_witness.get()
    }

    /// Writes `witness`, whose position must be durable, to the page cache.
    pub fn write_witness(&self, witness: Witness) {
        if self.stored_witness.replace(Some(witness)) != Some(witness) {
            let mut bytes = [0; FILE_BYTES];
            let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
            postcard::to_slice(&(self.cluster_id, witness), body).expect("a witness fits a sector");
            checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
            // An outdated witness is still true, so a failure does not stop the node.
            if let Err(error) = self.file.write_all_at(&bytes, 0)
                && !self.has_failed.replace(true)
            {
                tracing::warn!(%error, "cannot write the witness file");
            }
        }
    }
}
