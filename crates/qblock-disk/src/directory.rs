//! A real directory whose files are opened for direct I/O.

use std::cell::RefCell;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path, PathBuf};
use std::rc::Rc;
use std::str::FromStr;
use std::time::Instant;

use rustix::fs::{StatVfs, statvfs};
use serde::de::value::{Error as ParseError, StrDeserializer};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::descriptors::Descriptors;
use crate::location::LocationCache;
use crate::ring::{Ring, RingFile};
use crate::thread_pool::ThreadPoolFile;
use crate::{Disk, File, IoFuture};

/// The mechanism that executes file operations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// io_uring if the kernel permits it, else the thread pool.
    #[default]
    Auto,
    /// Requires Linux 5.19 and a seccomp profile that permits io_uring.
    IoUring,
    ThreadPool,
}

impl FromStr for Backend {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        Self::deserialize(StrDeserializer::new(&text.trim().to_lowercase().replace('-', "_")))
    }
}

struct Directory {
    path: PathBuf,
    ring: Option<Rc<Ring>>,
    files: RefCell<BTreeMap<String, Rc<Descriptors>>>,
    location_cache: RefCell<LocationCache>,
}

/// Opens `directory`, first creating it durably and private to its owner if it does not exist.
///
/// Call it inside the `LocalSet` that will use the disk, on a runtime with I/O enabled.
pub fn open_disk(directory: &Path, backend: Backend) -> io::Result<Rc<dyn Disk>> {
    let path = path::absolute(directory)?;
    create_private_directory(&path)?;
    let ring = match backend {
        Backend::ThreadPool => None,
        Backend::IoUring => Some(Ring::start()?),
        Backend::Auto => Ring::start()
            .inspect_err(
                |error| tracing::warn!(%error, "io_uring is unavailable; using the thread pool"),
            )
            .ok(),
    };
    Ok(Rc::new(Directory {
        path,
        ring,
        files: RefCell::default(),
        location_cache: RefCell::default(),
    }))
}

/// Durably creates `path` and its missing ancestors, accessible only to their owner.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

impl Directory {
    fn open_and_lock_file(&self, name: &str) -> io::Result<Descriptors> {
        let descriptors = Descriptors::open(&self.path.join(name))?;
        // Also for an existing file: its creator may have been killed before this sync.
        sync_directory(&self.path)?;
        Ok(descriptors)
    }
}

impl Disk for Directory {
    fn open_file(&self, name: &str) -> io::Result<Rc<dyn File>> {
        let descriptors = match self.files.borrow_mut().entry(name.to_owned()) {
            Entry::Occupied(entry) => Rc::clone(entry.get()),
            Entry::Vacant(entry) => Rc::clone(entry.insert(self.open_and_lock_file(name)?.into())),
        };
        Ok(match &self.ring {
            Some(ring) => Rc::new(RingFile { ring: Rc::clone(ring), descriptors }),
            None => Rc::new(ThreadPoolFile { descriptors }),
        })
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(compute_available_bytes(&statvfs(&self.path)?))
    }

    fn check_paths(&self) -> IoFuture<()> {
        let files = self.files.borrow();
        let (mut cache, locations) =
            (self.location_cache.borrow_mut(), files.values().map(|it| &*it.location));
        if cache.confirm_locations(&self.path, locations, Instant::now()) {
            return Box::pin(async { Ok(()) });
        }
        let locations = Vec::from_iter(files.values().map(|it| it.location.clone()));
        let task = spawn_blocking(move || locations.iter().try_for_each(|it| it.check_path()));
        Box::pin(async { task.await? })
    }
}

fn compute_available_bytes(statistics: &StatVfs) -> u64 {
    // A full XFS can report a count that has wrapped below zero.
    statistics.f_bavail.checked_mul(statistics.f_frsize).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::{StatVfs, compute_available_bytes, statvfs};

    #[test]
    fn reports_no_available_bytes_when_block_count_has_wrapped_below_zero() {
        let available_bytes = [3, -1i64, -8192].map(|block_count| {
            let (f_bavail, f_frsize) = (block_count as u64, 4096);
            compute_available_bytes(&StatVfs { f_bavail, f_frsize, ..statvfs(".").unwrap() })
        });

        assert_eq!(available_bytes, [3 * 4096, 0, 0]);
    }
}
