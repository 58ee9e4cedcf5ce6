//! `qblock snapshot send` and `qblock snapshot receive`.

use std::fs::File;
use std::io::{IsTerminal, stdin, stdout};
use std::os::fd::AsFd;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use qblock_client::admin::Admin;
use qblock_protection::{receive_snapshot, send_snapshot};

use super::GlobalOptions;
use crate::image::create_progress_bar;
use crate::units::{SnapshotName, format_size, parse_name};

/// A larger pipe saves most context switches. This is the limit for an unprivileged process.
const PIPE_BYTES: usize = 1 << 20;

#[derive(Subcommand)]
pub enum Command {
    /// Write a snapshot, or its changes since another, to standard output
    Send {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Another snapshot of the volume, or the snapshot of which it is a clone
        #[arg(long, value_name = "NAME@SNAPSHOT")]
        from: Option<SnapshotName>,
    },
    /// Create a snapshot, under its original name, from the output of `send` on standard input
    Receive {
        /// The volume. A full stream creates it, and one from a parent creates it as a clone
        #[arg(value_parser = parse_name)]
        name: String,
        /// Pool of the new volume [default: that of its parent]
        #[arg(long, value_parser = parse_name)]
        pool: Option<String>,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions, admin: Admin) -> Result<()> {
        let directory = options.open_directory()?;
        let progress = create_progress_bar(None)?;
        let report_progress = |offset| progress.set_position(offset);
        match self {
            Self::Send { name, from } => {
                let output = open_standard_stream(stdout(), "standard output")?;
                admin.record_export(&format!("{}@{}", name.volume, name.snapshot)).await?;
                let base_name = from.as_ref().map(SnapshotName::get_parts);
                (send_snapshot(&directory, name.get_parts(), base_name, output, report_progress)
                    .await)
                    .with_context(|| format!("cannot send {name}"))
            }
            Self::Receive { name, pool } => {
                let input = open_standard_stream(stdin(), "standard input")?;
                let report = (receive_snapshot(&directory, &name, pool, input, report_progress)
                    .await)
                    .with_context(|| format!("cannot receive into volume {name:?}"))?;
                progress.finish_and_clear();
                options.output.print_report(&report, |report| {
                    let size = format_size(report.received_bytes);
                    format!("Received {:?}, with {size} of data.", report.snapshot)
                })
            }
        }
    }
}

/// The result lacks the line buffer of `Stdout`.
fn open_standard_stream(stream: impl AsFd + IsTerminal, name: &str) -> Result<File> {
    ensure!(!stream.is_terminal(), "{name} is a terminal; redirect it");
    // This fails for a file or socket, which need no larger buffer.
    let _ = rustix::pipe::fcntl_setpipe_size(&stream, PIPE_BYTES);
    Ok(stream.as_fd().try_clone_to_owned()?.into())
}
