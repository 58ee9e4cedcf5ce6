//! Counts the actual copies of every block while a scenario runs.
//!
//! A group is checked in every round while its replica set changes and just after the change, since
//! only a change lets a node drop a required copy. A sweep also checks all groups in turn.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use qblock_bench::Target;
use qblock_client::admin::{Admin, BlockCounts, CopyChecker, GroupCheck};
use qblock_protocol::{GroupId, QUORUM_SIZE, REPLICA_COUNT, VolumeId};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval, sleep};

const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const ROUNDS_PER_SWEEP: u32 = 200;
const CONCURRENT_CHECK_COUNT: usize = 64;

/// A copy counts if a running member holds it intact and current. A count of 1 stands for 1 or 0.
#[derive(Clone, Copy, Serialize)]
pub struct CopyReport {
    /// Lowest count of any block in any check.
    pub lowest_count: usize,
    /// Checks in which a block of a volume without writes had fewer copies than running members.
    /// Other blocks can lack a copy because a member missed a write.
    pub lost_copy_count: u64,
    pub sweep_check_count: u64,
    pub change_check_count: u64,
    pub checked_block_count: u64,
}

pub struct CopyTracker<'a> {
    admin: &'a Admin,
    checker: CopyChecker<'a>,
    written_volume_ids: BTreeSet<VolumeId>,
    changed_group_ids: Rc<RefCell<BTreeSet<GroupId>>>,
    report: RefCell<CopyReport>,
}

impl<'a> CopyTracker<'a> {
    /// No volume but those of `written_targets` may receive writes.
    pub fn new(admin: &'a Admin, written_targets: &[Target]) -> Self {
        let state = admin.cluster().state();
        let written_volumes =
            written_targets.iter().filter_map(|target| state.find_volume(&target.export_name));
        let changed_group_ids = Rc::new(RefCell::new(BTreeSet::new()));
        let observed_ids = Rc::clone(&changed_group_ids);
        admin.cluster().add_state_observer(move |update| {
            observed_ids.borrow_mut().extend(update.groups.iter().map(|&(group_id, _)| group_id));
        });
        Self {
            admin,
            checker: CopyChecker::new(admin),
            written_volume_ids: written_volumes.map(|volume| volume.volume_id).collect(),
            changed_group_ids,
            report: RefCell::new(CopyReport::EMPTY),
        }
    }

    /// Checks groups until `task` ends.
    pub async fn track_during<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = task => result,
            Err(error) = self.run_rounds() => Err(error),
        }
    }

    /// Waits until no block lacks a copy in any group whose members are all reachable.
    pub async fn wait_until_replicated(&self) {
        let has_missed_write = |check: GroupCheck| {
            check.reachable_member_count == REPLICA_COUNT
                && check.volumes.values().any(|counts| counts.under_replicated_count > 0)
        };
        let group_count = self.admin.cluster().state().group_count();
        let checker = CopyChecker::new(self.admin);
        stream::iter((0..group_count).map(GroupId::new))
            .for_each_concurrent(CONCURRENT_CHECK_COUNT, async |group_id| {
                while checker.check_group(group_id).await.is_some_and(has_missed_write) {
                    sleep(ROUND_INTERVAL).await;
                }
            })
            .await;
    }

    pub fn into_report(self) -> CopyReport {
        self.report.into_inner()
    }

    async fn run_rounds(&self) -> Result<Infallible> {
        let mut rounds = interval(ROUND_INTERVAL);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            rounds.tick().await;
            let checks = stream::iter(self.select_groups().await?);
            checks
                .for_each_concurrent(CONCURRENT_CHECK_COUNT, async |group_id| {
                    let check = self.check_group(group_id).await;
                    self.report.borrow_mut().record_check(check, &self.written_volume_ids);
                })
                .await;
        }
    }

    /// `self.checker` omits each node that has ever failed a call, so that a dead one costs one timeout.
    /// Such a node may only have stalled, so a count below the quorum must come from asking all members.
    async fn check_group(&self, group_id: GroupId) -> Option<GroupCheck> {
        let check = self.checker.check_group(group_id).await.filter(|check| {
            check.reachable_member_count == REPLICA_COUNT
                || check.volumes.values().all(|counts| counts.below_quorum_count == 0)
        });
        match check {
            Some(check) => Some(check),
            None => CopyChecker::new(self.admin).check_group(group_id).await,
        }
    }

    async fn select_groups(&self) -> Result<Vec<GroupId>> {
        let state = self.admin.fetch_state().await?;
        let (mut changed_ids, mut report) =
            (self.changed_group_ids.borrow_mut(), self.report.borrow_mut());
        let mut group_ids: Vec<_> = changed_ids.iter().copied().collect();
        report.change_check_count += group_ids.len() as u64;
        changed_ids.retain(|&id| state.get_group(id).is_some_and(|group| group.change.is_some()));
        for _ in 0..state.group_count().div_ceil(ROUNDS_PER_SWEEP) {
            let group_index = report.sweep_check_count % u64::from(state.group_count());
            group_ids.push(GroupId::new(group_index as u32));
            report.sweep_check_count += 1;
        }
        Ok(group_ids)
    }
}

impl CopyReport {
    const EMPTY: Self = Self {
        lowest_count: REPLICA_COUNT,
        lost_copy_count: 0,
        sweep_check_count: 0,
        change_check_count: 0,
        checked_block_count: 0,
    };

    fn record_check(&mut self, check: Option<GroupCheck>, written_volume_ids: &BTreeSet<VolumeId>) {
        let Some(check) = check else { return self.lowest_count = 0 };
        for (volume_id, counts) in check.volumes {
            let lowest_count = match counts {
                BlockCounts { below_quorum_count: 1.., .. } => QUORUM_SIZE - 1,
                BlockCounts { under_replicated_count: 1.., .. } => QUORUM_SIZE,
                _ => REPLICA_COUNT,
            };
            self.lowest_count = self.lowest_count.min(lowest_count);
            self.checked_block_count += counts.block_count;
            self.lost_copy_count += u64::from(
                lowest_count < check.reachable_member_count
                    && !written_volume_ids.contains(&volume_id),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{BlockCounts, CopyReport, GroupCheck, VolumeId};

    #[test]
    fn counts_missing_copy_as_lost_only_on_running_member_and_without_writes() {
        let (written_id, static_id) = (VolumeId::new(1), VolumeId::new(2));
        let two_copies = BlockCounts { under_replicated_count: 1, ..BlockCounts::default() };
        for (volume_id, reachable_member_count, expected_lost_count) in
            [(static_id, 3, 1), (static_id, 2, 0), (written_id, 3, 0)]
        {
            let check =
                GroupCheck { reachable_member_count, volumes: [(volume_id, two_copies)].into() };
            let mut report = CopyReport::EMPTY;

            report.record_check(Some(check), &[written_id].into());

            assert_eq!((report.lowest_count, report.lost_copy_count), (2, expected_lost_count));
        }
    }
}
