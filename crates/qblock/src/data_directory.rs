//! Ensures that a data directory is used by one process, and only by the one that created it.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use qblock_disk::is_medium_error;
use qblock_protocol::Role;
use qblock_rpc::{CertificateInfo, PeerIdentity, write_private_file};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use serde::{Deserialize, Serialize};

use crate::provisioning::create_private_directory;

const OWNER_FILE: &str = "owner.toml";

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Owner {
    /// A string, because TOML integers are signed.
    pub cluster_id: String,
    pub role: Role,
    pub name: String,
    /// Distinguishes a damaged file from that of another owner.
    checksum: u32,
}

impl Owner {
    fn new(cluster_id: &str, role: Role, name: &str) -> Self {
        let checksum = crc_fast::crc32_iscsi(format!("{cluster_id} {role} {name}").as_bytes());
        Self { cluster_id: cluster_id.into(), role, name: name.into(), checksum }
    }

    fn is_intact(&self) -> bool {
        *self == Self::new(&self.cluster_id, self.role, &self.name)
    }
}

/// Holds the lock on a data directory until it is dropped.
pub struct DataDirectoryLock {
    _directory: File,
}

impl DataDirectoryLock {
    /// Creates `path` if necessary, locks it, and checks or records that `certificate` owns it.
    pub fn acquire(path: &Path, certificate: &CertificateInfo) -> Result<Self> {
        let lock_directory = || {
            create_private_directory(path)?;
            let directory = File::open(path)?;
            match directory.try_lock() {
                Ok(()) => check_owner(path, certificate)?,
                Err(TryLockError::WouldBlock) => {
                    bail!("it is in use by another process; stop that one or change --data")
                }
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
            disable_copy_on_write(&directory);
            Ok(Self { _directory: directory })
        };
        lock_directory().with_context(|| format!("cannot use the data directory {path:?}"))
    }

    /// Locks the data directory of a stopped node or controller, and returns its owner.
    pub fn acquire_existing(path: &Path) -> Result<(Self, Owner)> {
        let lock_directory = || {
            ensure!(
                has_owner(path),
                "it has no {OWNER_FILE}; name the --data of a node or controller"
            );
            let directory = File::open(path)?;
            match directory.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => bail!("its process is running; stop it first"),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
            let owner = toml::from_slice(&fs::read(path.join(OWNER_FILE))?).ok();
            let owner = owner
                .filter(Owner::is_intact)
                .with_context(|| format!("{OWNER_FILE} is damaged"))?;
            Ok((Self { _directory: directory }, owner))
        };
        lock_directory().with_context(|| format!("cannot use the data directory {path:?}"))
    }
}

/// Returns whether a node or controller has used `path` as its data directory.
pub fn has_owner(path: &Path) -> bool {
    path.join(OWNER_FILE).exists()
}

/// Makes btrfs overwrite the files later created in `directory` in place. Otherwise each log write
/// needs free space, and a full filesystem stops the process (R14). Other filesystems refuse the flag.
fn disable_copy_on_write(directory: &File) {
    let result = ioctl_getflags(directory)
        .and_then(|flags| ioctl_setflags(directory, flags | IFlags::NOCOW));
    tracing::debug!(?result, "requested FS_NOCOW_FL for the data directory");
}

fn check_owner(path: &Path, certificate: &CertificateInfo) -> Result<()> {
    let PeerIdentity { role, name, .. } = &certificate.identity;
    let expected = Owner::new(&certificate.cluster_id.to_string(), *role, name);
    let owner_path = path.join(OWNER_FILE);
    let record_owner =
        || Ok(write_private_file(&owner_path, toml::to_string(&expected)?.as_bytes())?);
    let bytes = match fs::read(&owner_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return record_owner(),
        Err(error) if is_medium_error(&error) => Vec::new(),
        result => result?,
    };
    let Some(actual) = toml::from_slice(&bytes).ok().filter(Owner::is_intact) else {
        // A node's store and the controllers still refuse the data of another cluster or node.
        let result = record_owner();
        tracing::warn!(?owner_path, ?result, "replacing a damaged file");
        return Ok(());
    };
    ensure!(
        actual.cluster_id == expected.cluster_id,
        "it belongs to another cluster (cluster_id={}, but the certificate has cluster_id={}); \
         change --data or --cluster",
        actual.cluster_id,
        expected.cluster_id,
    );
    ensure!(
        actual == expected,
        "it belongs to {:?}, but the certificate names {:?}; change --data or --cluster",
        actual.name,
        expected.name,
    );
    Ok(())
}
