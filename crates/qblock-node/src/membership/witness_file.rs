//! The node's own witness, in a file that a restore of its data directory leaves unchanged (R9).
//!
//! While that file cannot be written, the witness is in the name of a hard link beside it. A link
//! needs neither a block nor an inode, so a full filesystem permits it.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use qblock_disk::OperationCounts;
use qblock_protocol::message::session::Witness;
use qblock_protocol::{ClusterId, HistoryId};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

/// One sector, which is overwritten atomically and without allocation.
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The rest of a link's name is its witness in hexadecimal.
const LINK_NAME_PREFIX: &str = "witness-";
const WRITE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Each history issues its own node identifiers and incarnations.
type StoredWitness = (Option<HistoryId>, Witness);

/// A thread writes the file, and covers all waiting requests with one sync.
pub(crate) struct WitnessFile {
    requests: mpsc::Sender<StoredWitness>,
    requested_sequence: Cell<u64>,
    stored_sequence: watch::Receiver<u64>,
    has_failed: Arc<AtomicBool>,
}

impl WitnessFile {
    pub fn start_writer(writer: WitnessWriter) -> io::Result<Self> {
        let (requests, receiver) = mpsc::channel();
        let (sender, stored_sequence) = watch::channel(0);
        let has_failed = writer.has_failed.clone();
        thread::Builder::new().name("witness".into()).spawn(|| writer.run(receiver, sender))?;
        Ok(Self { requests, requested_sequence: Cell::new(0), stored_sequence, has_failed })
    }

    /// Returns whether the latest write of the file failed, even if a link holds its witness.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    pub fn get_stored_sequence(&self) -> u64 {
        *self.stored_sequence.borrow()
    }

    /// Waits until the file covers `sequence`. `witness` must be durable in the log, and cover it.
    pub async fn store_witness(
        &self,
        history_id: Option<HistoryId>,
        witness: Witness,
        sequence: u64,
    ) {
        if self.requested_sequence.get() < sequence {
            self.requested_sequence.set(witness.position.sequence);
            self.requests.send((history_id, witness)).expect("the writer outlives its requests");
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

pub(crate) struct WitnessWriter {
    path: PathBuf,
    cluster_id: ClusterId,
    file: Option<File>,
    link_paths: Vec<PathBuf>,
    has_failed: Arc<AtomicBool>,
}

impl WitnessWriter {
    /// Also returns the witnesses in the file and the links. A missing or damaged file holds none, and
    /// neither does that of another cluster. One that cannot be read is an error: it may hold one.
    pub fn open(path: &Path, cluster_id: ClusterId) -> io::Result<(Self, Vec<StoredWitness>)> {
        let mut bytes = Vec::new();
        match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => _ = file?.take(FILE_BYTES as u64).read_to_end(&mut bytes)?,
        }
        let decode_witness = |body: &[u8]| {
            let (stored_id, witness) =
                postcard::from_bytes::<(ClusterId, StoredWitness)>(body).ok()?;
            (stored_id == cluster_id).then_some(witness)
        };
        let (mut witnesses, link_paths): (Vec<_>, _) = (list_sibling_paths(path)?.into_iter())
            .filter_map(|path| Some((decode_witness(&decode_link_name(&path)?)?, path)))
            .unzip();
        witnesses.extend(
            (bytes.split_first_chunk::<CHECKSUM_BYTES>())
                .filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes())
                .and_then(|(_, body)| decode_witness(body)),
        );
        let has_failed = Arc::default();
        Ok((Self { path: path.into(), cluster_id, file: None, link_paths, has_failed }, witnesses))
    }

    fn run(mut self, requests: mpsc::Receiver<StoredWitness>, stored_sequence: watch::Sender<u64>) {
        while let Ok(first) = requests.recv() {
            let (history_id, witness) = requests.try_iter().last().unwrap_or(first);
            // The votes wait meanwhile, and the disk watchdog takes the node out of service.
            while self.write_witness((history_id, witness)).is_err() {
                if stored_sequence.is_closed() {
                    return;
                }
                thread::sleep(WRITE_RETRY_DELAY);
            }
            stored_sequence.send_replace(witness.position.sequence);
        }
    }

    /// Makes `witness` durable in the file, or else in a link.
    pub fn write_witness(&mut self, witness: StoredWitness) -> io::Result<()> {
        let result = self.write_file(witness);
        let had_failed = self.has_failed.swap(result.is_err(), Ordering::Relaxed);
        if let Err(error) = result {
            if !had_failed {
                tracing::warn!(path = ?self.path, %error, "cannot write the witness file");
            }
            return self.write_link(witness);
        }
        // A link that remains is outdated, but still true.
        self.link_paths.drain(..).for_each(|path| _ = fs::remove_file(path));
        Ok(())
    }

    fn write_link(&mut self, witness: StoredWitness) -> io::Result<()> {
        let body = postcard::to_stdvec(&(self.cluster_id, witness)).expect("a witness serializes");
        let digits = String::from_iter(body.iter().map(|byte| format!("{byte:02x}")));
        let path = self.path.with_file_name(format!("{LINK_NAME_PREFIX}{digits}"));
        self.link_paths.retain(|path| path.exists());
        if let Some(previous_path) = self.link_paths.last() {
            fs::rename(previous_path, &path)?;
            self.link_paths.pop();
        } else {
            // The content is irrelevant. The first file is the authority's public certificate.
            let files = list_sibling_paths(&self.path)?.into_iter().filter(|path| path.is_file());
            fs::hard_link(files.min().ok_or(io::ErrorKind::NotFound)?, &path)?;
        }
        self.link_paths.push(path);
        self.sync_directory()
    }

    fn write_file(&mut self, witness: StoredWitness) -> io::Result<()> {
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
        self.sync_directory()?;
        Ok(file)
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

fn list_sibling_paths(path: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(path.with_file_name("."))?.map(|entry| Ok(entry?.path())).collect()
}

fn decode_link_name(path: &Path) -> Option<Vec<u8>> {
    let digits = path.file_name()?.to_str()?.strip_prefix(LINK_NAME_PREFIX)?;
    ((0..digits.len()).step_by(2))
        .map(|index| u8::from_str_radix(digits.get(index..index + 2)?, 16).ok())
        .collect()
}
