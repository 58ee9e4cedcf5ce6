//! The directories on tmpfs by which a local cluster's processes tell a restart from a reboot (R9).

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use qblock_disk::create_private_directory;
use rustix::process::geteuid;

use crate::LocalProcess;

/// A node or controller uses the target of this link in its credentials directory, if that exists.
pub const RUNTIME_LINK_NAME: &str = "runtime";

pub fn get_default_runtime_directory() -> PathBuf {
    format!("/dev/shm/qblock-{}", geteuid().as_raw()).into()
}

impl LocalProcess {
    /// Points the process's `runtime` link to its own directory, and returns that. It is named after the
    /// inode of the cluster's directory, so a copy of the cluster gets another, even at the same path.
    pub fn link_runtime_directory(&self) -> Result<PathBuf> {
        let link_path = self.directory().join(RUNTIME_LINK_NAME);
        let create_link = || {
            let cluster = fs::metadata(self.directory().with_file_name("."))?;
            let birth_time = cluster.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH)?;
            let (inode, birth_nanos) = (cluster.ino(), birth_time.as_nanos());
            let name = format!("{inode:x}-{birth_nanos:x}-{}", self.name());
            let target = get_default_runtime_directory().join(name);
            create_private_directory(&target)?;
            match fs::read_link(&link_path) {
                Ok(previous) if previous == target => return Ok(target),
                Ok(_) => fs::remove_file(&link_path)?,
                // A copy that followed the link has left the directory's files on disk.
                Err(_) if link_path.is_dir() => fs::remove_dir_all(&link_path)?,
                Err(_) => {}
            }
            symlink(&target, &link_path)?;
            anyhow::Ok(target)
        };
        create_link()
            .with_context(|| format!("cannot link {link_path:?} to a directory in /dev/shm"))
    }
}
