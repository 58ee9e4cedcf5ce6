//! Blocking, sparse writing of an image to a file, block device or pipe.

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use tempfile::TempPath;
use tokio::sync::mpsc;

use super::{Chunk, MAX_CHUNK_BYTES, is_standard_stream};

pub enum ImageWriter {
    /// A new regular file, in which unwritten ranges are holes.
    Sparse(File),
    /// A pipe or device, which must be sent every byte.
    Sequential(File),
}

/// A file that has a temporary name until it is complete. Dropping this deletes the file.
pub struct PendingFile {
    temporary_path: TempPath,
    final_path: PathBuf,
    directory: File,
}

impl PendingFile {
    pub fn commit(self) -> Result<()> {
        self.temporary_path.persist(self.final_path)?;
        Ok(self.directory.sync_all()?)
    }
}

impl ImageWriter {
    /// Unless `is_forced`, refuses a nonempty file or a block device.
    pub fn open(
        path: &Path,
        size_bytes: u64,
        is_forced: bool,
    ) -> Result<(Self, Option<PendingFile>)> {
        if is_standard_stream(path) {
            ensure!(!io::stdout().is_terminal(), "standard output is a terminal; redirect it");
            return Ok((Self::Sequential(io::stdout().as_fd().try_clone_to_owned()?.into()), None));
        }
        let final_path = if path.try_exists()? {
            let metadata = fs::metadata(path)?;
            let is_block_device = metadata.file_type().is_block_device();
            let has_content = is_block_device || (metadata.is_file() && metadata.len() > 0);
            ensure!(is_forced || !has_content, "it already exists; pass --force to overwrite it");
            if is_block_device {
                return Ok((Self::Sequential(open_block_device(path, size_bytes)?), None));
            }
            if !metadata.is_file() {
                return Ok((Self::Sequential(File::options().write(true).open(path)?), None));
            }
            path.canonicalize()?
        } else {
            std::path::absolute(path)?
        };
        let directory_path = final_path.parent().context("it has no parent directory")?;
        let directory = File::open(directory_path)?;
        let mut builder = tempfile::Builder::new();
        builder.prefix("qblock-export-").suffix(".partial");
        let (file, temporary_path) = builder.tempfile_in(directory_path)?.into_parts();
        Ok((Self::Sparse(file), Some(PendingFile { temporary_path, final_path, directory })))
    }

    /// Writes `chunks`, which must ascend and end with an empty chunk at the end of the image.
    pub fn write_chunks(self, mut chunks: mpsc::Receiver<Chunk>) -> io::Result<()> {
        let mut position = 0;
        let file = match self {
            Self::Sparse(file) => {
                while let Some(Chunk { offset, data }) = chunks.blocking_recv() {
                    file.write_all_at(&data, offset)?;
                    position = offset + data.len() as u64;
                }
                file.set_len(position)?;
                return file.sync_all();
            }
            Self::Sequential(file) => file,
        };
        let mut output = BufWriter::with_capacity(MAX_CHUNK_BYTES, &file);
        while let Some(Chunk { offset, data }) = chunks.blocking_recv() {
            io::copy(&mut io::repeat(0).take(offset - position), &mut output)?;
            output.write_all(&data)?;
            position = offset + data.len() as u64;
        }
        output.flush()?;
        if file.metadata()?.file_type().is_block_device() { file.sync_all() } else { Ok(()) }
    }
}

/// Refuses a device that is mounted or has fewer than `size_bytes`, before anything is written.
fn open_block_device(path: &Path, size_bytes: u64) -> Result<File> {
    let exclusive_flag = OFlags::EXCL.bits().cast_signed();
    let mut device = (File::options().write(true).custom_flags(exclusive_flag).open(path))
        .context("the device must be writable and not mounted")?;
    let device_bytes = device.seek(SeekFrom::End(0))?;
    ensure!(
        device_bytes >= size_bytes,
        "the device has {device_bytes} bytes, but the image has {size_bytes} bytes"
    );
    device.rewind()?;
    Ok(device)
}
