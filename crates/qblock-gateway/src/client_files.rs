//! The files from which the next gateway process learns of the clients that this one had at its end.
//!
//! Each process locks a directory of its own, which has one file for each connection.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use qblock_protocol::Revision;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::local_clients::LocalClient;
use crate::predecessors::read_current_time;

const SESSIONS_FILE: &str = "sessions";
/// Exists while every connection has a file. It has the directory's inode, so a copy is incomplete.
const COMPLETE_FILE: &str = "complete";
const CLOSED_EXTENSION: &str = "closed";

/// A connection waits this long for its file, and as long again for the removal of `COMPLETE_FILE`.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

pub type TaskSender = mpsc::Sender<Box<dyn FnOnce() + Send>>;

/// The offset of a flag in a client's file, where it is the character `0` or `1`.
#[derive(Clone, Copy)]
pub enum ClientFlag {
    Unreported,
    UnconfirmedSize,
}

pub struct ClientFile {
    pub path: PathBuf,
    pub client: LocalClient,
    /// Whether `mark_closed` was called for it.
    pub is_closed: bool,
}

/// The directory of an ended process.
pub struct ProcessDirectory {
    pub path: PathBuf,
    pub session_ids: BTreeSet<u64>,
    pub is_same_boot: bool,
    pub is_complete: bool,
}

pub struct ClientFiles {
    directory: PathBuf,
    _directory_lock: Option<File>,
    file_count: AtomicU64,
    has_timed_out: AtomicBool,
    /// A thread runs these in order, so that a hung system disk stops no established connection.
    pub tasks: TaskSender,
}

impl ClientFiles {
    /// Also returns the directories and files of the ended processes.
    pub fn open(root: &Path) -> io::Result<(Self, Vec<EndedProcess>)> {
        let (boot_id, ticks) = read_current_time().unwrap_or_default();
        let mut ended: Vec<_> = (fs::read_dir(root).into_iter().flatten().flatten())
            .filter_map(|entry| read_directory(entry.path(), &boot_id))
            .collect();
        let directory = root.join(format!("{ticks}_{}_{boot_id}", std::process::id()));
        let lock = create_directory(&directory).inspect_err(|error| {
            tracing::warn!(?directory, %error, "cannot record the NBD clients");
            // An ended process may have been unable to remove its `COMPLETE_FILE`.
            ended.iter_mut().for_each(|(process, _)| process.is_complete = false);
        });
        let (tasks, receiver) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        (std::thread::Builder::new().name("local-clients".into()))
            .spawn(move || receiver.into_iter().for_each(|task| task()))?;
        Ok((
            Self {
                directory,
                _directory_lock: lock.ok(),
                file_count: 0.into(),
                has_timed_out: false.into(),
                tasks,
            },
            ended,
        ))
    }

    pub fn write_sessions(&self, session_ids: &BTreeSet<u64>) {
        let text: String = session_ids.iter().map(|session_id| format!("{session_id}\n")).collect();
        let path = self.directory.join(SESSIONS_FILE);
        self.start_task(move || fs::write(path, text));
    }

    /// Returns once the next process would find the file, or know that one is missing.
    pub async fn add_file(&self, client: LocalClient) -> PathBuf {
        let directory = self.directory.clone();
        let path = directory.join(self.file_count.fetch_add(1, Ordering::Relaxed).to_string());
        let (file_path, (sender, mut completion)) = (path.clone(), oneshot::channel::<()>());
        self.start_task(move || {
            let _sender = sender;
            fs::write(&file_path, client.format_record())
                .inspect_err(|_| _ = fs::remove_file(directory.join(COMPLETE_FILE)))?;
            // Any other client ends with this machine.
            if client.may_be_proxy() {
                for path in
                    [file_path, directory.join(SESSIONS_FILE), directory.join(".."), directory]
                {
                    File::open(path)?.sync_all()?;
                }
            }
            Ok(())
        });
        if timeout(WRITE_TIMEOUT, &mut completion).await.is_err() {
            if self.mark_incomplete().is_ok() {
                _ = timeout(WRITE_TIMEOUT, completion).await;
            } else {
                _ = completion.await;
            }
        }
        path
    }

