//! Keeps a thread off the CPU that takes its disk's interrupts.
//!
//! A disk with one queue completes every write, and starts every flush, on one CPU. The scheduler
//! moves a thread towards the CPU that wakes it, where that work then preempts it continually.
//! See `journal/write-trace.md`.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{major, minor};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// At most one in this many of a thread's CPUs is excluded. A disk with more interrupt CPUs than
/// that has little work for each.
const CPUS_PER_EXCLUDED_CPU: usize = 4;

/// Removes the interrupt CPUs of the disk that stores `path` from the affinity of the calling thread,
/// and of the threads that it starts later. Returns the removed CPUs.
pub fn avoid_interrupt_cpus(path: &Path) -> io::Result<BTreeSet<usize>> {
    let device_id = path.metadata()?.dev();
    let device_path = format!("/sys/dev/block/{}:{}", major(device_id), minor(device_id));
    exclude_cpus(&list_interrupt_cpus(device_path.as_ref(), "/proc/irq".as_ref()))
}

/// Returns the CPUs to which an MSI interrupt of the block device, or of one below it, is bound.
fn list_interrupt_cpus(device_path: &Path, irq_path: &Path) -> BTreeSet<usize> {
    let mut cpus = BTreeSet::new();
    for path in device_path.canonicalize().iter().flat_map(|path| path.ancestors()) {
        let lower_devices = list_entries(&path.join("slaves"));
        cpus.extend(lower_devices.iter().flat_map(|path| list_interrupt_cpus(path, irq_path)));
        let interrupts = list_entries(&path.join("msi_irqs"));
        cpus.extend(interrupts.iter().filter_map(|path| {
            let list_path = irq_path.join(path.file_name()?).join("effective_affinity_list");
            fs::read_to_string(list_path).ok()?.trim().parse::<usize>().ok()
        }));
        // The remaining ancestors are bridges, whose interrupts are not the disk's.
        if !interrupts.is_empty() {
            break;
        }
    }
    cpus
}

/// Returns no entry if the directory is missing or unreadable.
fn list_entries(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

fn exclude_cpus(cpus: &BTreeSet<usize>) -> io::Result<BTreeSet<usize>> {
    let allowed_cpus = get_affinity()?;
    let excluded_cpus = select_excluded_cpus(&allowed_cpus, cpus);
    if !excluded_cpus.is_empty() {
        let mut set = CpuSet::new();
        allowed_cpus.difference(&excluded_cpus).for_each(|&cpu| set.set(cpu));
        sched_setaffinity(None, &set)?;
    }
    Ok(excluded_cpus)
}

fn select_excluded_cpus(
    allowed_cpus: &BTreeSet<usize>,
    interrupt_cpus: &BTreeSet<usize>,
) -> BTreeSet<usize> {
    let cpus = allowed_cpus & interrupt_cpus;
    if cpus.len() * CPUS_PER_EXCLUDED_CPU <= allowed_cpus.len() { cpus } else { BTreeSet::new() }
}

fn get_affinity() -> io::Result<BTreeSet<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::thread;

    use super::{
        BTreeSet, CPUS_PER_EXCLUDED_CPU, exclude_cpus, fs, get_affinity, list_interrupt_cpus,
        select_excluded_cpus,
    };

    #[test]
    fn finds_cpus_of_controller_below_partition_and_logical_volume() {
        let root = tempfile::tempdir().unwrap();
        let create_directory = |name: &str| {
            let path = root.path().join(name);
            fs::create_dir_all(&path).map(|()| path).unwrap()
        };
        for (device, interrupt, cpus) in [
            ("bridge", 20, "0\n"),
            ("bridge/controller", 35, "9\n"),
            ("bridge/controller", 36, "31\n"),
            ("bridge/controller", 37, "0-3\n"),
        ] {
            fs::write(
                create_directory(&format!("{device}/msi_irqs")).join(interrupt.to_string()),
                "",
            )
            .unwrap();
            let directory = create_directory(&format!("irq/{interrupt}"));
            fs::write(directory.join("effective_affinity_list"), cpus).unwrap();
        }
        let partition = create_directory("bridge/controller/virtio1/block/vda/vda1");
        symlink(&partition, create_directory("virtual/dm-0/slaves").join("vda1")).unwrap();

        let cpus = [partition, root.path().join("virtual/dm-0"), root.path().join("missing")]
            .map(|path| Vec::from_iter(list_interrupt_cpus(&path, &root.path().join("irq"))));

        assert_eq!(cpus, [vec![9, 31], vec![9, 31], vec![]]);
    }

    #[test]
    fn excludes_at_most_a_quarter_of_the_allowed_cpus() {
        let cpus = [(0..8, 6..12), (0..8, 5..8), (3..4, 3..4), (0..32, 0..32)].map(
            |(allowed, interrupts)| {
                Vec::from_iter(select_excluded_cpus(&allowed.collect(), &interrupts.collect()))
            },
        );

        assert_eq!(cpus, [vec![6, 7], vec![], vec![], vec![]]);
    }

    #[test]
    fn removes_cpu_from_affinity_of_calling_thread_only() {
        let allowed_cpus = get_affinity().unwrap();
        let cpus = BTreeSet::from_iter(allowed_cpus.last().copied());
        let has_enough_cpus = allowed_cpus.len() >= CPUS_PER_EXCLUDED_CPU;
        let expected = if has_enough_cpus { &allowed_cpus - &cpus } else { allowed_cpus.clone() };

        let thread = thread::spawn(move || exclude_cpus(&cpus).and_then(|_| get_affinity()));

        assert_eq!(thread.join().unwrap().unwrap(), expected);
        assert_eq!(get_affinity().unwrap(), allowed_cpus);
    }
}
