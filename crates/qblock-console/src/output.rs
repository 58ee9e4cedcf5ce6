//! Standard output, output files, tables and progress indicators.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use comfy_table::Table;
use comfy_table::presets::NOTHING;
use indicatif::ProgressBar;
use qblock_rpc::write_private_file;
use serde::Serialize;

const SPINNER_INTERVAL: Duration = Duration::from_millis(100);

/// The choice between text and JSON, for commands that report.
#[derive(clap::Args, Clone, Copy, Debug)]
pub struct OutputFormat {
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

impl OutputFormat {
    pub fn print_report<T: Serialize + ?Sized>(
        self,
        report: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        print_line(if self.json {
            serde_json::to_string_pretty(report)?
        } else {
            format_text(report)
        })
    }

    /// Prints what a command has done.
    pub fn print_confirmation(self, message: String) -> Result<()> {
        self.print_report(&serde_json::json!({ "message": message }), |_| message)
    }
}

/// Unlike `println!`, succeeds if the reader of a pipe has exited.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Atomically writes a private file at a path that the user gave. The rename would replace a device
/// or link, such as `/dev/stdout`, so those are refused.
pub fn write_output_file(path: &Path, contents: &[u8]) -> Result<()> {
    ensure!(
        path.symlink_metadata().ok().is_none_or(|metadata| metadata.is_file()),
        "{path:?} is a device, link or directory; pass the name of a regular file"
    );
    write_private_file(path, contents).with_context(|| format!("cannot write {path:?}"))
}

/// Aligns `rows` in columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_columns([header.map(String::from)].into_iter().chain(rows))
}

/// Formats one `name: value` line for each field.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_columns(fields.into_iter().map(|(name, value)| [format!("{name}:"), value]))
}

fn format_columns<const N: usize>(rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn format_list(names: &[String]) -> String {
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

pub fn format_timestamp(unix_seconds: u64) -> String {
    const END_OF_YEAR_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(END_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Shows `message` until the result is dropped, if standard error is a terminal.
pub fn start_spinner(message: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message);
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    spinner
}
