//! Limits the block status requests that a client runs at once, each of which reads many records.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use qblock_protocol::{STRIPE_BYTES, StripeIndex};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::Reader;
use crate::block_range::get_touched_indexes;

const MAX_CONCURRENT_LISTINGS: usize = 8;
const MIN_COUNTED_DURATION: Duration = Duration::from_millis(5);
/// A listing stops counting after this time, because silent nodes are suspected only later.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(2);
/// Covers the longest NBD request.
const MAX_CHECKED_STRIPES: usize = 4097;

pub(crate) struct ListingLimit(Semaphore);

impl Default for ListingLimit {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_LISTINGS))
    }
}

impl Reader<'_> {
    /// Runs `listing` within the limit. It stops counting once it can be waiting for a group of
    /// `range` without a majority, so that it does not delay the listings of other groups.
    pub(super) async fn run_listing<T>(
        self,
        range: &Range<u64>,
        listing: impl Future<Output = T>,
    ) -> T {
        let mut listing = pin!(listing);
        let semaphore = &self.context.listing_limit.0;
        let permit = semaphore.acquire().await.expect("the semaphore is never closed");
        let (start_time, mut duration) = (Instant::now(), MIN_COUNTED_DURATION);
        loop {
            if let Ok(output) = timeout_at(start_time + duration, &mut listing).await {
                return output;
            }
            if duration == MAX_COUNTED_DURATION || self.has_suspected_majority(range) {
                break;
            }
            duration = (2 * duration).min(MAX_COUNTED_DURATION);
        }
        drop(permit);
        listing.await
    }

    fn has_suspected_majority(self, range: &Range<u64>) -> bool {
        let cluster = &self.context.cluster;
        self.iter_chain().any(|reader| {
            (get_touched_indexes(range, STRIPE_BYTES).take(MAX_CHECKED_STRIPES))
                .flat_map(|index| {
                    cluster.create_vote_context(reader.volume_id, StripeIndex::new(index))
                })
                .any(|context| cluster.is_majority_suspected(&context.group))
        })
    }
}
