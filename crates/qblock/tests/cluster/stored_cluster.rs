//! Every version must open the data directories that earlier releases wrote.
//!
//! `scripts/generate-*fixture` write the archives. Add one for each new format, and never replace
//! one that a release wrote.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use qblock::launcher::{ClusterLayout, LocalCluster};
use qblock_nbd::ErrorCode;
use qblock_protocol::{ClusterId, Role};
use qblock_rpc::CertificateAuthority;

use crate::support::{MIB, TIMEOUT, TestCluster, generate_data};

/// Starts a cluster with new addresses and keys on the data directories in `archive_name`.
fn start_stored_cluster(archive_name: &str) -> TestCluster {
    let cluster = TestCluster::prepare();
    let layout = ClusterLayout {
        node_count: 3,
        quota_bytes: 16 * MIB as u64,
        group_count: Some(8),
        nbd_port: 0,
        ..ClusterLayout::default()
    };
    LocalCluster::create(cluster.path(), &layout).unwrap();
    let archive_path = format!("{}/tests/fixtures/{archive_name}", env!("CARGO_MANIFEST_DIR"));
    cluster
        .run_script(&format!("tar --extract --touch --file {}", shell_words::quote(&archive_path)));
    replace_credentials(&cluster, read_cluster_id(&cluster.get_data_path("node-0")));
    cluster.run("cluster up --detach");
    cluster
}

fn read_cluster_id(data_path: &Path) -> ClusterId {
    let owner: toml::Table =
        toml::from_slice(&fs::read(data_path.join("owner.toml")).unwrap()).unwrap();
    ClusterId::new(owner["cluster_id"].as_str().unwrap().parse().unwrap())
}

fn replace_credentials(cluster: &TestCluster, cluster_id: ClusterId) {
    let authority = CertificateAuthority::generate(cluster_id).unwrap();
    authority.save(cluster.path()).unwrap();
    let expiry_time = SystemTime::now() + 100 * TIMEOUT;
    let save_credentials = |role, name: &str, path: &Path| {
        authority.issue_credentials(role, name, expiry_time).unwrap().save(path).unwrap();
    };
    save_credentials(Role::Admin, "admin", cluster.path());
    for process in cluster.list_processes() {
        save_credentials(process.role(), process.name(), process.directory());
    }
}

fn assert_expected_content(cluster: &TestCluster, export_name: &str) {
    let expected = fs::read(cluster.resolve_path("expected").join(export_name)).unwrap();
    let volume = cluster.open_volume(0, export_name);
    assert_eq!(volume.size_bytes(), expected.len() as u64, "export_name={export_name}");
    volume.assert_content(0, &expected);
}

#[test]
fn reads_every_byte_and_writes_after_opening_cluster_of_format_version_1() {
    let cluster = start_stored_cluster("cluster-v1.tar.gz");

    let report = cluster.run_fsck();
    let fields = ["block_count", "under_replicated_count", "corrupt_count", "missed_discard_count"];
    assert_eq!(fields.map(|field| report[field].as_u64().unwrap()), [18, 0, 0, 0], "{report}");
    for export_name in ["base", "base@first", "base@second", "clone"] {
        assert_expected_content(&cluster, export_name);
    }
    assert_eq!(cluster.wait_for_health("ok")["volume_count"], 2);
    assert!(cluster.run("config get scrub_interval").contains("3d"));
    assert!(cluster.run("credentials list").contains("retired-gateway"));

    let data = generate_data(1, MIB);
    cluster.open_volume(0, "base").write_all(1000, &data);
    cluster.run("cluster down");
    cluster.run("cluster up --detach");

    cluster.open_volume(0, "base").assert_content(1000, &data);
    for export_name in ["base@first", "base@second", "clone"] {
        assert_expected_content(&cluster, export_name);
    }
}

#[test]
fn reads_every_byte_and_keeps_pool_limits_and_lock_after_opening_cluster_of_format_version_2() {
    check_cluster_with_pool_and_lock("cluster-v2.tar.gz");
}

#[test]
fn reads_every_byte_and_keeps_pool_limits_and_lock_after_opening_cluster_of_release_0_2() {
    check_cluster_with_pool_and_lock("cluster-0.2.0.tar.gz");
}

fn check_cluster_with_pool_and_lock(archive_name: &str) {
    let cluster = start_stored_cluster(archive_name);

    for export_name in ["base", "base@first", "base@second", "clone", "flat"] {
        assert_expected_content(&cluster, export_name);
    }
    assert_eq!(cluster.wait_for_health("ok")["pools"][0]["name"], "office");
    assert!(cluster.run("volume info clone").contains("5000"));
    let data = generate_data(1, MIB);
    let error = cluster.open_volume(0, "flat").write(0, &data).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotPermitted));

    cluster.open_volume(0, "base").write_all(1000, &data);
    cluster.open_volume(0, "base").assert_content(1000, &data);
}

#[test]
fn reads_every_byte_and_overwrites_after_opening_killed_full_cluster_of_format_version_1() {
    check_killed_full_cluster("full-cluster-v1.tar.gz");
}

#[test]
fn reads_every_byte_and_overwrites_after_opening_killed_full_cluster_of_release_0_2() {
    check_killed_full_cluster("full-cluster-0.2.0.tar.gz");
}

fn check_killed_full_cluster(archive_name: &str) {
    let cluster = start_stored_cluster(archive_name);

    assert_expected_content(&cluster, "full");

    let data = generate_data(1, MIB);
    cluster.open_volume(0, "full").write_all(1000, &data);
    cluster.run("cluster down");
    cluster.run("cluster up --detach");
    cluster.open_volume(0, "full").assert_content(1000, &data);
}
