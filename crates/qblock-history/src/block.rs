//! The history of one block, and the reduction of a violation to a few requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::{array, fmt};

use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::search::{BlockValues, Operation, check_operations};
use crate::{PAGES_PER_BLOCK, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
pub enum ViolationKind {
    #[error("the history is malformed: two writes use value={value}")]
    DuplicateValue { value: u64 },
    #[error("a read returned value={value}, which was not written to that page")]
    UnknownValue { value: u64 },
    #[error("a read returned value={value}, whose write was refused")]
    RefusedWriteVisible { value: u64 },
    #[error("no order of the requests agrees with their intervals, attach epochs and values")]
    NotLinearizable,
    /// The checker could not decide. This is never a pass.
    #[error("no valid order was found within state_count={state_count}")]
    SearchLimitExceeded { state_count: usize },
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub volume_index: u32,
    pub block_index: u64,
    pub kind: ViolationKind,
    /// A small subset of the requests that has the same violation, ordered by start. It is empty for
    /// `SearchLimitExceeded`.
    pub requests: Vec<Request>,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { volume_index, block_index, kind, requests } = self;
        write!(formatter, "volume_index={volume_index} block_index={block_index}: {kind}")?;
        requests.iter().try_for_each(|request| {
            let Request { first_page_index, interval, attach_epochs, action, .. } = request;
            let epochs = format!("{attach_epochs:?}").replace(&format!("={}", u64::MAX), "");
            write!(formatter, "\n  interval={interval:?} attach_epochs={epochs} ")?;
            write!(formatter, "first_page_index={first_page_index} {action:?}")
        })
    }
}

pub(crate) struct BlockHistory<'a> {
    volume_index: u32,
    block_index: u64,
    initial_values: BlockValues,
    operations: Vec<Operation<'a>>,
}

impl<'a> BlockHistory<'a> {
    pub(crate) fn new(
        volume_index: u32,
        block_index: u64,
        volume_values: Option<&BTreeMap<u64, u64>>,
    ) -> Self {
        let initial_values = array::from_fn(|page_offset| {
            let page_index = block_index * PAGES_PER_BLOCK as u64 + page_offset as u64;
            volume_values.and_then(|values| values.get(&page_index)).copied().unwrap_or(0)
        });
        Self { volume_index, block_index, initial_values, operations: Vec::new() }
    }

    pub(crate) fn add_request(&mut self, request: &'a Request) {
        self.operations.push(Operation::new(request, self.block_index));
    }

    pub(crate) fn find_violation(mut self) -> Option<Violation> {
        self.operations.sort_by_key(|operation| *operation.request.interval.start());
        let kind = check_operations(&self.initial_values, &self.operations).err()?;
        match kind {
            ViolationKind::SearchLimitExceeded { .. } => self.operations.clear(),
            _ => self.minimize_operations(kind),
        }
        let requests = self.operations.iter().map(|operation| operation.request.clone()).collect();
        Some(Violation {
            volume_index: self.volume_index,
            block_index: self.block_index,
            kind,
            requests,
        })
    }

    /// Removes ever smaller ranges of operations while the violation remains.
    fn minimize_operations(&mut self, kind: ViolationKind) {
        let mut range_length = self.operations.len();
        while range_length > 1 {
            range_length = range_length.div_ceil(2);
            // From the end, so that a write is considered after the reads that returned it.
            for start in (0..self.operations.len()).step_by(range_length).rev() {
                let remainder = self.remove_operations(start..start + range_length);
                if remainder.len() < self.operations.len()
                    && check_operations(&self.initial_values, &remainder) == Err(kind)
                {
                    self.operations = remainder;
                }
            }
        }
    }

    /// Returns the operations outside `indices`, and the writes that their reads may have returned.
    /// Such a removal cannot make a valid history invalid.
    fn remove_operations(&self, indices: Range<usize>) -> Vec<Operation<'a>> {
        let mut read_values = FxHashSet::default();
        let mut zero_read_ends = [None; PAGES_PER_BLOCK];
        let operations = self.operations.iter().enumerate();
        for (_, operation) in operations.clone().filter(|(index, _)| !indices.contains(index)) {
            for (page_offset, value) in operation.list_read_values() {
                read_values.insert(value);
                if value == 0 {
                    zero_read_ends[page_offset] =
                        zero_read_ends[page_offset].max(Some(operation.end));
                }
            }
        }
        let is_source = |operation: &Operation| match operation.get_write() {
            Some((0, _)) => operation
                .get_page_offsets()
                .any(|offset| zero_read_ends[offset] >= Some(*operation.request.interval.start())),
            Some((value, _)) => read_values.contains(&value),
            None => false,
        };
        operations
            .filter(|(index, operation)| !indices.contains(index) || is_source(operation))
            .map(|(_, operation)| *operation)
            .collect()
    }
}
