//! What the benchmark needs from a storage engine.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;

#[derive(Clone, Copy, Default)]
pub struct DiskTraffic {
    pub written_bytes: u64,
    pub read_bytes: u64,
}

/// An array of 4 KiB pages. Each call names pages of one block, and no other call uses that block.
pub trait Engine {
    /// `data` is durable on return. A crash keeps all of it or none.
    async fn write_pages(&self, pages: Range<usize>, data: Bytes) -> Result<()>;

    /// Verifies the checksums. The pages must have been written.
    async fn read_pages(&self, pages: Range<usize>) -> Result<Bytes>;

    fn get_traffic(&self) -> DiskTraffic;
}
