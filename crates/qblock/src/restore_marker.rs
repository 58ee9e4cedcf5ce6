//! The file with which `qblock cluster restore` moves a stopped node into a new history (R23).
//!
//! The node applies it while it opens its store, so it serves nothing in the earlier history.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qblock_node::ClusterRestore;
use qblock_protocol::HistoryId;
use qblock_rpc::write_private_file;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "restore.toml";

#[derive(PartialEq, Serialize, Deserialize)]
struct RestoreMarker {
    /// A string, because TOML integers are signed.
    history_id: String,
    /// The kernel's identifier of the boot in which the command ran.
    machine_boot_id: String,
    checksum: u32,
}

impl RestoreMarker {
    fn new(history_id: String, machine_boot_id: String) -> Self {
        let checksum = crc_fast::crc32_iscsi(format!("{history_id} {machine_boot_id}").as_bytes());
        Self { history_id, machine_boot_id, checksum }
    }
}

fn read_machine_boot_id() -> Result<String> {
    let path = "/proc/sys/kernel/random/boot_id";
    Ok(fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?.trim().into())
}

/// The file is durable on return, and belongs to the owner of `data_path`.
pub fn write_restore_marker(data_path: &Path, history_id: HistoryId) -> Result<()> {
    let marker = RestoreMarker::new(history_id.to_string(), read_machine_boot_id()?);
    let path = data_path.join(FILE_NAME);
    let write_file = || {
        write_private_file(&path, toml::to_string(&marker)?.as_bytes())?;
        let owner_id = fs::metadata(data_path)?.uid();
        if fs::metadata(&path)?.uid() != owner_id {
            chown(&path, Some(owner_id), None)?;
        }
        anyhow::Ok(())
    };
    write_file().with_context(|| format!("cannot write {path:?}"))
}

pub fn read_restore_marker(data_path: &Path) -> Result<Option<ClusterRestore>> {
    let path = data_path.join(FILE_NAME);
    let read_file = || {
        let marker: RestoreMarker = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => toml::from_slice(&result?)?,
        };
        let expected =
            RestoreMarker::new(marker.history_id.clone(), marker.machine_boot_id.clone());
        ensure!(marker == expected, "its checksum is wrong");
        anyhow::Ok(Some(ClusterRestore {
            history_id: HistoryId::new(marker.history_id.parse()?),
            is_confirmed: marker.machine_boot_id == read_machine_boot_id()?,
        }))
    };
    read_file().with_context(|| {
        format!(
            "cannot read {path:?}; repeat `qblock cluster restore --history ID` for this directory"
        )
    })
}

/// Must follow the start that has stored the new history.
pub fn remove_restore_marker(data_path: &Path) -> Result<()> {
    let path = data_path.join(FILE_NAME);
    let result = fs::remove_file(&path).and_then(|()| File::open(data_path)?.sync_all());
    result.with_context(|| format!("cannot remove {path:?}"))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qblock_protocol::HistoryId;
    use tempfile::TempDir;

    use super::{FILE_NAME, RestoreMarker, read_restore_marker, write_restore_marker};

    #[test]
    fn confirms_start_only_in_boot_that_wrote_marker() {
        let directory = TempDir::new().unwrap();
        let read_marker = || read_restore_marker(directory.path()).unwrap().unwrap();

        write_restore_marker(directory.path(), HistoryId::MAX).unwrap();
        assert_eq!((read_marker().history_id, read_marker().is_confirmed), (HistoryId::MAX, true));

        let marker = RestoreMarker::new("7".into(), "earlier boot".into());
        fs::write(directory.path().join(FILE_NAME), toml::to_string(&marker).unwrap()).unwrap();
        assert_eq!((read_marker().history_id.get(), read_marker().is_confirmed), (7, false));
    }

    #[test]
    fn refuses_marker_with_changed_history_id() {
        let directory = TempDir::new().unwrap();
        let marker =
            RestoreMarker { history_id: "8".into(), ..RestoreMarker::new("7".into(), "".into()) };
        fs::write(directory.path().join(FILE_NAME), toml::to_string(&marker).unwrap()).unwrap();

        let error = read_restore_marker(directory.path()).unwrap_err();

        assert!(format!("{error:#}").contains("checksum"), "error={error:#}");
    }
}
