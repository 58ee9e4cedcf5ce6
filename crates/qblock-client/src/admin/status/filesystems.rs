//! Nodes that share a filesystem, each of which counts all of its free space.

use std::collections::BTreeMap;

use qblock_protocol::NodeId;
use qblock_protocol::message::control::NodeReport;

/// Lowers the nodes' capacity, write limit and available space to a share of their filesystem's free space, in
/// proportion to the length by which their files can still grow.
pub(super) fn divide_shared_filesystems(reports: &mut BTreeMap<NodeId, NodeReport>) {
    // The sum of the nodes' growth, and the least free space that any of them has seen.
    let mut totals = BTreeMap::<u64, (u128, u64)>::new();
    for filesystem in reports.values().filter_map(|report| report.filesystem) {
        let (growth_bytes, free_bytes) = totals.entry(filesystem.id).or_insert((0, u64::MAX));
        *growth_bytes += u128::from(filesystem.growth_bytes);
        *free_bytes = filesystem.free_bytes.min(*free_bytes);
    }
    for NodeReport { filesystem, space, .. } in reports.values_mut() {
        let Some(filesystem) = filesystem else { continue };
        let (total_bytes, free_bytes) = totals[&filesystem.id];
        let excess_bytes = total_bytes.saturating_sub(free_bytes.into());
        let lacking_bytes = (excess_bytes * u128::from(filesystem.growth_bytes))
            .checked_div(total_bytes)
            .map_or(0, |lacking_bytes| lacking_bytes as u64);
        let used_bytes = space.get_used_bytes().clamp(1, space.capacity_bytes.max(1));
        if lacking_bytes > 0 {
            let write_limit = space.write_limit_bytes as f64 / space.capacity_bytes.max(1) as f64;
            space.capacity_bytes =
                space.capacity_bytes.saturating_sub(lacking_bytes).max(used_bytes);
            space.write_limit_bytes = (space.capacity_bytes as f64 * write_limit).round() as u64;
            // The table's rows can limit the available space to far less than the free slots.
            let admitted_bytes = space.required_bytes.saturating_add(space.reserved_bytes);
            space.available_bytes =
                space.available_bytes.min(space.write_limit_bytes.saturating_sub(admitted_bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::message::control::{FilesystemReport, SpaceReport};

    use super::{NodeId, NodeReport, divide_shared_filesystems};

    /// Each node has a capacity of 250 and a write limit of 240, of which 10 are required.
    fn list_available_bytes(filesystems: &[(u64, u64)], available_bytes: u64) -> Vec<u64> {
        let reports = filesystems.iter().map(|&(id, free_bytes)| NodeReport {
            filesystem: Some(FilesystemReport { id, free_bytes, growth_bytes: 240 }),
            space: SpaceReport {
                capacity_bytes: 250,
                write_limit_bytes: 240,
                required_bytes: 10,
                available_bytes,
                ..Default::default()
            },
            ..NodeReport::default()
        });
        let mut reports = (0..).map(NodeId::new).zip(reports).collect();
        divide_shared_filesystems(&mut reports);
        reports.values().map(|report| report.space.available_bytes).collect()
    }

    #[test]
    fn counts_free_space_of_each_filesystem_once() {
        let filesystems = [(1, 240), (1, 240), (1, 240), (2, 240), (3, 480), (3, 500)];

        assert_eq!(list_available_bytes(&filesystems, 230), [76, 76, 76, 230, 230, 230]);
    }

    #[test]
    fn keeps_available_space_that_fits_in_share_of_filesystem() {
        assert_eq!(list_available_bytes(&[(1, 240); 3], 50), [50; 3]);
    }

    #[test]
    fn leaves_space_to_each_of_many_nodes_on_one_filesystem() {
        assert_eq!(list_available_bytes(&[(1, 240); 40], 230), [5; 40]);
    }
}
