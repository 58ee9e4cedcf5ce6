//! Faults of a node's disk, and what the checks must know about them.

use std::time::Duration;

use qblock_disk::{DiskSnapshot, MemoryDisk};
use qblock_protocol::{Member, PAGE_BYTES};
use qblock_store::{DATA_FILE_NAME, LogSequence, SUPERBLOCK_AREA_BYTES};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Cluster;

/// The injected data loss from which a node has not yet recovered.
#[derive(Clone, Copy, Default)]
pub(super) struct DiskDamage {
    /// The latest incarnation whose disk was wiped or rolled back.
    pub(super) lost_member: Option<Member>,
    /// Whether the disk was replaced since the node last completed a start.
    pub(super) is_replaced: bool,
    pub(super) was_replaced: bool,
    /// A flipped bit can stay unnoticed until any later restart.
    pub(super) has_bit_flips: bool,
    /// Whether reads of intact pages have failed for a time.
    pub(super) had_read_outage: bool,
    /// The node's incarnation and durable log position when it last stopped.
    pub(super) last_position: Option<(Member, LogSequence)>,
    /// The durable end of a log that an injected rollback left shorter than `last_position`. Set until
    /// the node stops with an incarnation, which updates `last_position`.
    pub(super) rolled_back_sequence: Option<LogSequence>,
}

impl Cluster {
    /// Returns the disk, for its latency, capacity and snapshots. Inject data loss and I/O errors
    /// through the cluster, so that the checks expect them.
    pub fn get_disk(&self, name: &str) -> MemoryDisk {
        self.get_host(name).disk.clone()
    }

    pub(crate) fn reset_disk_latency(&self, name: &str) {
        let max_milliseconds = self.rng.borrow_mut().random_range(1..=2);
        self.get_disk(name).set_latency(Duration::ZERO..=Duration::from_millis(max_milliseconds));
    }

    /// Lets another program take all but `free_bytes` of the filesystem of a running node.
    pub fn fill_filesystem(&self, name: &str, free_bytes: u64) {
        if self.get_node(name).is_some() {
            tracing::info!(free_bytes, "filling the filesystem of {name}");
            let disk = self.get_disk(name);
            disk.set_capacity(disk.get_allocated_bytes() + free_bytes);
        }
    }

    /// Makes the node's next sync fail, after which its process exits.
    pub fn fail_next_sync(&self, name: &str) {
        self.arm_fault(name, MemoryDisk::fail_next_sync);
    }

    /// Cuts the power of the node's disk after `operation_count` more writes and syncs.
    pub fn cut_power_after_operations(&self, name: &str, operation_count: u64) {
        self.arm_fault(name, |disk| disk.crash_after_operations(operation_count));
    }

    fn arm_fault(&self, name: &str, arm: impl FnOnce(&MemoryDisk)) {
        tracing::info!("arming a disk fault of {name}");
        let host = self.get_host(name);
        if host.is_running() {
            host.may_exit.set(true);
            arm(&host.disk);
        }
    }

    /// Kills the node and replaces its disk with an empty one.
    pub fn wipe_disk(&self, name: &str) {
        self.roll_back_disk(name, &DiskSnapshot::default());
    }

    /// Kills the node and restores `snapshot` on a filesystem with free space. The rest of its machine
    /// is unchanged.
    pub fn roll_back_disk(&self, name: &str, snapshot: &DiskSnapshot) {
        tracing::info!("replacing the disk of {name}");
        self.kill_process(name);
        let (host, lost_member) =
            (self.get_host(name), self.borrow_state().find_node(name).map(|node| node.to_member()));
        host.disk.roll_back(snapshot);
        host.disk.set_capacity(u64::MAX);
        host.damage.update(|damage| DiskDamage {
            lost_member: lost_member.max(damage.lost_member),
            is_replaced: true,
            was_replaced: true,
            ..damage
        });
    }

    /// Like [`Self::roll_back_disk`], for files of different times. The checks treat an outdated page
    /// like a bit flip.
    pub(crate) fn restore_inconsistent_files(&self, name: &str, backup: &DiskSnapshot) {
        self.roll_back_disk(name, backup);
        self.get_host(name).damage.update(|damage| DiskDamage { has_bit_flips: true, ..damage });
    }

    pub fn flip_bit(&self, name: &str, file_name: &str, offset_bytes: u64, bit_index: u8) {
        tracing::info!(file_name, offset_bytes, bit_index, "flipping a bit of {name}");
        let host = self.get_host(name);
        host.disk.flip_bit(file_name, offset_bytes, bit_index);
        host.damage.update(|damage| DiskDamage { has_bit_flips: true, ..damage });
    }

    /// Makes reads of a page fail until it is written. The checks treat it like a bit flip.
    pub fn make_page_unreadable(&self, name: &str, file_name: &str, offset_bytes: u64) {
        self.flip_bit(name, file_name, offset_bytes, 0);
        self.get_disk(name).make_page_unreadable(file_name, offset_bytes);
    }

