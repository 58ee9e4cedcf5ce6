//! Limits the block status requests that a client runs at once, each of which reads many records.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

const MAX_CONCURRENT_LISTINGS: usize = 8;
/// A listing stops counting after this time, because it may wait for a group without a majority.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct ListingLimit(Semaphore);

impl Default for ListingLimit {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_LISTINGS))
    }
}

impl ListingLimit {
    pub async fn run_listing<T>(&self, listing: impl Future<Output = T>) -> T {
        let mut listing = pin!(listing);
        let permit = self.0.acquire().await.expect("the semaphore is never closed");
        if let Ok(output) = timeout(MAX_COUNTED_DURATION, &mut listing).await {
            return output;
        }
        drop(permit);
        listing.await
    }
}
