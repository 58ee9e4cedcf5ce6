//! The history of a controller's disk, against which a witness reveals a rollback.

use qblock_protocol::message::session::LogPosition;
use serde::{Deserialize, Serialize};

/// Bounds the size of a history, which travels in every message between controllers.
const MAX_EARLIER_BOOT_COUNT: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DiskHistory {
    /// Last position of each recent boot, oldest first.
    earlier_boots: Vec<LogPosition>,
    position: LogPosition,
}

impl DiskHistory {
    pub fn position(&self) -> LogPosition {
        self.position
    }

    pub fn start_boot(&mut self, boot_id: u32) {
        if self.earlier_boots.len() == MAX_EARLIER_BOOT_COUNT {
            self.earlier_boots.remove(0);
        }
        self.earlier_boots.push(self.position);
        self.position =
            LogPosition { boot_count: self.position.boot_count + 1, boot_id, ..self.position };
    }

    pub fn record_write(&mut self) {
        self.position.sequence += 1;
    }

    /// Returns whether the disk has passed through `witness`, as far as it can tell. Of a forgotten
    /// boot it knows only that its sequence was at most that of all later ones.
    pub fn is_consistent_with(&self, witness: LogPosition) -> bool {
        self.earlier_boots.first().is_some_and(|oldest| {
            witness.boot_count < oldest.boot_count && witness.sequence <= oldest.sequence
        }) || self.earlier_boots.iter().chain([&self.position]).any(|end| {
            (end.boot_count, end.boot_id) == (witness.boot_count, witness.boot_id)
                && end.sequence >= witness.sequence
        })
    }
}

#[cfg(test)]
mod tests {
    use super::DiskHistory;

    #[test]
    fn detects_rollback_after_more_boots_than_it_keeps() {
        let mut intact = DiskHistory::default();
        intact.start_boot(1);
        let mut rolled_back = intact.clone();
        intact.record_write();
        let witness = intact.position();

        for boot_id in 2..100 {
            intact.start_boot(boot_id);
            rolled_back.start_boot(boot_id);
        }

        assert!(intact.is_consistent_with(witness) && !rolled_back.is_consistent_with(witness));
    }
}
