//! Divides background work for many groups into batches of bounded cost.
//!
//! A group can hold one entry or a million. Calls in series would take a round trip for each of
//! 65,536 small groups, and a fixed number of concurrent calls for large ones would delay requests.

use std::iter;

use qblock_protocol::GroupId;
use qblock_store::Store;

use crate::entries::LISTING_PAGE_SIZE;

/// The cost of one call, in entries.
const CALL_COST: usize = 16;

/// Splits `items` into slices whose costs total at most `max_cost`, or that have one item.
pub(crate) fn split_by_cost<T>(
    mut items: &[T],
    max_cost: usize,
    get_cost: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    iter::from_fn(move || {
        let mut total_cost = get_cost(items.first()?);
        let further_items = items[1..].iter().take_while(|item| {
            total_cost += get_cost(item);
            total_cost <= max_cost
        });
        items.split_off(..1 + further_items.count())
    })
}

/// Splits `items`, each of which needs calls about the entries of one group, into slices whose calls
/// can run concurrently. Together, those cover about one page of a listing.
pub(crate) fn split_by_group_size<'a, T>(
    store: &Store,
    items: &'a [T],
    get_group_id: impl Fn(&T) -> GroupId,
) -> impl Iterator<Item = &'a [T]> {
    split_by_cost(items, LISTING_PAGE_SIZE, move |item| {
        CALL_COST.max(store.get_group_counts(get_group_id(item)).entry_count as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::split_by_cost;

    #[test]
    fn fills_each_batch_up_to_max_cost_and_isolates_larger_item() {
        let batches = Vec::from_iter(split_by_cost(&[1, 2, 2, 9, 3, 3], 5, |&cost| cost));

        assert_eq!(batches, [&[1, 2, 2][..], &[9], &[3], &[3]]);
    }
}