    /// Makes all reads of the disk fail, or ends that. The checks treat it like a bit flip.
    pub fn set_reads_failing(&self, name: &str, is_failing: bool) {
        tracing::info!(is_failing, "changing the read errors of {name}");
        self.get_disk(name).set_reads_failing(is_failing);
        self.record_read_outage(name);
    }

    /// Makes reads of the pages at `offsets` fail until [`Self::end_read_errors`]. They stay intact.
    pub(crate) fn fail_page_reads(&self, name: &str, file_name: &str, offsets: &[u64]) {
        tracing::info!(file_name, ?offsets, "making pages of {name} unreadable");
        let disk = self.get_disk(name);
        offsets.iter().for_each(|&offset_bytes| disk.make_page_unreadable(file_name, offset_bytes));
        self.record_read_outage(name);
    }

    pub(crate) fn end_read_errors(&self, name: &str) {
        let disk = self.get_disk(name);
        disk.list_nonzero_pages().keys().for_each(|file_name| disk.make_pages_readable(file_name));
        self.set_reads_failing(name, false);
    }

    fn record_read_outage(&self, name: &str) {
        self.get_host(name).damage.update(|damage| DiskDamage {
            has_bit_flips: true,
            had_read_outage: true,
            ..damage
        });
    }

    pub(crate) fn had_read_outage(&self) -> bool {
        self.hosts.borrow().iter().any(|host| host.damage.get().had_read_outage)
    }

    /// Damages the payload in the highest slot that was ever written.
    pub fn flip_last_payload_bit(&self, name: &str) {
        let offsets = &self.get_disk(name).list_nonzero_pages()[DATA_FILE_NAME];
        self.flip_bit(name, DATA_FILE_NAME, *offsets.last().expect("the store is formatted"), 0);
    }

    /// Flips a bit in one of the node's last disk writes, zeroes a sector of it, or makes a page of it
    /// unreadable.
    pub fn damage_last_write(&self, name: &str) {
        let (rng, disk) = (&mut *self.rng.borrow_mut(), self.get_disk(name));
        let mut writes = disk.list_last_writes();
        writes.truncate(writes.len().saturating_sub(rng.random_range(0..8usize).saturating_sub(4)));
        let Some((file_name, range)) = writes.pop() else { return };
        let offset_bytes = rng.random_range(range);
        self.flip_bit(name, &file_name, offset_bytes, 0);
        match rng.random_range(0..4) {
            0 => disk.zero_sector(&file_name, offset_bytes),
            1 if offset_bytes >= SUPERBLOCK_AREA_BYTES => {
                disk.make_page_unreadable(&file_name, offset_bytes);
            }
            _ => {}
        }
    }

    /// Flips a bit in a page that is in use, more often near its start, where headers are. One such
    /// page in eight also becomes unreadable.
    pub fn flip_random_bit(&self, name: &str) {
        let rng = &mut *self.rng.borrow_mut();
        let files = self.get_disk(name).list_nonzero_pages();
        if let Some((file_name, page_offsets)) = files.iter().choose(rng)
            && let Some(page_offset) = page_offsets.choose(rng)
        {
            let range_bytes = PAGE_BYTES as u64 >> rng.random_range(0..=6);
            let offset_bytes = page_offset + rng.random_range(0..range_bytes);
            match rng.random_range(0..8) {
                // A node without a readable, valid superblock needs an operator.
                0 if file_name != DATA_FILE_NAME || offset_bytes >= SUPERBLOCK_AREA_BYTES => {
                    self.make_page_unreadable(name, file_name, offset_bytes);
                }
                bit_index => self.flip_bit(name, file_name, offset_bytes, bit_index),
            }
        }
    }

    pub(crate) fn has_bit_flips(&self, name: &str) -> bool {
        self.get_host(name).damage.get().has_bit_flips
    }

    pub(crate) fn is_damaged(&self, name: &str) -> bool {
        self.has_bit_flips(name) || self.get_host(name).damage.get().lost_member.is_some()
    }

    pub(crate) fn is_member_damaged(&self, name: &str, member: Member) -> bool {
        self.has_bit_flips(name) || self.is_member_rolled_back(name, member)
    }

    pub(crate) fn is_member_rolled_back(&self, name: &str, member: Member) -> bool {
        self.get_host(name).damage.get().lost_member >= Some(member)
    }

    pub(crate) fn count_damaged_nodes(&self) -> usize {
        self.hosts.borrow().iter().filter(|host| self.is_damaged(&host.name)).count()
    }

    /// Records that every wiped or rolled-back node has its copies again.
    pub(crate) fn clear_data_loss(&self) {
        for host in self.hosts.borrow().iter() {
            host.damage.update(|damage| DiskDamage { lost_member: None, ..damage });
        }
    }
}
