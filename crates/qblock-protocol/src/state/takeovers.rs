//! Which guests are stale although a rebuild of the controllers has lost their open records.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::VolumeEntry;
use crate::AttachEpoch;

/// With this many writers, every gateway differs from one of them.
const MAX_WRITER_COUNT: usize = 2;

/// A volume's attachments since one rebuild of the controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeovers {
    writer_names: BTreeSet<String>,
    /// The sessions whose open records have decided on their displacement by those writers.
    recorded_session_ids: BTreeSet<u64>,
}

impl Takeovers {
    pub fn count_writers(&self) -> usize {
        self.writer_names.len()
    }

    pub fn has_other_writer(&self, gateway_name: &str) -> bool {
        self.writer_names.iter().any(|name| name != gateway_name)
    }

    pub fn add_writer(&mut self, name: &str, recorded_session_ids: impl Iterator<Item = u64>) {
        if self.writer_names.len() < MAX_WRITER_COUNT && self.writer_names.insert(name.into()) {
            self.recorded_session_ids.extend(recorded_session_ids);
        }
    }
}

impl VolumeEntry {
    /// Returns whether a rebuild has followed `admitted_epoch`, and then a revert or another gateway's
    /// attachment that had no record of `session_ids`, which belong to `gateway_name`.
    pub fn has_unrecorded_takeover(
        &self,
        gateway_name: &str,
        admitted_epoch: AttachEpoch,
        session_ids: &BTreeSet<u64>,
    ) -> bool {
        self.rebuild_takeovers.iter().any(|(&rebuild_epoch, takeovers)| {
            admitted_epoch < rebuild_epoch
                && takeovers.recorded_session_ids.is_disjoint(session_ids)
                && (rebuild_epoch < self.revert_epoch || takeovers.has_other_writer(gateway_name))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{AttachEpoch, Takeovers, VolumeEntry};

    #[test]
    fn refuses_only_unrecorded_guest_from_before_rebuild_on_other_gateway() {
        let mut takeovers = Takeovers::default();
        takeovers.add_writer("gateway-0", [7].into_iter());
        let rebuild_takeovers = [(AttachEpoch::new(10), takeovers)].into();
        let volume = VolumeEntry { rebuild_takeovers, ..VolumeEntry::default() };
        let guests =
            [("gateway-1", 9, 1), ("gateway-0", 9, 1), ("gateway-1", 10, 1), ("gateway-1", 9, 7)];

        let results = guests.map(|(name, epoch, session_id)| {
            volume.has_unrecorded_takeover(name, AttachEpoch::new(epoch), &[session_id].into())
        });

        assert_eq!(results, [true, false, false, false]);
    }
}
