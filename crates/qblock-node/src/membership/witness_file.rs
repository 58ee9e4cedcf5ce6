//! The node's own witness, in a file that a restore of its data directory leaves unchanged (R9).

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use qblock_disk::OperationCounts;
use qblock_protocol::ClusterId;
use qblock_protocol::message::session::Witness;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

/// One sector, which is overwritten atomically and without allocation.
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// A thread writes the file, and covers all waiting requests with one sync.
pub(crate) struct WitnessFile {
    requests: mpsc::Sender<Witness>,
    requested_sequence: Cell<u64>,
    stored_sequence: watch::Receiver<u64>,
    has_failed: Arc<AtomicBool>,
}

impl WitnessFile {
    /// Returns the file with its witness. A missing or damaged file holds none, and neither does
    /// that of another cluster. One that cannot be read is an error, because it may hold one.
    pub fn open(path: &Path, cluster_id: ClusterId) -> io::Result<(Self, Option<Witness>)> {
        let mut bytes = Vec::new();
        match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => _ = file?.take(FILE_BYTES as u64).read_to_end(&mut bytes)?,
        }
        let witness = (bytes.split_first_chunk::<CHECKSUM_BYTES>())
            .filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes())
            .and_then(|(_, body)| postcard::from_bytes::<(ClusterId, Witness)>(body).ok())
            .and_then(|(stored_id, witness)| (stored_id == cluster_id).then_some(witness));

        let (requests, receiver) = mpsc::channel();
        let (sender, stored_sequence) = watch::channel(0);
        let has_failed = Arc::<AtomicBool>::default();
        let writer =
            Writer { path: path.into(), cluster_id, file: None, has_failed: has_failed.clone() };
        thread::Builder::new().name("witness".into()).spawn(|| writer.run(receiver, sender))?;
        Ok((
            Self { requests, requested_sequence: Cell::new(0), stored_sequence, has_failed },
            witness,
        ))
    }

    /// Returns whether the latest write failed, so that a restore could go undetected.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    pub fn get_stored_sequence(&self) -> u64 {
        *self.stored_sequence.borrow()
    }

    /// Waits until the file covers `sequence`. `witness` must be durable in the log, and cover it.
    pub async fn store_witness(&self, witness: Witness, sequence: u64) {
        if self.requested_sequence.get() < sequence {
            self.requested_sequence.set(witness.position.sequence);
            self.requests.send(witness).expect("the writer outlives its requests");
        }
        let mut stored_sequence = self.stored_sequence.clone();
        let result = stored_sequence.wait_for(|&stored| stored >= sequence).await;
        result.expect("the writer outlives its requests");
    }

    /// Returns the progress of the writes, for the disk watchdog.
    pub fn get_counts(&self) -> OperationCounts {
        let completed_count = self.get_stored_sequence();
        let pending_count = u32::from(completed_count < self.requested_sequence.get());
        OperationCounts { pending_count, completed_count }
    }
}

struct Writer {
    path: PathBuf,
    cluster_id: ClusterId,
    file: Option<File>,
    has_failed: Arc<AtomicBool>,
}

impl Writer {
    fn run(mut self, requests: mpsc::Receiver<Witness>, stored_sequence: watch::Sender<u64>) {
        while let Ok(first) = requests.recv() {
            let witness = requests.try_iter().last().unwrap_or(first);
            // A full filesystem must not stop the node, and an outdated witness is still true.
            let result = self.write_witness(witness);
            if let (Err(error), false) =
                (&result, self.has_failed.swap(result.is_err(), Ordering::Relaxed))
            {
                tracing::warn!(path = ?self.path, %error, "cannot write the witness file");
            }
            stored_sequence.send_replace(witness.position.sequence);
        }
    }

    fn write_witness(&mut self, witness: Witness) -> io::Result<()> {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(&(self.cluster_id, witness), body).expect("a witness fits a sector");
        checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());

        let file = self.file.take().map_or_else(|| self.create_file(), Ok)?;
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
        self.file = Some(file);
        Ok(())
    }

    fn create_file(&self) -> io::Result<File> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok(file)
    }
}
