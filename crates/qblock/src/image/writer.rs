//! Blocking, sparse writing of an image to a file, block device or pipe.

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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
    pub fn open(path: &Path, is_forced: bool) -> Result<(Self, Option<PendingFile>)> {
        if is_standard_stream(path) {
            ensure!(!io::stdout().is_terminal(), "standard output is a terminal; redirect it");
            return Ok((Self::Sequential(io::stdout().as_fd().try_clone_to_owned()?.into()), None));
        }
        let final_path = if path.try_exists()? {
            let metadata = fs::metadata(path)?;
            let has_content = metadata.file_type().is_block_device()
                || (metadata.is_file() && metadata.len() > 0);
            ensure!(is_forced || !has_content, "it already exists; pass --force to overwrite it");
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
