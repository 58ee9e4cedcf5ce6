//! Assignment of exports to worker threads.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use xxhash_rust::xxh3::xxh3_64;

/// Keeps each open export on one worker, and gives a new one to the worker with the fewest.
#[derive(Clone)]
pub struct AssignmentTable(Arc<Mutex<Assignments>>);

struct Assignments {
    exports: HashMap<String, ExportEntry>,
    /// Number of entries in `exports`, by worker index.
    export_counts: Vec<usize>,
}

struct ExportEntry {
    worker_index: usize,
    reference_count: usize,
}

/// Pins an export to its worker until it is dropped.
pub struct Assignment {
    table: AssignmentTable,
    pub export_name: String,
    pub worker_index: usize,
}

impl AssignmentTable {
    pub fn new(worker_count: usize) -> Self {
        let export_counts = vec![0; worker_count];
        Self(Arc::new(Mutex::new(Assignments { exports: HashMap::new(), export_counts })))
    }

    pub fn assign_export(&self, export_name: &str) -> Assignment {
        let Assignments { exports, export_counts } = &mut *self.lock();
        let entry = exports.entry(export_name.to_owned()).or_insert_with(|| {
            // Breaking ties by name usually returns a reopened export to the worker that has its
            // cached blocks.
            let first_index = xxh3_64(export_name.as_bytes()) as usize % export_counts.len();
            let worker_index = ((first_index..export_counts.len()).chain(0..first_index))
                .min_by_key(|&index| export_counts[index])
                .expect("worker_count is positive");
            export_counts[worker_index] += 1;
            ExportEntry { worker_index, reference_count: 0 }
        });
        entry.reference_count += 1;
        let worker_index = entry.worker_index;
        Assignment { table: self.clone(), export_name: export_name.to_owned(), worker_index }
    }

    fn lock(&self) -> MutexGuard<'_, Assignments> {
        self.0.lock().expect("no thread panics while it holds the assignment lock")
    }
}

impl Drop for Assignment {
    fn drop(&mut self) {
        let Assignments { exports, export_counts } = &mut *self.table.lock();
        let entry = exports.get_mut(&self.export_name).expect("an assigned export has an entry");
        entry.reference_count -= 1;
        if entry.reference_count == 0 {
            exports.remove(&self.export_name);
            export_counts[self.worker_index] -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Assignment, AssignmentTable};

    fn assign_exports(table: &AssignmentTable, count: usize) -> Vec<Assignment> {
        (0..count).map(|index| table.assign_export(&format!("volume-{index}"))).collect()
    }

    #[test]
    fn spreads_exports_evenly_over_workers() {
        let assignments = assign_exports(&AssignmentTable::new(4), 12);

        for index in 0..4 {
            let count = assignments.iter().filter(|entry| entry.worker_index == index).count();
            assert_eq!(count, 3, "worker_index={index}");
        }
    }

    #[test]
    fn keeps_export_on_its_worker_until_last_assignment_is_dropped() {
        let table = AssignmentTable::new(4);
        let mut assignments = assign_exports(&table, 4);
        let second_assignment = table.assign_export("volume-3");
        let expected_index = assignments.pop().unwrap().worker_index;
        assignments.clear();

        assert_eq!(table.assign_export("volume-3").worker_index, expected_index);

        drop(second_assignment);
        assert_eq!(table.lock().export_counts, [0; 4]);
    }
}
