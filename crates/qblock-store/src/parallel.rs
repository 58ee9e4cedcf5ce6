//! Divides the computation of a start among threads.

use std::panic::resume_unwind;
use std::thread;

/// Returns the results of `map_item` in the order of `items`, so that they do not depend on
/// `thread_count`. That count includes the calling thread.
pub(crate) fn map_in_parallel<T: Send, U: Send>(
    mut items: Vec<T>,
    thread_count: usize,
    map_item: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let map_items = |items: Vec<T>| Vec::from_iter(items.into_iter().map(&map_item));
    let chunk_length = items.len().div_ceil(thread_count);
    thread::scope(|scope| {
        let mut threads = Vec::new();
        while items.len() > chunk_length {
            let chunk = items.split_off(items.len() - chunk_length);
            threads.push(scope.spawn(|| map_items(chunk)));
        }
        let mut results = map_items(items);
        for thread in threads.into_iter().rev() {
            results.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
        results
    })
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustc_hash::FxHashSet;

    use super::map_in_parallel;

    #[test]
    fn keeps_order_of_items_and_limits_threads() {
        for (item_count, thread_count, expected_count) in
            [(0, 4, 0), (9, 1, 1), (9, 4, 3), (2, 4, 2)]
        {
            let items = Vec::from_iter(0..item_count);

            let results =
                map_in_parallel(items.clone(), thread_count, |item| (item, thread::current().id()));

            let (results, thread_ids): (Vec<_>, FxHashSet<_>) = results.into_iter().unzip();
            assert_eq!((results, thread_ids.len()), (items, expected_count));
        }
    }
}
