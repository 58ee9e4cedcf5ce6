//! Recognizes the late original of a write that its client has resent on a newer connection.
//!
//! A TCP proxy acknowledges data in its client's place, so no probe shows that the client has
//! closed. But an original has the same range and content as its resent copy.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::FxBuildHasher;

/// Number of a connection's first writes that can be resent ones. QEMU has 16 requests in flight.
pub const MAX_RESENT_WRITES: usize = 256;
const MAX_RECORDED_WRITES: usize = 4 * MAX_RESENT_WRITES;

/// The first writes of the connections that started while an older TCP connection was open.
#[derive(Default)]
pub struct ResendFilter {
    copies: VecDeque<PossibleCopy>,
}

struct PossibleCopy {
    range: Range<u64>,
    payload_hash: u64,
    /// The start and the first write of the copy's connection.
    connection_sequences: (u64, u64),
    is_overwritten: bool,
    /// The starts of the connections whose original has arrived.
    matched_sequences: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResendMatch {
    /// No newer connection has sent this write.
    Absent,
    /// The range still has the content of the copy.
    Current,
    Overwritten,
}

impl ResendFilter {
    /// Records a write, with the sequences of its connection if it can be a resent one.
    pub fn record_write(
        &mut self,
        range: &Range<u64>,
        payload: &[u8],
        connection_sequences: Option<(u64, u64)>,
    ) {
        let overlaps = |copy: &&mut PossibleCopy| {
            !copy.is_overwritten && copy.range.start < range.end && range.start < copy.range.end
        };
        for copy in self.copies.iter_mut().filter(overlaps) {
            copy.is_overwritten = !copy.is_identical(range, payload);
        }
        let Some(connection_sequences) = connection_sequences else { return };
        if self.copies.len() == MAX_RECORDED_WRITES {
            self.copies.pop_front();
        }
        self.copies.push_back(PossibleCopy {
            range: range.clone(),
            payload_hash: FxBuildHasher.hash_one(payload),
            connection_sequences,
            is_overwritten: false,
            matched_sequences: Vec::new(),
        });
    }

    /// Looks for a copy from a connection that started after `start_sequence` and began to write
    /// after `live_sequence`. A copy matches once per connection, so a live client's retry succeeds.
    pub fn match_original(
        &mut self,
        range: &Range<u64>,
        payload: &[u8],
        start_sequence: u64,
        live_sequence: u64,
    ) -> ResendMatch {
        let mut result = ResendMatch::Absent;
        for copy in &mut self.copies {
            let (copy_start_sequence, first_write_sequence) = copy.connection_sequences;
            if copy_start_sequence > start_sequence
                && first_write_sequence > live_sequence
                && !copy.matched_sequences.contains(&start_sequence)
                && copy.is_identical(range, payload)
            {
                copy.matched_sequences.push(start_sequence);
                // The latest copy decides.
                result = if copy.is_overwritten {
                    ResendMatch::Overwritten
                } else {
                    ResendMatch::Current
                };
            }
        }
        result
    }

    pub fn clear_copies(&mut self) {
        self.copies = VecDeque::new();
    }
}

impl PossibleCopy {
    fn is_identical(&self, range: &Range<u64>, payload: &[u8]) -> bool {
        self.range == *range && self.payload_hash == FxBuildHasher.hash_one(payload)
    }
}