    /// The task thread can be blocked on another file. A system call that waits for a hung disk
    /// completes before this process ends.
    fn mark_incomplete(&self) -> io::Result<()> {
        if !self.has_timed_out.load(Ordering::Relaxed) {
            tracing::warn!(directory = ?self.directory, "timed out recording an NBD client");
            let path = self.directory.join(COMPLETE_FILE);
            std::thread::Builder::new().spawn(move || fs::remove_file(path))?;
            self.has_timed_out.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn clear_flag(&self, path: PathBuf, flag: ClientFlag) {
        self.start_task(move || {
            File::options().write(true).open(path)?.write_all_at(b"0", flag as u64)
        });
    }

    /// Overwrites the maximum `open_revision` in place, so that the file is valid at every moment.
    pub fn set_open_revision(&self, path: PathBuf, open_revision: Revision) {
        self.start_task(move || {
            let placeholder = format!(" {} ", Revision::MAX);
            // The preceding fields are a size, inodes and epochs, which never have that value.
            let Some(offset) = fs::read_to_string(&path)?.find(&placeholder) else { return Ok(()) };
            let field = format!(" {:01$} ", open_revision.get(), placeholder.len() - 2);
            File::options().write(true).open(path)?.write_all_at(field.as_bytes(), offset as u64)
        });
    }

    pub fn remove_file(&self, path: PathBuf) {
        self.start_task(move || fs::remove_file(path));
    }

    pub fn mark_closed(&self, path: PathBuf) {
        self.start_task(move || fs::rename(&path, path.with_extension(CLOSED_EXTENSION)));
    }

    pub fn remove_directory(&self, path: PathBuf) {
        self.start_task(move || {
            // A partly removed directory must not be reported.
            _ = fs::remove_file(path.join(SESSIONS_FILE));
            fs::remove_dir_all(path)
        });
    }

    fn start_task(&self, task: impl FnOnce() -> io::Result<()> + Send + 'static) {
        start_file_task(&self.tasks, self.directory.clone(), task);
    }
}

pub fn start_file_task(
    tasks: &TaskSender,
    directory: PathBuf,
    task: impl FnOnce() -> io::Result<()> + Send + 'static,
) {
    _ = tasks.send(Box::new(move || {
        if let Err(error) = task() {
            tracing::warn!(?directory, %error, "cannot update the records of the NBD clients");
        }
    }));
}

type EndedProcess = (ProcessDirectory, Vec<ClientFile>);

fn create_directory(path: &Path) -> io::Result<File> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::open(path)?;
    directory.try_lock()?;
    fs::write(path.join(COMPLETE_FILE), directory.metadata()?.ino().to_string())?;
    Ok(directory)
}

/// Returns `None` if the directory's process is running.
fn read_directory(path: PathBuf, boot_id: &str) -> Option<EndedProcess> {
    let directory = File::open(&path).ok()?;
    // A shared lock, so that two readers do not mistake each other for the directory's process.
    if matches!(directory.try_lock_shared(), Err(TryLockError::WouldBlock)) {
        return None;
    }
    let is_same_boot = !boot_id.is_empty() && path.to_string_lossy().ends_with(boot_id);
    let mut is_complete = is_same_boot
        && read_text(&path.join(COMPLETE_FILE)) == directory.metadata().ok()?.ino().to_string();
    let mut files = Vec::new();
    for entry in fs::read_dir(&path).ok()? {
        let path = entry.ok()?.path();
        if path.ends_with(SESSIONS_FILE) || path.ends_with(COMPLETE_FILE) {
            continue;
        }
        let is_closed = path.extension().is_some_and(|extension| extension == CLOSED_EXTENSION);
        match LocalClient::parse_record(&read_text(&path)) {
            Some(client) => files.push(ClientFile { path, client, is_closed }),
            None => is_complete = false,
        }
    }
    let session_ids = read_text(&path.join(SESSIONS_FILE)).lines().flat_map(str::parse).collect();
    Some((ProcessDirectory { path, session_ids, is_same_boot, is_complete }, files))
}

fn read_text(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{COMPLETE_FILE, ClientFiles};

    #[test]
    fn regards_directory_as_complete_only_if_its_process_has_ended_and_left_it_intact() {
        let root = tempfile::tempdir().unwrap();
        let (running, _) = ClientFiles::open(root.path()).unwrap();
        let (boot_id, _) = super::read_current_time().unwrap();
        let path = running.directory.clone();
        let is_complete = |boot_id: &str| {
            super::read_directory(path.clone(), boot_id).map(|(process, _)| process.is_complete)
        };
        assert_eq!(is_complete(&boot_id), None);

        running._directory_lock.unwrap().unlock().unwrap();

        assert_eq!((is_complete(&boot_id), is_complete("other")), (Some(true), Some(false)));
        fs::write(path.join("0"), "").unwrap();
        assert_eq!(is_complete(&boot_id), Some(false));
        fs::remove_file(path.join("0")).unwrap();
        fs::write(path.join(COMPLETE_FILE), "0").unwrap();
        assert_eq!(is_complete(&boot_id), Some(false));
    }

    #[test]
    fn finds_ended_process_while_another_gateway_reads_its_directory() {
        let root = tempfile::tempdir().unwrap();
        let reader = fs::File::open(root.path()).unwrap();
        reader.lock_shared().unwrap();

        assert!(super::read_directory(root.path().into(), "boot").is_some());
    }
}
