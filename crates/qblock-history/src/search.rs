//! Exact depth-first search for a linearization of one block's operations.
//!
//! Unique values make it nearly linear: a value that a remaining read returns is never overwritten,
//! all other values are equivalent, and an operation that changes nothing is never a choice.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Action, Outcome, PAGES_PER_BLOCK, Request, ViolationKind};

pub(crate) type BlockValues = [u64; PAGES_PER_BLOCK];
type Indices = SmallVec<[u32; 8]>;

const BASE_STATE_LIMIT: usize = 2_000_000;
const STATE_LIMIT_PER_OPERATION: usize = 20;
/// An early wrong choice can take the whole limit to refute, so shorter searches in other orders follow.
const RESTART_COUNT: usize = 64;

/// The part of a request that lies in one block.
#[derive(Clone, Copy)]
pub(crate) struct Operation<'a> {
    pub(crate) request: &'a Request,
    /// The latest time at which it can take effect.
    pub(crate) end: u64,
    block_page_index: u64,
}

impl<'a> Operation<'a> {
    pub(crate) fn new(request: &'a Request, block_index: u64) -> Self {
        Self {
            request,
            end: *request.interval.end(),
            block_page_index: block_index * PAGES_PER_BLOCK as u64,
        }
    }

    pub(crate) fn get_page_offsets(&self) -> Range<usize> {
        let get_offset = |page_index: u64| {
            page_index.saturating_sub(self.block_page_index).min(PAGES_PER_BLOCK as u64) as usize
        };
        get_offset(self.request.first_page_index)..get_offset(self.request.get_end_page_index())
    }

    pub(crate) fn get_write(&self) -> Option<(u64, Outcome)> {
        match self.request.action {
            Action::Write { value, outcome, .. } => Some((value, outcome)),
            Action::Read { .. } => None,
        }
    }

    /// Returns each page offset of a read with its value, and nothing for a write.
    pub(crate) fn list_read_values(&self) -> impl Iterator<Item = (usize, u64)> + use<'a> {
        let skipped_count = self.block_page_index.saturating_sub(self.request.first_page_index);
        let values = match &self.request.action {
            Action::Read { values } => &values[skipped_count as usize..],
            Action::Write { .. } => &[],
        };
        self.get_page_offsets().zip(values.iter().copied())
    }

    /// An indeterminate discard need not take effect, and no read can prove that it did.
    fn is_optional(&self) -> bool {
        self.get_write() == Some((0, Outcome::Indeterminate))
    }

    /// Returns whether a linearization may need `self` before the concurrent `other`.
    fn may_precede(&self, other: &Self) -> bool {
        let (own_offsets, other_offsets) = (self.get_page_offsets(), other.get_page_offsets());
        (own_offsets.start < other_offsets.end && other_offsets.start < own_offsets.end)
            || self.request.attach_epochs.end() < other.request.attach_epochs.start()
    }
}

/// Checks `operations`, which are ordered by start.
pub(crate) fn check_operations(
    initial_values: &BlockValues,
    operations: &[Operation],
) -> Result<(), ViolationKind> {
    let operations = resolve_outcomes(initial_values, operations)?;
    let mut last_readers = FxHashMap::default();
    for (index, operation) in (0..).zip(&operations) {
        last_readers.extend(operation.list_read_values().map(|page| (page, index)));
    }
    let mut epoch_limits = vec![u64::MAX; operations.len() + 1];
    for (index, operation) in operations.iter().enumerate().rev() {
        epoch_limits[index] = epoch_limits[index + 1].min(*operation.request.attach_epochs.end());
    }
    let operation_state_count = STATE_LIMIT_PER_OPERATION * operations.len();
    let state_count = BASE_STATE_LIMIT + operation_state_count;
    let restart_state_count = BASE_STATE_LIMIT / RESTART_COUNT + operation_state_count;
    let search = Search { operations, last_readers, epoch_limits };
    let restart_search =
        |seed| search.find_linearization(initial_values, restart_state_count, Some(seed));
    (search.find_linearization(initial_values, state_count, None))
        .or_else(|| (0..RESTART_COUNT).find_map(restart_search))
        .unwrap_or(Err(ViolationKind::SearchLimitExceeded { state_count }))
}

/// Removes the writes that were refused, or indeterminate and never read. Any other indeterminate
/// write ends with the first read that returned it.
fn resolve_outcomes<'a>(
    initial_values: &BlockValues,
    operations: &[Operation<'a>],
) -> Result<Vec<Operation<'a>>, ViolationKind> {
    let mut writes = FxHashMap::default();
    for operation in operations {
        if let Some((value @ 1.., outcome)) = operation.get_write()
            && (writes.insert(value, (operation, outcome, None)).is_some()
                || initial_values.contains(&value))
        {
            return Err(ViolationKind::DuplicateValue { value });
        }
    }
    for read in operations {
        for (page_offset, value) in read.list_read_values() {
            match writes.get_mut(&value) {
                Some((_, Outcome::Refused, _)) => {
                    return Err(ViolationKind::RefusedWriteVisible { value });
                }
                Some((write, _, read_end)) if write.get_page_offsets().contains(&page_offset) => {
                    *read_end = Some(read.end.min(read_end.unwrap_or(u64::MAX)));
                }
                _ if value == 0 || value == initial_values[page_offset] => {}
                _ => return Err(ViolationKind::UnknownValue { value }),
            }
        }
    }
    let resolve_outcome = |operation: &Operation<'a>| match operation.get_write() {
        Some((_, Outcome::Refused)) => None,
        Some((value @ 1.., Outcome::Indeterminate)) => {
            let end = writes[&value].2?.max(*operation.request.interval.start());
            Some(Operation { end, ..*operation })
        }
        _ => Some(*operation),
    };
    Ok(operations.iter().filter_map(resolve_outcome).collect())
}

