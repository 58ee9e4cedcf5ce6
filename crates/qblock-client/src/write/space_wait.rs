//! The one rule by which a write that lacks space waits or fails (R2).

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::block::Shortage;
use qblock_protocol::timeouts::{MIN_SPACE_TIMEOUT, QUORUM_TIMEOUT};
use qblock_protocol::{NodeId, guard};
use tokio::time::Instant;

/// What can free the space, from the worst case to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prospect {
    /// Nothing that the node knows of. A discard or a release may still be on its way there.
    None,
    /// A relocation, a purge, a partner's grant or the return of a member.
    Reclamation,
    /// The end of other writes.
    WorkInFlight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SpaceRefusal {
    pub prospect: Prospect,
    /// The node that lacks the space.
    pub node_id: NodeId,
    pub shortage: Shortage,
    /// For an overwrite, a total of the node that rises as the earlier writes make progress.
    pub freed_slot_total: u64,
    /// Whether it refuses the write whatever the other members reply.
    pub is_veto: bool,
}

impl SpaceRefusal {
    pub fn new(node_id: NodeId, shortage: Shortage, is_reclamation_expected: bool) -> Self {
        let prospect = match shortage {
            Shortage::InFlight { .. } | Shortage::Buffers | Shortage::OtherDiscards => {
                Prospect::WorkInFlight
            }
            _ if is_reclamation_expected => Prospect::Reclamation,
            _ => Prospect::None,
        };
        let node_id = match shortage {
            Shortage::RowGrant { grantor_id, .. } => grantor_id,
            _ => node_id,
        };
        Self { prospect, node_id, shortage, freed_slot_total: 0, is_veto: false }
    }

    /// Returns whether the node lacks space of its own, and neither a grant nor a buffer.
    pub fn is_node_full(&self) -> bool {
        matches!(
            self.shortage,
            Shortage::Slots { .. } | Shortage::Rows { .. } | Shortage::InFlight { .. }
        )
    }
}

/// Each timeout starts with the first refusal since one with a better prospect, so that the time
/// which a write has spent behind other writes never shortens its wait for reclamation.
pub(super) struct SpaceWait {
    /// The time since which no refusal was better than each prospect.
    start_times: [Option<Instant>; 3],
    timeouts: [Duration; 3],
    freed_slot_totals: BTreeMap<NodeId, u64>,
}

impl SpaceWait {
    pub fn new(reclamation_timeout: Duration) -> Self {
        let timeouts = [
            guard!(
                "discard.minimum-wait",
                MIN_SPACE_TIMEOUT.min(reclamation_timeout),
                else Duration::ZERO
            ),
            reclamation_timeout,
            QUORUM_TIMEOUT,
        ];
        Self { start_times: [None; 3], timeouts, freed_slot_totals: BTreeMap::new() }
    }

    /// Extends the timeouts by a time in which the write has not asked the node.
    pub fn exclude_time(&mut self, duration: Duration) {
        self.start_times.iter_mut().flatten().for_each(|start_time| *start_time += duration);
    }

    /// Returns whether the latest refusal had no prospect.
    pub fn is_failure_expected(&self) -> bool {
        self.start_times[Prospect::None as usize].is_some()
    }

    /// Returns the prospect of the latest refusal.
    pub fn get_latest_prospect(&self) -> Prospect {
        match self.start_times {
            [None, None, Some(_)] => Prospect::WorkInFlight,
            [None, Some(_), _] => Prospect::Reclamation,
            _ => Prospect::None,
        }
    }

    /// Returns the time for which a write waits without a prospect.
    pub fn get_min_timeout(&self) -> Duration {
        self.timeouts[Prospect::None as usize]
    }

    /// Restarts the timeouts if one of the writes that hold the space has made progress.
    pub fn record_progress(&mut self, refusal: SpaceRefusal) {
        let SpaceRefusal { prospect, node_id, freed_slot_total, .. } = refusal;
        let known_total = self.freed_slot_totals.entry(node_id).or_insert(freed_slot_total);
        if prospect == Prospect::WorkInFlight && freed_slot_total > *known_total {
            (*known_total, self.start_times) = (freed_slot_total, [None; 3]);
        }
    }

    /// Returns whether the write is repeated.
    pub fn handle_refusal(&mut self, prospect: Prospect, now: Instant) -> bool {
        let mut is_repeated = true;
        for (index, start_time) in self.start_times.iter_mut().enumerate() {
            if index < prospect as usize {
                *start_time = None;
            } else {
                is_repeated &= now < *start_time.get_or_insert(now) + self.timeouts[index];
            }
        }
        is_repeated
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::timeouts::SPACE_TIMEOUT;

    use super::{Duration, Instant, MIN_SPACE_TIMEOUT, Prospect, QUORUM_TIMEOUT, SpaceWait};

    /// Refuses a write once per second, and returns the time at which it fails.
    fn measure_wait(get_prospect: impl Fn(u64) -> Prospect) -> Duration {
        let (mut wait, start_time) = (SpaceWait::new(SPACE_TIMEOUT), Instant::now());
        let is_repeated = |&second: &u64| {
            wait.handle_refusal(get_prospect(second), start_time + Duration::from_secs(second))
        };
        Duration::from_secs((0..).take_while(is_repeated).count() as u64)
    }

    #[test]
    fn fails_after_timeout_of_prospect() {
        assert_eq!(measure_wait(|_| Prospect::None), MIN_SPACE_TIMEOUT);
        assert_eq!(measure_wait(|_| Prospect::Reclamation), SPACE_TIMEOUT);
        assert_eq!(measure_wait(|_| Prospect::WorkInFlight), QUORUM_TIMEOUT);
    }

    #[test]
    fn waits_for_reclamation_after_long_wait_for_other_writes() {
        let get_prospect =
            |second| if second < 30 { Prospect::WorkInFlight } else { Prospect::Reclamation };

        assert_eq!(measure_wait(get_prospect), Duration::from_secs(30) + SPACE_TIMEOUT);
    }

    #[test]
    fn fails_although_prospects_alternate() {
        let get_prospect =
            |second| if second % 2 == 0 { Prospect::None } else { Prospect::Reclamation };

        assert_eq!(measure_wait(get_prospect), SPACE_TIMEOUT);
    }
}
