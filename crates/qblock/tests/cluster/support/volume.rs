//! A blocking NBD client.

use bytes::Bytes;
use qblock_nbd::{Address, ClientError, NbdClient};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use super::{MIB, TIMEOUT};

/// One NBD connection. It can be moved to another thread.
pub struct TestVolume {
    client: NbdClient,
    runtime: Runtime,
}

impl TestVolume {
    pub fn connect(address: &Address, export_name: &str) -> Result<Self, ClientError> {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let client = run_with_timeout(&runtime, NbdClient::connect(address, export_name))?;
        Ok(Self { client, runtime })
    }

    /// Runs any requests, concurrent ones too, on the asynchronous client.
    pub fn run_requests<T>(&self, requests: impl AsyncFnOnce(&NbdClient) -> T) -> T {
        run_with_timeout(&self.runtime, requests(&self.client))
    }

    pub fn size_bytes(&self) -> u64 {
        self.client.size_bytes()
    }

    /// Sends `data` as one request.
    pub fn write(&self, offset: usize, data: &Bytes) -> Result<(), ClientError> {
        self.run_requests(async |client| client.write(offset as u64, data.clone()).await)
    }

    pub fn read(&self, offset: usize, length: usize) -> Result<Bytes, ClientError> {
        self.run_requests(async |client| client.read(offset as u64, length as u32).await)
    }

    pub fn trim(&self, offset: usize, length: usize) -> Result<(), ClientError> {
        self.run_requests(async |client| client.trim(offset as u64, length as u32).await)
    }

    /// Writes `data` in requests of 1 MiB, each of which must succeed.
    #[track_caller]
    pub fn write_all(&self, offset: usize, data: &Bytes) {
        for (index, chunk) in data.chunks(MIB).enumerate() {
            self.write(offset + index * MIB, &data.slice_ref(chunk)).unwrap();
        }
    }

    #[track_caller]
    pub fn assert_content(&self, offset: usize, expected: &[u8]) {
        for (index, chunk) in expected.chunks(MIB).enumerate() {
            let chunk_offset = offset + index * MIB;
            let actual = self.read(chunk_offset, chunk.len()).unwrap();
            assert!(actual == chunk, "wrong data in the {} bytes at {chunk_offset}", chunk.len());
        }
    }

    /// Returns once the gateway has closed the connection.
    pub fn disconnect(self) {
        run_with_timeout(&self.runtime, self.client.disconnect());
    }
}

fn run_with_timeout<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    runtime.block_on(async { timeout(TIMEOUT, future).await }).expect("an NBD request timed out")
}