/// The register after a prefix of a linearization.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Prefix {
    /// Operations from this index on start after an open operation has ended.
    next_index: u32,
    /// The mandatory operations below `next_index` that are not linearized.
    open: Indices,
    /// `None` is a value that no remaining read returns.
    values: [Option<u64>; PAGES_PER_BLOCK],
    attach_epoch: u64,
}

#[derive(Clone)]
struct State {
    prefix: Prefix,
    /// The optional operations below `next_index` that can still take effect.
    optional: Indices,
}

struct Search<'a> {
    operations: Vec<Operation<'a>>,
    /// Index of the last read of each page offset and value.
    last_readers: FxHashMap<(usize, u64), u32>,
    /// The highest attach epoch that permits all operations from each index on.
    epoch_limits: Vec<u64>,
}

impl Search<'_> {
    fn get_operation(&self, index: u32) -> &Operation<'_> {
        &self.operations[index as usize]
    }

    /// Returns `None` if `state_count` states do not decide. `shuffle_seed` permutes the choices.
    fn find_linearization(
        &self,
        initial_values: &BlockValues,
        state_count: usize,
        shuffle_seed: Option<usize>,
    ) -> Option<Result<(), ViolationKind>> {
        let values = initial_values.map(Some);
        let mut prefix = Prefix { next_index: 0, open: Indices::new(), values, attach_epoch: 0 };
        self.forget_unread_values(&mut prefix, 0..PAGES_PER_BLOCK);
        let mut stack = vec![(State { prefix, optional: Indices::new() }, Indices::new())];
        let mut visited: FxHashMap<Prefix, SmallVec<[Indices; 1]>> = FxHashMap::default();
        for _ in 0..state_count {
            let Some((mut state, mut choices)) = stack.pop() else {
                return Some(Err(ViolationKind::NotLinearizable));
            };
            if let Some(index) = choices.pop() {
                if !choices.is_empty() {
                    stack.push((state.clone(), choices));
                }
                self.apply_hidden_writes(&mut state, index);
                self.apply_operation(&mut state, index);
            }
            self.apply_neutral_operations(&mut state);
            if state.prefix.open.is_empty() {
                return Some(Ok(()));
            }
            let mut choices = self.list_choices(&state);
            if let Some(seed) = shuffle_seed {
                let hasher = BuildHasherDefault::<DefaultHasher>::new();
                choices.sort_by_cached_key(|index| hasher.hash_one((seed, index)));
            }
            if choices.is_empty() {
                continue;
            }
            // The same prefix with more optional operations left permits every continuation of this one.
            let optional_sets = visited.entry(state.prefix.clone()).or_default();
            if !optional_sets
                .iter()
                .any(|set| state.optional.iter().all(|index| set.contains(index)))
            {
                optional_sets.push(state.optional.clone());
                stack.push((state, choices));
            }
        }
        None
    }

    /// Opens each operation that starts no later than the earliest end of the open ones.
    fn open_operations(&self, state: &mut State) {
        let State { prefix, optional } = state;
        let mut deadline = prefix
            .open
            .iter()
            .map(|index| self.get_operation(*index).end)
            .min()
            .unwrap_or(u64::MAX);
        while let Some(operation) = self.operations.get(prefix.next_index as usize)
            && *operation.request.interval.start() <= deadline
        {
            if operation.is_optional() {
                optional.push(prefix.next_index);
            } else {
                prefix.open.push(prefix.next_index);
                deadline = deadline.min(operation.end);
            }
            prefix.next_index += 1;
        }
    }

    /// Linearizes the operations that leave the register unchanged, which excludes no solution.
    fn apply_neutral_operations(&self, state: &mut State) {
        loop {
            self.open_operations(state);
            let prefix = &state.prefix;
            let get_limit = |index: &u32| *self.get_operation(*index).request.attach_epochs.end();
            let epoch_limit = (prefix.open.iter().chain(&state.optional).map(get_limit))
                .fold(self.epoch_limits[prefix.next_index as usize], u64::min);
            let is_neutral = |index: &u32| {
                let operation = self.get_operation(*index);
                self.is_enabled(prefix, operation)
                    && *operation.request.attach_epochs.start()
                        <= epoch_limit.max(prefix.attach_epoch)
                    && operation.get_write().is_none_or(|(value, _)| {
                        operation.get_page_offsets().all(|offset| {
                            prefix.values[offset].is_none()
                                && !self.has_reader(prefix, offset, value)
                        })
                    })
            };
            let Some(index) = prefix.open.iter().copied().find(is_neutral) else { return };
            self.apply_operation(state, index);
        }
    }

    /// Returns the operations to try next, the most promising last. They are the open operation that
    /// ends first and those that may have to precede it; all others commute with these.
    fn list_choices(&self, state: &State) -> Indices {
        let mut others = state.prefix.open.clone();
        others.sort_by_key(|index| self.get_operation(*index).end);
        others.extend(state.optional.iter().rev().copied());
        let mut choices = Indices::from_slice(&[others.remove(0)]);
        let mut position = 0;
        while let Some(chosen) = choices.get(position).map(|index| self.get_operation(*index)) {
            others.retain(|index| {
                let may_precede = self.get_operation(*index).may_precede(chosen);
                choices.extend(may_precede.then_some(*index));
                !may_precede
            });
            position += 1;
        }
        choices.retain(|index| {
            self.is_enabled(&state.prefix, self.get_operation(*index))
                && !self.is_premature(&state.prefix, *index)
        });
        choices.sort_by_key(|index| self.get_operation(*index).is_optional());
        choices.reverse();
        choices
    }

    /// Returns whether another open operation would become impossible after the one at `index`: it
    /// would be fenced, or would have to take effect while a written value still awaits a read.
    fn is_premature(&self, prefix: &Prefix, index: u32) -> bool {
        let operation = self.get_operation(index);
        let written_value =
            operation.get_write().map(|(value, _)| value).filter(|value| *value != 0);
        let mut others = prefix
            .open
            .iter()
            .filter(|other| **other != index)
            .map(|other| self.get_operation(*other));
        others.any(|other| {
            let has_conflict = |offset, value| {
                let reader =
                    self.last_readers.get(&(offset, value)).map(|index| self.get_operation(*index));
                reader.is_some_and(|reader| other.end < *reader.request.interval.start())
                    && other.list_read_values().all(|page| page != (offset, value))
            };
            other.request.attach_epochs.end() < operation.request.attach_epochs.start()
                || written_value.is_some_and(|value| {
                    other.get_page_offsets().any(|offset| has_conflict(offset, value))
                })
        })
    }

    /// Linearizes the open writes that no read returns and that the write at `index` overwrites.
    fn apply_hidden_writes(&self, state: &mut State, index: u32) {
        let write = self.get_operation(index);
        let is_hidden = |other: &Operation| {
            other.request.attach_epochs.start() <= write.request.attach_epochs.start()
                && other.get_write().is_some_and(|(value, _)| {
                    other.get_page_offsets().all(|offset| {
                        write.get_page_offsets().contains(&offset)
                            && !self.last_readers.contains_key(&(offset, value))
                    })
                })
        };
        if write.get_write().is_some() {
            let attach_epoch = state.prefix.attach_epoch;
            state.prefix.open.retain(|other_index| {
                let other = self.get_operation(*other_index);
                !is_hidden(other) || *other.request.attach_epochs.end() < attach_epoch
            });
        }
    }

    fn is_enabled(&self, prefix: &Prefix, operation: &Operation) -> bool {
        if *operation.request.attach_epochs.end() < prefix.attach_epoch {
            return false;
        }
        match operation.get_write() {
            Some(_) => prefix.values[operation.get_page_offsets()]
                .iter()
                .all(|value| matches!(value, None | Some(0))),
            None => operation
                .list_read_values()
                .all(|(offset, value)| prefix.values[offset] == Some(value)),
        }
    }

    fn apply_operation(&self, state: &mut State, index: u32) {
        let State { prefix, optional } = state;
        let operation = self.get_operation(index);
        prefix.attach_epoch = prefix.attach_epoch.max(*operation.request.attach_epochs.start());
        prefix.open.retain(|other| *other != index);
        optional.retain(|other| {
            *other != index
                && *self.get_operation(*other).request.attach_epochs.end() >= prefix.attach_epoch
        });
        if let Some((value, _)) = operation.get_write() {
            prefix.values[operation.get_page_offsets()].fill(Some(value));
        }
        self.forget_unread_values(prefix, operation.get_page_offsets());
    }

    fn forget_unread_values(&self, prefix: &mut Prefix, page_offsets: Range<usize>) {
        for offset in page_offsets {
            prefix.values[offset] =
                prefix.values[offset].filter(|value| self.has_reader(prefix, offset, *value));
        }
    }

    /// Returns whether a read that is not in `prefix` returns `value` at `page_offset`.
    fn has_reader(&self, prefix: &Prefix, page_offset: usize, value: u64) -> bool {
        let page = (page_offset, value);
        let is_reader =
            |index: &u32| self.get_operation(*index).list_read_values().any(|read| read == page);
        self.last_readers
            .get(&page)
            .is_some_and(|index| *index >= prefix.next_index || prefix.open.iter().any(is_reader))
    }
}
