//! Measures how long each volume has been in the trash, on the leaders' monotonic clocks.
//!
//! A wall clock can be wrong at the deletion or at the purge, so it never suffices for an expiry.

use std::collections::BTreeMap;

use qblock_protocol::{ClusterVersion, Trash, VolumeEntry, VolumeId, guard};
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::{Command, TrashKey, get_trash_key};
use crate::validation::ensure_argument;

/// A change of leader extends a retention by at most this, and by the time without a leader.
const RECORD_INTERVAL_SECONDS: u64 = 60;

/// When this leader first saw each volume in the trash, and the age that was recorded then.
pub(super) type TrashStarts = BTreeMap<TrashKey, (Instant, u64)>;

impl Leader {
    /// Before version 5 no age is stored, so each leader starts from zero.
    pub fn plan_trash_ages(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let (mut ages, mut is_due) = (BTreeMap::new(), false);
        for volume in machine.cluster().iter_volumes() {
            if let Some(trash) = &volume.trash {
                let (key, age_seconds) = (get_trash_key(volume), self.measure_age(volume, trash));
                is_due |= age_seconds >= machine.get_trash_age(key) + RECORD_INTERVAL_SECONDS;
                ages.insert(key, age_seconds);
            }
        }
        self.trash_starts.borrow_mut().retain(|key, _| ages.contains_key(key));
        (is_due && machine.cluster().cluster_version() >= ClusterVersion::V5)
            .then_some(Command::RecordTrashAges(ages))
    }

    /// Fails while the volume's retention has time left. It first waits briefly, because the
    /// measurement starts just after the deletion.
    pub async fn check_trash_expired(&self, volume_id: VolumeId) -> HandlerResult<()> {
        let measure_remaining_seconds = || {
            let machine = self.borrow_machine();
            let volume = machine.cluster().get_volume(volume_id)?;
            let trash = volume.trash.as_ref()?;
            Some(trash.get_retention_seconds() - self.measure_age(volume, trash))
        };
        self.wait_until(|| measure_remaining_seconds().unwrap_or(0) == 0).await;
        let remaining_seconds = measure_remaining_seconds().unwrap_or(0);
        ensure_argument!(
            remaining_seconds == 0 || !guard!("protection.purge-needs-measured-age"),
            "the retention has remaining_seconds={remaining_seconds}, because only time under a \
             leader counts; if the controllers were not down, check the clocks"
        );
        Ok(())
    }

    /// Stops at the retention, so that an expired volume causes no further commits.
    fn measure_age(&self, volume: &VolumeEntry, trash: &Trash) -> u64 {
        let key = get_trash_key(volume);
        let (start_time, start_seconds) = *(self.trash_starts.borrow_mut().entry(key))
            .or_insert_with(|| (Instant::now(), self.borrow_machine().get_trash_age(key)));
        (start_seconds + start_time.elapsed().as_secs()).min(trash.get_retention_seconds())
    }
}
