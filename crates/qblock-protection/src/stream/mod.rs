//! The format of `snapshot send`, which `docs/formats.md` describes.
//!
//! Each frame ends with the hash of all bytes before it. A damaged, missing, repeated or misplaced frame is
//! therefore found before its content is used.

#[cfg(test)]
mod tests;

use std::io::{self, Read, Write};

use bytes::Bytes;
use qblock_protocol::{MAX_VOLUME_BYTES, STRIPE_BYTES, SnapshotIdentity, compute_device_bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

const MAGIC: [u8; 8] = *b"qblksnap";
const FORMAT_VERSION: u32 = 1;
/// Limit of a frame's length.
const MAX_FRAME_BYTES: u32 = STRIPE_BYTES as u32;

const HEADER_FRAME: u8 = b'H';
const DATA_FRAME: u8 = b'D';
const ZEROS_FRAME: u8 = b'Z';
const END_FRAME: u8 = b'E';

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub snapshot_name: String,
    pub size_bytes: u64,
    pub created_unix_seconds: u64,
    pub is_multi_attach: bool,
    pub identity: SnapshotIdentity,
    /// `None` in a full stream, whose changes apply to zeros.
    pub base: Option<Base>,
}

/// The snapshot to which the changes apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    /// `NAME@SNAPSHOT` at the source, for messages only.
    pub name: String,
    pub content_id: u64,
    /// Whether it belongs to the volume's parent.
    pub is_parent: bool,
}

/// The content of a nonempty range of at most one stripe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Change {
    pub offset: u64,
    pub length: u32,
    /// Their lengths add up to `length`. Without any, the range is zeros.
    pub parts: Vec<Bytes>,
}

impl Change {
    pub fn get_end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum StreamError {
    #[error("the input is empty; check the command that supplies it")]
    Empty,
    #[error("the input is not from `qblock snapshot send`; decompress or decrypt it first")]
    OtherFormat,
    #[error(
        "the stream has format version {0}, and this build reads version {FORMAT_VERSION}; it is \
         damaged, or needs a later release"
    )]
    OtherVersion(u32),
    #[error("the stream is truncated after {position} bytes; check the command that supplies it")]
    Truncated { position: u64 },
    #[error("the stream is damaged before byte {position}: {reason}")]
    Damaged { position: u64, reason: &'static str },
    #[error(
        "the input continues after the stream's end at byte {position}; receive one stream at a time"
    )]
    TrailingBytes { position: u64 },
    #[error("cannot read the stream")]
    Io(#[from] io::Error),
}

pub(crate) struct StreamWriter<W> {
    output: W,
    hasher: Xxh3,
}

impl<W: Write> StreamWriter<W> {
    pub fn new(output: W, header: &Header) -> io::Result<Self> {
        let mut writer = Self { output, hasher: Xxh3::new() };
        writer.write_bytes(&MAGIC)?;
        writer.write_bytes(&FORMAT_VERSION.to_le_bytes())?;
        let header = Bytes::from(serde_json::to_vec(header)?);
        writer.write_frame(HEADER_FRAME, 0, header.len() as u32, &[header])?;
        Ok(writer)
    }

    /// Changes must ascend, and not overlap.
    pub fn write_change(&mut self, Change { offset, length, parts }: &Change) -> io::Result<()> {
        let kind = if parts.is_empty() { ZEROS_FRAME } else { DATA_FRAME };
        self.write_frame(kind, *offset, *length, parts)
    }

    /// Without this call, every reader refuses the stream.
    pub fn finish(mut self) -> io::Result<W> {
        self.write_frame(END_FRAME, 0, 0, &[])?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_frame(
        &mut self,
        kind: u8,
        offset: u64,
        length: u32,
        parts: &[Bytes],
    ) -> io::Result<()> {
        self.write_bytes(&[&[kind][..], &offset.to_le_bytes(), &length.to_le_bytes()].concat())?;
        parts.iter().try_for_each(|part| self.write_bytes(part))?;
        self.write_bytes(&self.hasher.digest().to_le_bytes())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.output.write_all(bytes)
    }
}

pub(crate) struct StreamReader<R> {
    input: R,
    hasher: Xxh3,
    position: u64,
    /// The part of the snapshot in which the next change must lie.
    remaining_range: std::ops::Range<u64>,
}

impl<R: Read> StreamReader<R> {
    pub fn new(input: R) -> Result<(Self, Header), StreamError> {
        let mut reader = Self { input, hasher: Xxh3::new(), position: 0, remaining_range: 0..0 };
        match reader.read_array() {
            Ok(MAGIC) => {}
            Ok(_) => return Err(StreamError::OtherFormat),
            Err(StreamError::Truncated { position: 0 }) => return Err(StreamError::Empty),
            Err(error) => return Err(error),
        }
        let version = u32::from_le_bytes(reader.read_array()?);
        if version != FORMAT_VERSION {
            return Err(StreamError::OtherVersion(version));
        }
        let header = match reader.read_frame()? {
            (HEADER_FRAME, frame) => serde_json::from_slice::<Header>(&frame.parts[0]).ok(),
            _ => None,
        };
        let header = (header.filter(|header| (1..=MAX_VOLUME_BYTES).contains(&header.size_bytes)))
            .ok_or(reader.create_damage_error("the header is invalid"))?;
        reader.remaining_range = 0..compute_device_bytes(header.size_bytes);
        Ok((reader, header))
    }

    /// Returns `None` once the whole input was one intact stream.
    pub fn read_change(&mut self) -> Result<Option<Change>, StreamError> {
        let (kind, change) = self.read_frame()?;
        if kind == END_FRAME {
            let position = self.position;
            return match self.read_bytes(1) {
                Ok(_) => Err(StreamError::TrailingBytes { position }),
                Err(StreamError::Truncated { .. }) => Ok(None),
                Err(error) => Err(error),
            };
        }
        let is_valid = matches!(kind, DATA_FRAME | ZEROS_FRAME)
            && change.length > 0
            && self.remaining_range.contains(&change.offset)
            && change.get_end() <= self.remaining_range.end;
        if !is_valid {
            return Err(self.create_damage_error("a frame has an invalid type or range"));
        }
        self.remaining_range.start = change.get_end();
        Ok(Some(change))
    }

    fn read_frame(&mut self) -> Result<(u8, Change), StreamError> {
        let [kind] = self.read_array()?;
        let offset = u64::from_le_bytes(self.read_array()?);
        let length = u32::from_le_bytes(self.read_array()?);
        if length > MAX_FRAME_BYTES {
            return Err(self.create_damage_error("a frame is too long"));
        }
        let parts = match kind {
            HEADER_FRAME | DATA_FRAME => vec![self.read_bytes(length as usize)?.into()],
            _ => Vec::new(),
        };
        let expected_hash = self.hasher.digest();
        if u64::from_le_bytes(self.read_array()?) != expected_hash {
            return Err(self.create_damage_error("a checksum does not match"));
        }
        Ok((kind, Change { offset, length, parts }))
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], StreamError> {
        Ok(self.read_bytes(N)?.try_into().expect("read_bytes returns the requested length"))
    }

    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, StreamError> {
        let mut bytes = Vec::with_capacity(length);
        self.position += self.input.by_ref().take(length as u64).read_to_end(&mut bytes)? as u64;
        if bytes.len() < length {
            return Err(StreamError::Truncated { position: self.position });
        }
        self.hasher.update(&bytes);
        Ok(bytes)
    }

    fn create_damage_error(&self, reason: &'static str) -> StreamError {
        StreamError::Damaged { position: self.position, reason }
    }
}
