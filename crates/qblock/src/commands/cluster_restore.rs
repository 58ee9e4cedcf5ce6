//! `qblock cluster restore`: starts a new history in a stopped cluster that has returned to a backup (R23).

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use qblock_controller::discard_database;
use qblock_protocol::{HistoryId, Role};
use serde::Serialize;

use super::GlobalOptions;
use crate::data_directory::{DataDirectoryLock, Owner, has_owner};
use crate::launcher::LocalCluster;
use crate::restore_marker::write_restore_marker;

/// Name of the data directory in the directory of a local process.
const LOCAL_DATA_NAME: &str = "data";

#[derive(Args)]
#[command(group = ArgGroup::new("history_choice").required(true).args(["new_history", "history"]))]
pub struct RestoreArguments {
    /// Start a new history, and print its ID for the other machines
    #[arg(long)]
    new_history: bool,
    /// Join the history that --new-history has printed during this restore
    #[arg(long, value_name = "ID", value_parser = parse_history_id)]
    history: Option<HistoryId>,
    /// Data directories of controllers, and of nodes that were restored from the backup. Never name a
    /// node that kept a later disk [default: all of a local cluster]
    #[arg(value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
}

#[derive(Serialize)]
struct RestoreReport {
    history_id: String,
    node_names: Vec<String>,
    controller_names: Vec<String>,
}

/// Appends a check value, because a mistyped ID would start a third history.
fn format_history_id(history_id: HistoryId) -> String {
    let value = history_id.get();
    format!("{value:016x}{:04x}", crc_fast::crc32_iscsi(&value.to_le_bytes()) as u16)
}

fn parse_history_id(text: &str) -> Result<HistoryId> {
    let text = text.trim().to_lowercase();
    let value = text.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    (value.map(HistoryId::new).filter(|&history_id| format_history_id(history_id) == text))
        .context("this is not an ID that `qblock cluster restore --new-history` has printed")
}

pub(super) fn restore_cluster(options: &GlobalOptions, arguments: RestoreArguments) -> Result<()> {
    let history_id = arguments.history.unwrap_or_else(|| HistoryId::new(rand::random()));
    let paths = match arguments.directories {
        paths if paths.is_empty() => list_local_directories(options)?,
        paths => paths,
    };
    let directories = lock_directories(paths)?;
    let (node_names, controller_names) = (Vec::new(), Vec::new());
    let mut report =
        RestoreReport { history_id: format_history_id(history_id), node_names, controller_names };
    for (path, owner, _lock) in &directories {
        if owner.role == Role::Node {
            write_restore_marker(path, history_id)?;
            report.node_names.push(owner.name.clone());
        } else {
            discard_database(path).with_context(|| format!("cannot empty {path:?}"))?;
            report.controller_names.push(owner.name.clone());
        }
    }
    options.output.print_report(&report, format_report)
}

/// Skips the empty directories, whose processes join the new history by themselves.
fn list_local_directories(options: &GlobalOptions) -> Result<Vec<PathBuf>> {
    let cluster = LocalCluster::open(&options.get_cluster_path()?)
        .context("no DIRECTORY is given, and there is no local cluster")?;
    let mut paths = Vec::new();
    for role in [Role::Node, Role::Controller, Role::Gateway] {
        for process in cluster.list_processes(role)? {
            ensure!(
                !process.is_running(),
                "{} is running; stop the cluster with `qblock cluster down` before you restore its files",
                process.name()
            );
            let path = process.directory().join(LOCAL_DATA_NAME);
            paths.extend((role != Role::Gateway && has_owner(&path)).then_some(path));
        }
    }
    ensure!(
        !paths.is_empty(),
        "all data directories are empty; restore them from the backup first"
    );
    Ok(paths)
}

/// Checks all directories before the caller changes any.
fn lock_directories(paths: Vec<PathBuf>) -> Result<Vec<(PathBuf, Owner, DataDirectoryLock)>> {
    let (mut directories, mut visited) = (Vec::<(PathBuf, Owner, _)>::new(), BTreeSet::new());
    for path in paths {
        let local_path = path.join(LOCAL_DATA_NAME);
        let path = if !has_owner(&path) && has_owner(&local_path) { local_path } else { path };
        if !visited.insert(path.canonicalize().with_context(|| format!("cannot find {path:?}"))?) {
            continue;
        }
        let (lock, owner) = DataDirectoryLock::acquire_existing(&path)?;
        if let Some((other_path, ..)) =
            directories.iter().find(|(_, other, _)| other.cluster_id != owner.cluster_id)
        {
            bail!(
                "{path:?} and {other_path:?} belong to different clusters; restore one at a time"
            );
        }
        directories.push((path, owner, lock));
    }
    Ok(directories)
}

fn format_report(report: &RestoreReport) -> String {
    let RestoreReport { history_id, node_names, controller_names } = report;
    format!(
        "History: {history_id}\n\
         The nodes {node_names:?} join it at their next start. The controllers {controller_names:?} \
         are empty.\n\nNext:\n  \
         1. On any other machine: qblock cluster restore --history {history_id} DIRECTORY...\n  \
         2. Start the controllers and nodes, and restart all gateways.\n  \
         3. qblock controller rebuild --yes\n  \
         4. Stop every guest that ran before the restore, then: qblock volume unlock --all"
    )
}

#[cfg(test)]
mod tests {
    use qblock_protocol::HistoryId;

    use super::{format_history_id, parse_history_id};

    #[test]
    fn parses_printed_history_id_and_refuses_any_changed_digit() {
        for history_id in [0, 1, 0x1234_5678_9abc_def0, u64::MAX].map(HistoryId::new) {
            let text = format_history_id(history_id);

            assert_eq!(
                parse_history_id(&format!(" {}\r\n", text.to_uppercase())).unwrap(),
                history_id
            );
            for index in 0..text.len() {
                let digit = if text.as_bytes()[index] == b'7' { "8" } else { "7" };
                let changed = [&text[..index], digit, &text[index + 1..]].concat();
                assert!(parse_history_id(&changed).is_err(), "changed={changed}");
                assert!(parse_history_id(&text[..index]).is_err(), "index={index}");
            }
        }
    }
}
