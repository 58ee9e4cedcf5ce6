//! The results of the latest operator commands, by which a duplicate request is recognized.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::CommandResult;
use super::effect::Table;

/// A duplicate is recognized until this many later commands have run.
const RESULT_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RecentResults {
    results: BTreeMap<u64, CommandResult>,
    /// The keys of `results`, oldest first.
    request_ids: VecDeque<u64>,
    insertion_count: u64,
}

impl RecentResults {
    pub fn get(&self, request_id: u64) -> Option<&CommandResult> {
        self.results.get(&request_id)
    }

    pub fn insert(&mut self, request_id: u64, result: CommandResult) {
        self.results.insert(request_id, result);
        self.request_ids.push_back(request_id);
        self.insertion_count += 1;
        if self.request_ids.len() > RESULT_COUNT
            && let Some(oldest_id) = self.request_ids.pop_front()
        {
            self.results.remove(&oldest_id);
        }
    }
}

impl Table for RecentResults {
    /// The insertions.
    type Change = Vec<(u64, CommandResult)>;

    fn find_change(&self, later: &Self) -> Option<Self::Change> {
        let count = later.insertion_count.checked_sub(self.insertion_count);
        let count = count.expect("only a replacement of the state resets the results") as usize;
        let request_ids = later.request_ids.iter().rev().take(count).rev();
        (count > 0).then(|| request_ids.map(|&id| (id, later.results[&id].clone())).collect())
    }

    fn apply_change(&mut self, change: Self::Change) {
        change.into_iter().for_each(|(request_id, result)| self.insert(request_id, result));
    }
}
