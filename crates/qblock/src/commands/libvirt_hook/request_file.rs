//! A file in the cluster directory for each transfer that the hook has requested, and that can be pending.
//!
//! A guest's start depends on the cluster only if one of its volumes has such a file.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qblock_protocol::Revision;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub guest_name: String,
    pub transfer_revision: Revision,
    /// The value in the metadata of the incoming guest's definition, until that guest has started.
    pub token: Option<String>,
}

pub struct RequestFile {
    directory: PathBuf,
    path: PathBuf,
}

impl RequestFile {
    pub fn new(directory: &Path, volume_name: &str) -> Self {
        let path = directory.join(format!("libvirt-transfer.{volume_name}"));
        Self { directory: directory.into(), path }
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn read_request(&self) -> Option<Request> {
        serde_json::from_slice(&fs::read(&self.path).ok()?).ok()
    }

    /// `request` is durable on return, because the transfer outlasts a crash of this machine.
    pub fn write_request(&self, request: &Request) -> Result<()> {
        let write = || {
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.write_all(&serde_json::to_vec(request)?)?;
            file.persist(&self.path)?.sync_all()?;
            File::open(&self.directory)?.sync_all()
        };
        write().with_context(|| format!("cannot write {:?}", self.path))
    }

    pub fn remove_request(&self) -> Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {:?}", self.path)),
        }
    }
}
