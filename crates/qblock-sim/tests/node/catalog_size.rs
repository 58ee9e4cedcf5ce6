//! Nodes allocate space for the catalog before the controllers refuse its growth.

use qblock_sim::{Cluster, ClusterOptions};

#[test]
fn accepts_volumes_until_catalog_reaches_sixteenth_of_quota() {
    /// Above the estimate for a volume with a short name.
    const VOLUME_BYTES: u64 = 256;
    let options = ClusterOptions { node_slot_counts: vec![100; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        let mut volume_count = 0;

        let error = loop {
            match cluster.create_volume(&format!("disk-{volume_count}"), false).await {
                Ok(()) => volume_count += 1,
                Err(error) => break error,
            }
        };

        assert!(error.to_string().contains("catalog have reached"), "error={error}");
        // Nodes report 15/16 of their space, and allocate none for less than a page.
        let expected_count = cluster.compute_quota_bytes(100) / 16 * 7 / 8 / VOLUME_BYTES;
        assert!(volume_count >= expected_count, "{volume_count} < {expected_count}: {error}");
    });
}
