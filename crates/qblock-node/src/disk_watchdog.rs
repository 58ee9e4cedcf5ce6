//! Takes the node out of service while its disk completes no operation.
//!
//! The node then closes every connection, so other processes treat it like one that has crashed.
//! Only its heartbeats continue, and name the cause.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use qblock_disk::{OperationCounts, WatchedDisk};
use qblock_rpc::{Link, Listener};
use tokio::time::sleep;

use crate::replica::Replica;

/// Counts samples instead of time, so that a pause of the whole process is no evidence.
#[derive(Default)]
struct StallDetector {
    previous: [OperationCounts; 2],
    /// For each kind of operation, the consecutive intervals in which one waited and none completed.
    stalled_counts: [u32; 2],
}

impl StallDetector {
    /// Returns the number of intervals for which a kind of operation has made no progress.
    fn handle_sample(&mut self, sample: [OperationCounts; 2]) -> u32 {
        for (index, counts) in sample.into_iter().enumerate() {
            let previous = self.previous[index];
            let is_stalled = previous.pending_count.min(counts.pending_count) > 0
                && previous.completed_count == counts.completed_count;
            self.stalled_counts[index] =
                if is_stalled { self.stalled_counts[index] + 1 } else { 0 };
        }
        self.previous = sample;
        self.stalled_counts[0].max(self.stalled_counts[1])
    }
}

/// Runs `serve` on `listener` whenever the disk works. It never returns.
pub(crate) async fn serve_while_disk_works<F: Future>(
    replica: &Replica,
    disk: WatchedDisk,
    listener: Box<dyn Listener>,
    serve: impl Fn(Box<dyn Listener>) -> F,
) {
    let listener = SharedListener {
        local_address: listener.local_address().into(),
        listener: Rc::new(RefCell::new(listener)),
    };
    let (mut detector, mut witness_detector) = <(StallDetector, StallDetector)>::default();
    let mut wait_until_hung = async |expected: bool| {
        let interval = replica.config.membership.heartbeat_interval;
        while replica.events.disk_stall.get().is_some() != expected {
            sleep(replica.scheduler.align_delay(interval)).await;
            // The disk counts each refusal of an overwrite as a completed operation.
            let pending_count = replica.store.count_refused_overwrites();
            let witness_sample = [
                OperationCounts { pending_count, completed_count: 0 },
                replica.log.position_files().get_witness_file_counts(),
            ];
            let stalled_count = (detector.handle_sample(disk.get_counts()))
                .max(witness_detector.handle_sample(witness_sample));
            let duration: Duration = interval * stalled_count;
            let is_hung = duration >= replica.config.disk_timeout;
            replica.events.disk_stall.set(is_hung.then_some(duration));
        }
        replica.events.report_changed.notify_waiters();
    };
    loop {
        tokio::select! {
            biased;
            () = wait_until_hung(true) => {}
            _ = serve(Box::new(listener.clone())) => {}
        }
        let timeout = replica.config.disk_timeout;
        tracing::error!(?timeout, "the disk completes no I/O; refusing all requests until it does");
        let refuse_links = async {
            loop {
                poll_fn(|context| listener.listener.borrow_mut().poll_accept(context))
                    .await
                    .close();
            }
        };
        tokio::select! {
            biased;
            () = wait_until_hung(false) => {}
            () = refuse_links => {}
        }
        tracing::warn!("the disk completes I/O again; serving requests");
    }
}

#[derive(Clone)]
struct SharedListener {
    local_address: String,
    listener: Rc<RefCell<Box<dyn Listener>>>,
}

impl Listener for SharedListener {
    fn local_address(&self) -> &str {
        &self.local_address
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        self.listener.borrow_mut().poll_accept(context)
    }
}

#[cfg(test)]
mod tests {
    use super::{OperationCounts, StallDetector};

    /// Each sample has the pending and completed reads, then the same for writes.
    fn count_stalled_intervals<const N: usize>(samples: [[(u32, u64); 2]; N]) -> [u32; N] {
        let mut detector = StallDetector::default();
        let create_counts =
            |(pending_count, completed_count)| OperationCounts { pending_count, completed_count };
        samples.map(|sample| detector.handle_sample(sample.map(create_counts)))
    }

    #[test]
    fn reports_no_stall_of_idle_or_slow_disk() {
        let samples = [[(0, 5), (90, 1)], [(0, 5), (900, 2)], [(1, 5), (9000, 3)]];

        assert_eq!(count_stalled_intervals(samples), [0; 3]);
    }

    #[test]
    fn reports_stall_of_writes_despite_reads_until_one_completes() {
        let samples = [[(1, 1), (1, 7)], [(1, 2), (2, 7)], [(1, 3), (2, 7)], [(1, 4), (1, 8)]];

        assert_eq!(count_stalled_intervals(samples), [0, 1, 2, 0]);
    }
}
