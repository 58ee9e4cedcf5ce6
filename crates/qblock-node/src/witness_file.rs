//! The witness file on a real filesystem (R9).
//!
//! While that file cannot be written, the record is in the name of a hard link beside it. A link
//! needs neither a block nor an inode, so a full filesystem permits it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use futures::future::LocalBoxFuture;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use crate::position_files::WitnessFile;

/// One sector, which is overwritten atomically and without allocation.
const FILE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The rest of a link's name is its record in hexadecimal.
const LINK_NAME_PREFIX: &str = "witness-";

type Operation = Box<dyn FnOnce(&mut Writer) + Send>;

/// A thread performs the file operations in order.
#[derive(Debug)]
pub struct ThreadedWitnessFile {
    path: PathBuf,
    operations: mpsc::Sender<Operation>,
    has_failed: Arc<AtomicBool>,
}

impl ThreadedWitnessFile {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        let (operations, receiver) = mpsc::channel::<Operation>();
        let has_failed = Arc::<AtomicBool>::default();
        let mut writer = Writer {
            path: path.clone(),
            file: None,
            link_paths: Vec::new(),
            has_failed: has_failed.clone(),
        };
        let run_operations = move || receiver.iter().for_each(|operation| operation(&mut writer));
        thread::Builder::new().name("witness".into()).spawn(run_operations)?;
        Ok(Self { path, operations, has_failed })
    }

    fn submit_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> LocalBoxFuture<'static, T> {
        let (sender, receiver) = oneshot::channel();
        let operation = Box::new(|writer: &mut Writer| _ = sender.send(operation(writer)));
        self.operations.send(operation).expect("the thread outlives its channel");
        Box::pin(async { receiver.await.expect("the thread performs every operation") })
    }
}

impl WitnessFile for ThreadedWitnessFile {
    fn path(&self) -> &Path {
        &self.path
    }

    fn read_records(&self) -> LocalBoxFuture<'_, io::Result<Vec<Vec<u8>>>> {
        self.submit_operation(Writer::read_records)
    }

    fn write_record(&self, record: Vec<u8>) -> LocalBoxFuture<'_, io::Result<()>> {
        self.submit_operation(move |writer| writer.write_record(&record))
    }

    fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }
}

struct Writer {
    path: PathBuf,
    file: Option<File>,
    link_paths: Vec<PathBuf>,
    has_failed: Arc<AtomicBool>,
}

impl Writer {
    /// Returns the records in the file and the links. A missing or damaged file holds none. One that
    /// cannot be read is an error: it may hold one.
    fn read_records(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let mut bytes = Vec::new();
        match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => _ = file?.take(FILE_BYTES as u64).read_to_end(&mut bytes)?,
        }
        let mut records: Vec<_>;
        (records, self.link_paths) = (list_sibling_paths(&self.path)?.into_iter())
            .filter_map(|path| Some((decode_link_name(&path)?, path)))
            .unzip();
        records.extend(
            (bytes.split_first_chunk::<CHECKSUM_BYTES>())
                .filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes())
                .map(|(_, body)| body.to_vec()),
        );
        Ok(records)
    }

    /// Makes `record` durable in the file, or else in a link.
    fn write_record(&mut self, record: &[u8]) -> io::Result<()> {
        let result = self.write_file(record);
        let had_failed = self.has_failed.swap(result.is_err(), Ordering::Relaxed);
        if let Err(error) = result {
            if !had_failed {
                tracing::warn!(path = ?self.path, %error, "cannot write the witness file");
            }
            return self.write_link(record);
        }
        // A link that remains is outdated, but still true.
        self.link_paths.drain(..).for_each(|path| _ = fs::remove_file(path));
        Ok(())
    }

    fn write_link(&mut self, record: &[u8]) -> io::Result<()> {
        let digits = String::from_iter(record.iter().map(|byte| format!("{byte:02x}")));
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

    fn write_file(&mut self, record: &[u8]) -> io::Result<()> {
        let mut bytes = [0; FILE_BYTES];
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        body[..record.len()].copy_from_slice(record);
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
