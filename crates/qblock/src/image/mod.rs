//! Sparse, parallel import and export of raw disk images.
//!
//! File I/O runs on its own thread, so that a blocked pipe never stalls the cluster client.

mod export;
mod format;
mod import;
mod reader;
mod writer;

use std::path::Path;

use anyhow::{Result, bail};
use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use qblock_protocol::STRIPE_BYTES;
use tokio::sync::oneshot;

pub use self::export::{ExportOptions, export_volume};
pub use self::import::{ImportOptions, import_volume};

const MAX_CHUNK_BYTES: usize = STRIPE_BYTES;
const MAX_CONCURRENT_CHUNKS: usize = 32;

/// Part of an image. Whatever no chunk covers is zeros.
struct Chunk {
    offset: u64,
    data: Bytes,
}

fn is_standard_stream(path: &Path) -> bool {
    path.as_os_str() == "-"
}

/// The bar is drawn only if standard error is a terminal.
pub fn create_progress_bar(size_bytes: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match size_bytes {
        Some(size_bytes) => {
            (ProgressBar::new(size_bytes), "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}")
        }
        None => (ProgressBar::no_length(), "{spinner} {bytes} {bytes_per_sec}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}

/// Unlike `spawn_blocking`, lets the process exit while `work` is blocked on a pipe.
async fn run_on_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (sender, result) = oneshot::channel();
    std::thread::Builder::new().spawn(|| drop(sender.send(work())))?;
    result.await?
}

/// Turns `termination` into an error, so that the caller can clean up.
pub async fn run_until_terminated<T>(
    termination: impl Future<Output = ()>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        () = termination => bail!("interrupted by a signal"),
        result = work => result,
    }
}
