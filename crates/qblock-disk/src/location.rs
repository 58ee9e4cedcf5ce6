//! Checks that a path still names an open file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::Errno;

/// Major and minor number of the device, and inode number.
type FileId = (u32, u32, u64);

pub(crate) struct FileLocation {
    path: PathBuf,
    file_id: FileId,
}

impl FileLocation {
    pub(crate) fn new(path: &Path, file: &File) -> io::Result<Self> {
        Ok(Self { path: path.into(), file_id: read_file_id(file, "", AtFlags::EMPTY_PATH)? })
    }

    /// Returns whether the kernel's caches show that the path names the file. Never waits for I/O.
    pub(crate) fn is_confirmed_by_cache(&self) -> bool {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        openat2(CWD, &self.path, flags, Mode::empty(), ResolveFlags::CACHED)
            .and_then(|file| read_file_id(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC))
            == Ok(self.file_id)
    }

    /// Fails if the path names no file or another one. Any other error is no evidence of that.
    pub(crate) fn check_path(&self) -> io::Result<()> {
        let is_detached = match read_file_id(CWD, &self.path, AtFlags::empty()) {
            Ok(file_id) => file_id != self.file_id,
            Err(error) => matches!(error, Errno::NOENT | Errno::NOTDIR),
        };
        if is_detached {
            let message =
                format!("{:?} was deleted, moved or replaced while it was open", self.path);
            return Err(io::Error::new(ErrorKind::NotFound, message));
        }
        Ok(())
    }
}

/// Requests no timestamps. From Linux 6.13 on, the write that follows such a request updates them,
/// and its sync may then have to write the inode as well.
fn read_file_id(
    directory: impl AsFd,
    path: impl AsRef<Path>,
    flags: AtFlags,
) -> Result<FileId, Errno> {
    let status = statx(directory, path.as_ref(), flags, StatxFlags::INO)?;
    Ok((status.stx_dev_major, status.stx_dev_minor, status.stx_ino))
}
