//! Detection of sequential readers, and the choice of the stripes to prefetch for them.
//!
//! The state belongs to the volume, because a client can spread one stream over several connections.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::STRIPE_BYTES;
use qblock_quorum::ReadTarget;
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Reader;
use super::prefetch::PrefetchedStripe;
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

const STRIPE_LENGTH: u64 = STRIPE_BYTES as u64;
const MAX_STREAM_COUNT: usize = 8;
/// Limits both a stream's window and the running prefetches of a volume.
const MAX_WINDOW_STRIPES: usize = 4;
/// A stream's window is this fraction of what it has read, which bounds the unused prefetches.
const WINDOW_DIVISOR: u64 = 2;
/// A volume with more started reads hides the latency by itself, and confirmations would only cost CPU.
const MAX_STARTED_READ_BYTES: usize = 3 << 20;
/// Time after which a stripe that no request has consumed is freed.
const RETENTION_DURATION: Duration = Duration::from_secs(2);

type StripeKey = (ReadTarget, u32);

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The most recently read stream is the last.
    streams: VecDeque<Stream>,
    stripes: FxHashMap<StripeKey, Rc<PrefetchedStripe>>,
}

/// Consecutive reads.
struct Stream {
    target: ReadTarget,
    range: Range<u64>,
    /// No stripe below this index is prefetched again.
    next_stripe_index: u32,
}

impl ReadAhead {
    /// Adds `range` to its stream, which becomes the last. Returns the stripes in its window that it has
    /// not prefetched.
    fn record_read(&mut self, target: ReadTarget, range: &Range<u64>) -> Range<u32> {
        let is_continued =
            |stream: &Stream| (stream.target, stream.range.end) == (target, range.start);
        let index = self.streams.iter().rposition(is_continued);
        let Some(mut stream) = index.and_then(|index| self.streams.remove(index)) else {
            if self.streams.len() == MAX_STREAM_COUNT {
                self.streams.pop_front();
            }
            self.streams.push_back(Stream { target, range: range.clone(), next_stripe_index: 0 });
            return 0..0;
        };
        stream.range.end = range.end;
        let window_stripes = (range.end - stream.range.start) / WINDOW_DIVISOR / STRIPE_LENGTH;
        let first_index = get_touched_indexes(range, STRIPE_BYTES).end;
        let end_index = first_index + window_stripes.min(MAX_WINDOW_STRIPES as u64) as u32;
        let indexes = first_index.max(stream.next_stripe_index)..end_index;
        self.streams.push_back(stream);
        indexes
    }

    /// Returns the stripes that `range` touches, and removes those whose end it reaches.
    fn take_stripes(
        &mut self,
        target: ReadTarget,
        range: &Range<u64>,
    ) -> Vec<Rc<PrefetchedStripe>> {
        let take_stripe = |index: u32| {
            if u64::from(index) < range.end / STRIPE_LENGTH {
                self.stripes.remove(&(target, index))
            } else {
                self.stripes.get(&(target, index)).cloned()
            }
        };
        get_touched_indexes(range, STRIPE_BYTES).filter_map(take_stripe).collect()
    }

    fn count_running_prefetches(&self) -> usize {
        self.stripes.values().filter(|stripe| stripe.is_running()).count()
    }
}

impl VolumeState {
    /// Starts the prefetches that an admitted read of `range` calls for, and returns the earlier ones that
    /// overlap it. `get_size` returns the size of `target`.
    pub fn advance_read_ahead(
        &self,
        target: ReadTarget,
        range: &Range<u64>,
        get_size: impl Fn() -> u64,
    ) -> Vec<Rc<PrefetchedStripe>> {
        let mut read_ahead = self.read_ahead.borrow_mut();
        let stripes = read_ahead.take_stripes(target, range);
        for index in read_ahead.record_read(target, range) {
            let offset = u64::from(index) * STRIPE_LENGTH;
            let range = offset..get_size().min(offset + STRIPE_LENGTH);
            // No request pays for an unused prefetch, so it could exceed a rate limit.
            if range.is_empty()
                || self.has_rate_limits()
                || self.admission.count_started_read_bytes() > MAX_STARTED_READ_BYTES
                || read_ahead.count_running_prefetches() >= MAX_WINDOW_STRIPES
            {
                break;
            }
            if let Entry::Vacant(entry) = read_ahead.stripes.entry((target, index)) {
                let memory = Arc::clone(&self.context.read_ahead_memory);
                let Ok(permit) = memory.try_acquire_owned() else { break };
                let stripe = Rc::new(PrefetchedStripe::new(permit));
                entry.insert(Rc::clone(&stripe));
                self.spawn_prefetch((target, index), stripe, range);
            }
            let stream = read_ahead.streams.back_mut().expect("record_read has added a stream");
            stream.next_stripe_index = index + 1;
        }
        stripes
    }

    fn spawn_prefetch(&self, key: StripeKey, stripe: Rc<PrefetchedStripe>, range: Range<u64>) {
        let (context, volume_id) = (Rc::clone(&self.context), self.volume_id);
        let read_ahead = Rc::clone(&self.read_ahead);
        spawn_local(async move {
            if !stripe.fetch_blocks(Reader::new(&context, volume_id, key.0), range).await {
                read_ahead.borrow_mut().streams.clear();
            }
            let weak_stripe = Rc::downgrade(&stripe);
            drop((context, stripe));
            sleep(RETENTION_DURATION).await;
            let stripes = &mut read_ahead.borrow_mut().stripes;
            if stripes.get(&key).is_some_and(|stripe| Rc::as_ptr(stripe) == weak_stripe.as_ptr()) {
                stripes.remove(&key);
            }
        });
    }
}
