//! Blocking, sparse writing of an image to a file, block device or pipe.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, IsTerminal, Read, Seek, SeekFrom, Write};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::fs::{Advice, OFlags, fadvise};
use tempfile::TempPath;
use tokio::sync::mpsc;

use super::{Chunk, MAX_CHUNK_BYTES, is_standard_stream};

const EXISTS_MESSAGE: &str = "it already exists; pass --force to overwrite it";
const WRITE_BACK_BYTES: u64 = 8 << 20;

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
    is_forced: bool,
    /// Whether `final_path` existed at the start. Unless `is_forced`, it was then empty.
    has_previous_file: bool,
}

impl PendingFile {
    pub fn commit(self) -> Result<()> {
        let Self { temporary_path, final_path, .. } = self;
        if self.is_forced {
            temporary_path.persist(final_path)?;
        } else if self.has_previous_file && final_path.try_exists()? {
            replace_empty_file(&File::open(&final_path)?, temporary_path, &final_path)?;
        } else if let Err(failure) = temporary_path.persist_noclobber(&final_path) {
            // Some filesystems have neither hard links nor `RENAME_NOREPLACE`. `O_EXCL` reserves the name.
            let file = File::create_new(&final_path).map_err(|error| match error.kind() {
                io::ErrorKind::AlreadyExists => anyhow!(EXISTS_MESSAGE),
                _ => error.into(),
            })?;
            replace_empty_file(&file, failure.path, &final_path)?;
        }
        Ok(self.directory.sync_all()?)
    }
}

/// `file` was opened at `final_path`. Its lock excludes another export between the check and the rename,
/// if the filesystem has locks.
fn replace_empty_file(file: &File, temporary_path: TempPath, final_path: &Path) -> Result<()> {
    ensure!(
        !matches!(file.try_lock(), Err(TryLockError::WouldBlock)),
        "another process has locked it; pass --force to overwrite it"
    );
    ensure!(fs::metadata(final_path)?.len() == 0, EXISTS_MESSAGE);
    Ok(temporary_path.persist(final_path)?)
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
        let has_previous_file = path.try_exists()?;
        let final_path = if has_previous_file {
            let metadata = fs::metadata(path)?;
            let is_block_device = metadata.file_type().is_block_device();
            let has_content = is_block_device || (metadata.is_file() && metadata.len() > 0);
            ensure!(is_forced || !has_content, EXISTS_MESSAGE);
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
        Ok((
            Self::Sparse(file),
            Some(PendingFile {
                temporary_path,
                final_path,
                directory,
                is_forced,
                has_previous_file,
            }),
        ))
    }

    /// Writes `chunks`, which must ascend. The last one ends at the end of the image, and may be empty.
    pub fn write_chunks(self, mut chunks: mpsc::Receiver<Chunk>) -> io::Result<()> {
        let (Self::Sparse(file) | Self::Sequential(file)) = &self;
        let is_sparse = matches!(self, Self::Sparse(_));
        let is_synced = is_sparse || file.metadata()?.file_type().is_block_device();
        let mut output = BufWriter::with_capacity(MAX_CHUNK_BYTES, file);
        let (mut position, mut write_back_position) = (0, 0);
        while let Some(Chunk { offset, data }) = chunks.blocking_recv() {
            if is_sparse && offset > position {
                output.seek(SeekFrom::Start(offset))?;
            } else {
                io::copy(&mut io::repeat(0).take(offset - position), &mut output)?;
            }
            output.write_all(&data)?;
            position = offset + data.len() as u64;
            let written_position = position - output.buffer().len() as u64;
            if is_synced && written_position >= write_back_position + WRITE_BACK_BYTES {
                start_write_back(file, write_back_position..written_position);
                write_back_position = written_position;
            }
        }
        output.flush()?;
        if is_sparse {
            file.set_len(position)?;
        }
        if is_synced { file.sync_all() } else { Ok(()) }
    }
}

/// Makes the disk write `range` while the next one is read, instead of during the final sync. That sync
/// reports any error.
fn start_write_back(file: &File, range: Range<u64>) {
    fadvise(file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed).ok();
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::ImageWriter;

    #[test]
    fn replaces_file_that_appeared_during_export_only_if_forced() {
        // The writer of an empty file can have it open.
        for (content, is_forced, expected) in
            [("other", false, "other"), ("other", true, ""), ("", false, "")]
        {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("disk.raw");
            let (_writer, pending_file) = ImageWriter::open(&path, 0, is_forced).unwrap();
            fs::write(&path, content).unwrap();

            let result = pending_file.unwrap().commit();

            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
            assert_eq!(result.is_ok(), is_forced, "result={result:?}");
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
        }
    }

    #[test]
    fn replaces_previous_file_only_while_it_is_empty_and_unlocked() {
        for (content, is_locked) in [("", false), ("", true), ("other", false)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("disk.raw");
            let previous_file = fs::File::create(&path).unwrap();
            let (_writer, pending_file) = ImageWriter::open(&path, 0, false).unwrap();
            fs::write(&path, content).unwrap();
            if is_locked {
                previous_file.lock().unwrap();
            }

            let result = pending_file.unwrap().commit();

            assert_eq!(result.is_ok(), content.is_empty() && !is_locked, "result={result:?}");
            assert_eq!(fs::read_to_string(&path).unwrap(), content);
        }
    }
}
