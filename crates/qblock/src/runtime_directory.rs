//! The directory on tmpfs in which a node or controller keeps its runtime position (R9).

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qblock_launcher::{RUNTIME_LINK_NAME, get_default_runtime_directory};
use qblock_node::TmpfsRuntimeFile;
use qblock_protocol::ClusterId;
use rustix::fs::{FsWord, statfs};
use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

/// `TMPFS_MAGIC` of `statfs(2)`.
const TMPFS_TYPE: FsWord = 0x0102_1994;

/// Returns the target of the link `runtime` in a process's credentials directory, if it has one.
pub fn read_runtime_link(credentials_path: &Path) -> Option<PathBuf> {
    Some(credentials_path.join(fs::read_link(credentials_path.join(RUNTIME_LINK_NAME)).ok()?))
}

/// Opens the runtime file of a node. See [`prepare_runtime_path`].
pub fn open_runtime_file(
    directory: Option<&Path>,
    cluster_id: ClusterId,
    node_name: &str,
) -> Result<Option<TmpfsRuntimeFile>> {
    let Some(path) = prepare_runtime_path(directory, cluster_id, node_name)? else {
        return Ok(None);
    };
    let file = TmpfsRuntimeFile::open(&path).with_context(|| format!("cannot open {path:?}"))?;
    Ok(Some(file))
}

/// Returns the path of a process's runtime file in `directory`, or in the user's default directory.
/// Returns `None` if that is not on tmpfs, where a disk image could contain the file.
pub fn prepare_runtime_path(
    directory: Option<&Path>,
    cluster_id: ClusterId,
    process_name: &str,
) -> Result<Option<PathBuf>> {
    let default_directory = get_default_runtime_directory();
    let directory = directory.unwrap_or(&default_directory);
    let prepare_directory = || {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        if statfs(directory)?.f_type != TMPFS_TYPE {
            tracing::warn!(
                ?directory,
                "the runtime directory is not on tmpfs, so every start counts as a reboot"
            );
            return Ok(None);
        }
        // Any user can create a directory in /dev/shm, and a forged position would retire the node.
        let metadata = fs::metadata(directory)?;
        ensure!(
            metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o022 == 0,
            "another user owns it or can write to it"
        );
        let name = format!("{:016x}-{:016x}", cluster_id.get(), xxh3_64(process_name.as_bytes()));
        Ok(Some(directory.join(name)))
    };
    prepare_directory().with_context(|| {
        format!(
            "cannot use the runtime directory {directory:?}; pass --runtime-directory with a \
             private directory on tmpfs"
        )
    })
}
