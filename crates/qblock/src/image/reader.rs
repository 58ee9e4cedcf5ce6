//! Blocking, sparse reading of an image from a file, block device or pipe.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;

use bytes::Bytes;
use indicatif::ProgressBar;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES, ZERO_PAGE};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tokio::sync::mpsc;

use super::format::{FOOTER_BYTES, HEADER_BYTES};
use super::{Chunk, MAX_CHUNK_BYTES, is_standard_stream};

pub struct ImageReader {
    file: File,
    /// The first `HEADER_BYTES` of the image, or all of a shorter one.
    pub header: Vec<u8>,
    /// The last `FOOTER_BYTES` of the image. Empty for an unread stream or a shorter image.
    pub footer: Vec<u8>,
    /// `None` for a stream.
    pub size_bytes: Option<u64>,
}

impl ImageReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = if is_standard_stream(path) {
            File::from(io::stdin().as_fd().try_clone_to_owned()?)
        } else {
            File::open(path)?
        };
        let file_type = file.metadata()?.file_type();
        let mut size_bytes = None;
        if (file_type.is_file() || file_type.is_block_device()) && file.stream_position()? == 0 {
            size_bytes = Some(file.seek(io::SeekFrom::End(0))?);
            file.rewind()?;
        }
        let mut header = Vec::new();
        (&file).take(HEADER_BYTES as u64).read_to_end(&mut header)?;
        let mut footer = Vec::new();
        if let Some(offset) = size_bytes.and_then(|size| size.checked_sub(FOOTER_BYTES as u64)) {
            footer.resize(FOOTER_BYTES, 0);
            file.read_exact_at(&mut footer, offset)?;
        }
        Ok(Self { file, header, footer, size_bytes })
    }

    /// Sends each run of nonzero blocks, and returns the size and the footer of the image.
    pub fn send_chunks(
        mut self,
        chunks: &mpsc::Sender<Chunk>,
        progress: &ProgressBar,
    ) -> io::Result<(u64, Vec<u8>)> {
        let mut offset = 0;
        loop {
            let mut buffer = std::mem::take(&mut self.header);
            let missing_bytes = MAX_CHUNK_BYTES - buffer.len();
            buffer.reserve_exact(missing_bytes);
            let read_bytes = (&self.file).take(missing_bytes as u64).read_to_end(&mut buffer)?;
            let buffer = Bytes::from(buffer);
            for chunk in split_nonzero_runs(offset, &buffer) {
                chunks.blocking_send(chunk).map_err(|_| io::ErrorKind::BrokenPipe)?;
            }
            offset += buffer.len() as u64;
            if self.size_bytes.is_none() {
                self.footer.extend(&buffer[buffer.len().saturating_sub(FOOTER_BYTES)..]);
                self.footer.drain(..self.footer.len().saturating_sub(FOOTER_BYTES));
            }
            if read_bytes < missing_bytes {
                return Ok((offset, self.footer));
            }
            offset = self.skip_hole(offset)?;
            progress.set_position(offset);
        }
    }

    /// Seeks from `offset` to the next chunk that may hold data, and returns that chunk's offset.
    fn skip_hole(&self, offset: u64) -> io::Result<u64> {
        if self.size_bytes.is_none() {
            return Ok(offset);
        }
        let data_offset = match seek(&self.file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => seek(&self.file, SeekFrom::End(0))?.max(offset),
            // Block devices do not report holes.
            Err(Errno::INVAL) => offset,
            result => result?,
        };
        Ok(seek(&self.file, SeekFrom::Start(data_offset - data_offset % MAX_CHUNK_BYTES as u64))?)
    }
}

fn split_nonzero_runs(offset: u64, buffer: &Bytes) -> Vec<Chunk> {
    let has_data = |block: &[u8]| block.chunks(PAGE_BYTES).any(|page| !ZERO_PAGE.starts_with(page));
    let block_flags: Vec<bool> = buffer.chunks(BLOCK_BYTES).map(has_data).collect();
    let (mut chunks, mut start) = (Vec::new(), 0);
    for run in block_flags.chunk_by(bool::eq) {
        let end = buffer.len().min(start + run.len() * BLOCK_BYTES);
        if run[0] {
            chunks.push(Chunk { offset: offset + start as u64, data: buffer.slice(start..end) });
        }
        start = end;
    }
    chunks
}
