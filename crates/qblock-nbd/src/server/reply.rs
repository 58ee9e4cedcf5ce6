//! Encoding of simple and structured replies.

use std::mem;

use bytes::{BufMut, BytesMut};

use super::block_status::{Descriptor, get_context_id};
use crate::transport::OutputQueue;
use crate::wire::{RequestHeader, SIMPLE_REPLY_MAGIC, STRUCTURED_REPLY_MAGIC, chunk, command_flag};
use crate::{RequestError, Segment};

/// The specification permits 4,096 bytes, but QEMU disconnects if a chunk other than data exceeds
/// 1,000.
const MAX_ERROR_MESSAGE_BYTES: usize = 900;

pub enum Response {
    Empty,
    Segments(Vec<Segment>),
    /// One list for each selected metadata context.
    BlockStatus(Vec<Vec<Descriptor>>),
}

/// The unsent replies of one connection.
pub struct ReplyQueue {
    pub output: OutputQueue,
    is_structured: bool,
    /// Bytes of the next reply's magic that are already in `output`, or sent.
    pub early_magic_bytes: usize,
}

impl ReplyQueue {
    pub fn new(is_structured: bool) -> Self {
        Self { output: OutputQueue::default(), is_structured, early_magic_bytes: 0 }
    }

    pub fn push_reply(&mut self, header: &RequestHeader, result: Result<Response, RequestError>) {
        let is_structured = self.is_structured;
        let early_magic_bytes = mem::take(&mut self.early_magic_bytes);
        let mut encoder = ReplyEncoder { output: &mut self.output, header, early_magic_bytes };
        match result {
            Ok(Response::Empty) if is_structured && early_magic_bytes > 0 => {
                encoder.put_chunk_header(chunk::NONE, true, 0);
            }
            Ok(Response::Empty) => encoder.put_simple_header(0),
            Ok(Response::Segments(segments)) => encoder.put_segments(segments, is_structured),
            Ok(Response::BlockStatus(lists)) => encoder.put_block_status(&lists),
            Err(error) if is_structured => encoder.put_error_chunk(&error),
            Err(error) => encoder.put_simple_header(error.code as u32),
        }
    }

    /// Gives an empty `output` the next byte of the next reply's magic, since NBD has no message
    /// that a server may send unasked. Returns `false` if the whole magic has been sent.
    pub fn ensure_unsent_byte(&mut self) -> bool {
        if self.output.count_bytes() == 0 {
            let magic =
                if self.is_structured { STRUCTURED_REPLY_MAGIC } else { SIMPLE_REPLY_MAGIC };
            let Some(&byte) = magic.to_be_bytes().get(self.early_magic_bytes) else { return false };
            self.output.reserve_header().put_u8(byte);
            self.early_magic_bytes += 1;
        }
        true
    }
}

struct ReplyEncoder<'a> {
    output: &'a mut OutputQueue,
    header: &'a RequestHeader,
    early_magic_bytes: usize,
}

impl ReplyEncoder<'_> {
    fn put_magic(&mut self, magic: u32) -> &mut BytesMut {
        let buffer = self.output.reserve_header();
        buffer.put_slice(&magic.to_be_bytes()[mem::take(&mut self.early_magic_bytes)..]);
        buffer
    }

    fn put_simple_header(&mut self, error_number: u32) {
        let cookie = self.header.cookie;
        let buffer = self.put_magic(SIMPLE_REPLY_MAGIC);
        buffer.put_u32(error_number);
        buffer.put_u64(cookie);
    }

    fn put_chunk_header(&mut self, chunk_type: u16, is_last: bool, length: usize) -> &mut BytesMut {
        let cookie = self.header.cookie;
        let buffer = self.put_magic(STRUCTURED_REPLY_MAGIC);
        buffer.put_u16(if is_last { chunk::FLAG_DONE } else { 0 });
        buffer.put_u16(chunk_type);
        buffer.put_u64(cookie);
        buffer.put_u32(length as u32);
        buffer
    }

    fn put_data_chunk_header(&mut self, offset: u64, data_bytes: usize, is_last: bool) {
        self.put_chunk_header(chunk::OFFSET_DATA, is_last, 8 + data_bytes).put_u64(offset);
    }

    fn put_error_chunk(&mut self, RequestError { code, message }: &RequestError) {
        let message = &message[..message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES)];
        let buffer = self.put_chunk_header(chunk::ERROR, true, 6 + message.len());
        buffer.put_u32(*code as u32);
        buffer.put_u16(message.len() as u16);
        buffer.put_slice(message.as_bytes());
    }

    fn put_segments(&mut self, segments: Vec<Segment>, is_structured: bool) {
        let total_bytes: usize = segments.iter().map(Segment::count_bytes).sum();
        assert_eq!(total_bytes, self.header.length as usize, "header={:?}", self.header);
        if !is_structured {
            self.put_simple_header(0);
        } else if self.header.flags & command_flag::DF != 0 {
            self.put_data_chunk_header(self.header.offset, total_bytes, true);
        } else {
            return self.put_sparse_chunks(segments);
        }
        self.put_content(&segments);
    }

    /// Sends one chunk for each run of data segments and each run of holes.
    fn put_sparse_chunks(&mut self, mut segments: Vec<Segment>) {
        segments.retain(|segment| segment.count_bytes() > 0);
        let is_hole = |segment: &Segment| matches!(segment, Segment::Hole(_));
        let mut offset = self.header.offset;
        let end_offset = offset + u64::from(self.header.length);
        for run in segments.chunk_by(|left, right| is_hole(left) == is_hole(right)) {
            let run_bytes: usize = run.iter().map(Segment::count_bytes).sum();
            let is_last = offset + run_bytes as u64 == end_offset;
            if is_hole(&run[0]) {
                let buffer = self.put_chunk_header(chunk::OFFSET_HOLE, is_last, 12);
                buffer.put_u64(offset);
                buffer.put_u32(run_bytes as u32);
            } else {
                self.put_data_chunk_header(offset, run_bytes, is_last);
                self.put_content(run);
            }
            offset += run_bytes as u64;
        }
    }

    fn put_content(&mut self, segments: &[Segment]) {
        for segment in segments {
            match segment {
                Segment::Data(data) => self.output.push_payload(data.clone()),
                Segment::Hole(length) => self.output.push_zeros(*length as usize),
            }
        }
    }

    fn put_block_status(&mut self, lists: &[Vec<Descriptor>]) {
        for (index, descriptors) in lists.iter().enumerate() {
            let (is_last, length) = (index + 1 == lists.len(), 4 + 8 * descriptors.len());
            let buffer = self.put_chunk_header(chunk::BLOCK_STATUS, is_last, length);
            buffer.put_u32(get_context_id(index));
            for &(length, flags) in descriptors {
                buffer.put_u32(length);
                buffer.put_u32(flags);
            }
        }
    }
}
