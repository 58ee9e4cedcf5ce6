//! The memory that the requests and unsent replies of all connections may hold. The excess waits
//! in the sockets.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::request::{has_payload, is_modification};
use crate::wire::{MAX_PAYLOAD_BYTES, RequestHeader};

/// A connection that holds less may start a request, whatever the others hold.
const OWN_BYTES: usize = 512 << 10;
const MAX_CONNECTION_BYTES: usize = 64 << 20;
/// Limit of what all connections hold beyond [`OWN_BYTES`]. A volume starts at most 24 MiB, so more
/// would only move the wait out of the socket.
const MAX_SHARED_BYTES: usize = 128 << 20;
/// The state of a request, without its payload.
const REQUEST_BYTES: usize = 4 << 10;
/// A trim has 1 KiB of state for each block of 64 KiB.
const TRIMMED_BYTES_PER_BYTE: usize = 64;

static SHARED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One connection's part of the memory.
pub(super) struct MemoryAccount {
    request_bytes: usize,
    /// This connection's part of `shared_bytes`.
    charged_bytes: usize,
    shared_bytes: &'static AtomicUsize,
}

impl MemoryAccount {
    pub fn new() -> Self {
        Self { request_bytes: 0, charged_bytes: 0, shared_bytes: &SHARED_BYTES }
    }

    pub fn add_request(&mut self, header: &RequestHeader) {
        self.request_bytes += count_request_bytes(header);
    }

    pub fn remove_request(&mut self, header: &RequestHeader) {
        self.request_bytes -= count_request_bytes(header);
    }

    /// Returns whether the connection may start a request. If not, one of its own requests or
    /// replies is unfinished, whose end wakes it.
    pub fn update_capacity(&mut self, unsent_bytes: usize) -> bool {
        let total_bytes = self.request_bytes + unsent_bytes;
        self.set_charged_bytes(total_bytes.saturating_sub(OWN_BYTES));
        total_bytes < OWN_BYTES
            || (total_bytes < MAX_CONNECTION_BYTES
                && self.shared_bytes.load(Relaxed) < MAX_SHARED_BYTES)
    }

    fn set_charged_bytes(&mut self, charged_bytes: usize) {
        if charged_bytes != self.charged_bytes {
            self.shared_bytes.fetch_add(charged_bytes.wrapping_sub(self.charged_bytes), Relaxed);
            self.charged_bytes = charged_bytes;
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.set_charged_bytes(0);
    }
}

fn count_request_bytes(header: &RequestHeader) -> usize {
    let length = header.length.min(MAX_PAYLOAD_BYTES) as usize;
    REQUEST_BYTES
        + match header.command {
            command if has_payload(command) => length,
            command if is_modification(command) => length / TRIMMED_BYTES_PER_BYTE,
            _ => 0,
        }
}

#[cfg(test)]
mod tests {
    use super::{AtomicUsize, MemoryAccount, Relaxed, RequestHeader};
    use crate::wire::command;

    /// Starts requests until the limit stops it, and returns their count.
    fn fill_account(account: &mut MemoryAccount, command: u16, length: u32) -> usize {
        let header = RequestHeader { flags: 0, command, cookie: 0, offset: 0, length };
        let start_request = |_| account.update_capacity(0).then(|| account.add_request(&header));
        (0..).map_while(start_request).count()
    }

    fn create_account(shared_bytes: &'static AtomicUsize) -> MemoryAccount {
        MemoryAccount { request_bytes: 0, charged_bytes: 0, shared_bytes }
    }

    #[test]
    fn leaves_only_own_share_to_connections_once_shared_memory_is_taken() {
        static SHARED_BYTES: AtomicUsize = AtomicUsize::new(0);
        let mut accounts: Vec<_> = (0..240).map(|_| create_account(&SHARED_BYTES)).collect();

        let counts: Vec<_> = accounts
            .iter_mut()
            .map(|account| fill_account(account, command::READ, 1 << 20))
            .collect();

        assert_eq!((counts[0], counts[239]), (64, 1));
        assert!(counts.iter().sum::<usize>() <= 128 + 240, "counts={counts:?}");
        drop(accounts);
        assert_eq!(SHARED_BYTES.load(Relaxed), 0);
    }

    #[test]
    fn counts_state_of_trims_and_unsent_replies() {
        static SHARED_BYTES: AtomicUsize = AtomicUsize::new(0);

        assert_eq!(fill_account(&mut create_account(&SHARED_BYTES), command::TRIM, 32 << 20), 128);
        assert!(!create_account(&SHARED_BYTES).update_capacity(64 << 20));
    }
}
