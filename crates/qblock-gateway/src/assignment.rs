//! Assignment of volume names to worker threads. `NAME`, `NAME/ID` and `NAME@SNAPSHOT` share one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use xxhash_rust::xxh3::xxh3_64;

/// Keeps each open volume on one worker, and gives a new one to the worker with the fewest.
#[derive(Clone)]
pub struct AssignmentTable(Arc<Mutex<Assignments>>);

struct Assignments {
    volumes: BTreeMap<String, VolumeEntry>,
    /// Number of entries in `volumes`, by worker index.
    volume_counts: Vec<usize>,
}

struct VolumeEntry {
    worker_index: usize,
    reference_count: usize,
}

/// Pins a volume to its worker until it is dropped.
pub struct Assignment {
    table: AssignmentTable,
    pub volume_name: String,
    pub worker_index: usize,
}

impl AssignmentTable {
    pub fn new(worker_count: usize) -> Self {
        let volume_counts = vec![0; worker_count];
        Self(Arc::new(Mutex::new(Assignments { volumes: BTreeMap::new(), volume_counts })))
    }

    pub fn assign_volume(&self, volume_name: &str) -> Assignment {
        self.assign_volume_to(volume_name, None)
    }

    /// An unassigned volume gets the worker with `selected_index`, if there is one.
    pub fn assign_volume_to(&self, volume_name: &str, selected_index: Option<usize>) -> Assignment {
        let Assignments { volumes, volume_counts } = &mut *self.lock();
        let entry = volumes.entry(volume_name.to_owned()).or_insert_with(|| {
            // Breaking ties by name usually returns a reopened volume to the worker that has its
            // cached blocks.
            let first_index = xxh3_64(volume_name.as_bytes()) as usize % volume_counts.len();
            let indexes = (first_index..volume_counts.len()).chain(0..first_index);
            let worker_index = selected_index
                .or_else(|| indexes.min_by_key(|&index| volume_counts[index]))
                .expect("worker_count is positive");
            volume_counts[worker_index] += 1;
            VolumeEntry { worker_index, reference_count: 0 }
        });
        entry.reference_count += 1;
        let worker_index = entry.worker_index;
        Assignment { table: self.clone(), volume_name: volume_name.to_owned(), worker_index }
    }

    fn lock(&self) -> MutexGuard<'_, Assignments> {
        self.0.lock().expect("no thread panics while it holds the assignment lock")
    }
}

impl Drop for Assignment {
    fn drop(&mut self) {
        let Assignments { volumes, volume_counts } = &mut *self.table.lock();
        let entry = volumes.get_mut(&self.volume_name).expect("an assigned volume has an entry");
        entry.reference_count -= 1;
        if entry.reference_count == 0 {
            volumes.remove(&self.volume_name);
            volume_counts[self.worker_index] -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Assignment, AssignmentTable};

    fn assign_volumes(table: &AssignmentTable, count: usize) -> Vec<Assignment> {
        (0..count).map(|index| table.assign_volume(&format!("volume-{index}"))).collect()
    }

    #[test]
    fn spreads_volumes_evenly_over_workers() {
        let assignments = assign_volumes(&AssignmentTable::new(4), 12);

        for index in 0..4 {
            let count = assignments.iter().filter(|entry| entry.worker_index == index).count();
            assert_eq!(count, 3, "worker_index={index}");
        }
    }

    #[test]
    fn keeps_volume_on_its_worker_until_last_assignment_is_dropped() {
        let table = AssignmentTable::new(4);
        let mut assignments = assign_volumes(&table, 4);
        let second_assignment = table.assign_volume("volume-3");
        let expected_index = assignments.pop().unwrap().worker_index;
        assignments.clear();

        assert_eq!(table.assign_volume("volume-3").worker_index, expected_index);

        drop(second_assignment);
        assert_eq!(table.lock().volume_counts, [0; 4]);
    }
}
