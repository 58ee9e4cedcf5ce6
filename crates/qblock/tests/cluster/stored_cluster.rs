//! Every version must open the data directories that earlier releases wrote.
//!
//! `scripts/generate-fixtures` writes the archives. Add them for each new format, and never replace
//! one that a release wrote.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use qblock::launcher::{ClusterLayout, LocalCluster};
use qblock_nbd::ErrorCode;
use qblock_protocol::{ClusterId, Role};
use qblock_rpc::CertificateAuthority;
use serde_json::Value;

use crate::support::{MIB, TIMEOUT, TestCluster, TestVolume, generate_data, wait_until};

const CONTROLLER_NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const NODE_NAMES: [&str; 3] = ["node-0", "node-1", "node-2"];

fn start_stored_cluster(archive_name: &str) -> TestCluster {
    let cluster = extract_stored_cluster(archive_name, 1);
    cluster.run("cluster up --detach");
    cluster
}

fn extract_stored_cluster(archive_name: &str, gateway_count: u32) -> TestCluster {
    extract_stored_cluster_with_node_count(archive_name, gateway_count, 3)
}

/// Creates a stopped cluster with new addresses and keys on the data directories in `archive_name`.
fn extract_stored_cluster_with_node_count(
    archive_name: &str,
    gateway_count: u32,
    node_count: u32,
) -> TestCluster {
    let cluster = TestCluster::prepare();
    let layout = ClusterLayout {
        node_count,
        gateway_count,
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

#[test]
fn reads_every_byte_and_keeps_pool_limits_and_lock_after_opening_cluster_of_format_version_3() {
    check_cluster_with_pool_and_lock("cluster-v3.tar.gz");
}

#[test]
fn reads_every_byte_and_keeps_pool_limits_and_lock_after_opening_cluster_of_format_version_4() {
    check_cluster_with_pool_and_lock("cluster-v4.tar.gz");
}

#[test]
fn reads_every_byte_and_keeps_pool_limits_and_lock_after_opening_cluster_of_release_0_3() {
    check_cluster_with_pool_and_lock("cluster-0.3.0.tar.gz");
}

fn check_cluster_with_pool_and_lock(archive_name: &str) {
    let cluster = start_stored_cluster(archive_name);

    for export_name in ["base", "base@first", "base@second", "clone", "flat"] {
        assert_expected_content(&cluster, export_name);
    }
    assert_eq!(cluster.wait_for_health("ok")["pools"][0]["name"], "office");
    assert!(cluster.run("volume info clone").contains("5000"));
    assert_eq!(cluster.run_json("upgrade status")["cluster_version"], 4);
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

#[test]
fn reads_every_byte_and_overwrites_after_opening_killed_full_cluster_of_format_version_3() {
    check_killed_full_cluster("full-cluster-v3.tar.gz");
}

#[test]
fn reads_every_byte_and_overwrites_after_opening_killed_full_cluster_of_format_version_4() {
    check_killed_full_cluster("full-cluster-v4.tar.gz");
}

#[test]
fn reads_every_byte_and_overwrites_after_opening_killed_full_cluster_of_release_0_3() {
    check_killed_full_cluster("full-cluster-0.3.0.tar.gz");
}

#[test]
fn reads_every_byte_and_overwrites_after_killing_conversion_of_full_clusters() {
    for release in ["v1", "0.2.0", "v3"] {
        let cluster = extract_stored_cluster(&format!("full-cluster-{release}.tar.gz"), 1);

        kill_repeated_starts(&cluster);

        cluster.run("cluster up --detach");
        check_full_cluster(&cluster);
    }
}

/// Each start continues on the files of the previous one and runs longer, the last past an election.
fn kill_repeated_starts(cluster: &TestCluster) {
    let mut duration = Duration::from_millis(10);
    while duration < Duration::from_secs(3) {
        let processes = CONTROLLER_NAMES.iter().chain(&NODE_NAMES).map(|name| {
            let (role, _) = name.split_once('-').unwrap();
            // That directory is not on tmpfs, so each kill counts as a reboot.
            let options = format!("--config cluster/{name}/config.toml --runtime-directory .");
            cluster.start_service(&format!("{role} run --cluster cluster/{name} {options}"))
        });
        let mut processes = Vec::from_iter(processes);
        sleep(duration);
        assert!(processes.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
        duration = duration.mul_f64(rand::random_range(1.1..1.6));
    }
}

fn check_killed_full_cluster(archive_name: &str) {
    check_full_cluster(&start_stored_cluster(archive_name));
}

fn check_full_cluster(cluster: &TestCluster) {
    assert_expected_content(cluster, "full");

    let data = generate_data(1, MIB);
    cluster.open_volume(0, "full").write_all(1000, &data);
    cluster.run("cluster down");
    cluster.run("cluster up --detach");
    cluster.open_volume(0, "full").assert_content(1000, &data);
}

#[test]
fn opens_catalog_with_controller_that_first_needs_stored_snapshot() {
    for release in ["v1", "0.2.0", "v3", "v4", "0.3.0"] {
        let cluster = extract_stored_cluster(&format!("lagging-{release}.tar.gz"), 1);

        // The lagging controller must take part in every commit.
        CONTROLLER_NAMES[..2]
            .iter()
            .chain(&NODE_NAMES)
            .for_each(|name| cluster.start_process(name));
        cluster.run_until_success("volume create first --size 1MiB");
        // Only it has that commit now, so it must lead.
        cluster.kill_process("controller-1");
        cluster.start_process("controller-2");
        cluster.run_until_success("volume clone late@last clone");

        cluster.run("cluster up --detach");
        assert_eq!(cluster.wait_for_health("ok")["volume_count"], 4, "release={release}");
        assert_expected_content(&cluster, "early");
        assert_expected_content(&cluster, "late");
    }
}

#[test]
fn lists_volume_that_forced_rebuild_of_format_version_3_has_omitted() {
    let cluster = start_stored_cluster("omitted-v3.tar.gz");

    cluster.run_until_success("volume info late");

    wait_until(|| cluster.run_fsck(), |report| report["block_count"] == 4);
    assert_expected_content(&cluster, "early");
    assert_expected_content(&cluster, "late");
    cluster.open_volume(0, "late").write_all(0, &generate_data(1, MIB));
}

/// Returns each volume's claims and transfer.
fn fetch_access(cluster: &TestCluster) -> Value {
    let names = ["displaced", "locked", "migrating", "reverted", "stopped"];
    Value::from_iter(names.map(|name| {
        let volume = cluster.run_json(&format!("volume info {name}"));
        let claims = volume["claims"].as_array().unwrap().iter();
        let claims =
            Value::from_iter(claims.map(|claim| format!("{}={}", claim["client"], claim["state"])));
        (name, Value::from([claims, volume["transfer"].clone()]))
    }))
}

#[track_caller]
fn assert_write_refused(cluster: &TestCluster, gateway_index: usize, name: &str) {
    let result = cluster.open_volume(gateway_index, name).write(0, &generate_data(1, 4096));
    let code = result.err().and_then(|error| error.get_code());
    assert_eq!(code, Some(ErrorCode::NotPermitted), "gateway_index={gateway_index} name={name}");
}

/// Checks what all results of `scripts/generate-catalog-fixture` have in common.
fn check_stale_guests(cluster: &TestCluster) {
    for (gateway_index, name) in [(2, "displaced"), (0, "locked"), (1, "reverted")] {
        assert_write_refused(cluster, gateway_index, name);
    }
    for name in [
        "clone",
        "closed",
        "displaced",
        "locked",
        "migrating",
        "reused",
        "reverted",
        "stopped",
        "written",
    ] {
        assert_expected_content(cluster, name);
    }
    cluster.assert_fails("volume delete stopped --yes", "gateway-2");
    for (gateway_index, name) in [(0, "written"), (2, "stopped"), (0, "displaced")] {
        cluster.open_volume(gateway_index, name).write_all(0, &generate_data(1, MIB));
    }
}

#[test]
fn keeps_guests_of_format_version_3_through_killed_conversion_and_later_rebuild() {
    let cluster = extract_stored_cluster("catalog-v3.tar.gz", 4);
    kill_repeated_starts(&cluster);
    CONTROLLER_NAMES.iter().chain(&NODE_NAMES).for_each(|name| cluster.start_process(name));
    cluster.run_until_success("volume create probe --size 1MiB");
    let access = fetch_access(&cluster);
    // Only the controllers knew this guest.
    assert!(access["migrating"][0][1].as_str().unwrap().contains("reader"), "{access}");

    for name in CONTROLLER_NAMES {
        cluster.kill_process(name);
        cluster.run_until_success(&format!("volume create without-{name} --size 1MiB"));
        assert_eq!(fetch_access(&cluster), access, "name={name}");
        cluster.start_process(name);
    }
    for name in CONTROLLER_NAMES {
        cluster.kill_process(name);
        fs::remove_dir_all(cluster.get_data_path(name)).unwrap();
    }
    CONTROLLER_NAMES.iter().for_each(|name| cluster.start_process(name));
    cluster.run_until_success("controller rebuild --yes");

    assert_eq!(fetch_access(&cluster), access);
    assert_eq!(cluster.run_json("upgrade status")["cluster_version"], 4);
    cluster.run("cluster up --detach");
    check_stale_guests(&cluster);
}

#[test]
fn refuses_stale_guests_and_deletes_obsolete_files_of_format_version_3() {
    let cluster = extract_stored_cluster("catalog-v3.tar.gz", 4);
    let paths =
        ["gateway-0/nbd-clients", "gateway-0/witness-table", "controller-0/data/witness-table"]
            .map(|path| cluster.path().join(path));
    assert!(paths.iter().all(|path| path.exists()));

    cluster.run("cluster up --detach");

    assert!(!paths.iter().any(|path| path.exists()));
    check_stale_guests(&cluster);
    assert_eq!(cluster.run_json("status")["holds"][0]["scope"]["rack"], "rack-0");
    assert!(TestVolume::connect(&cluster.get_gateway_address(1), "reused").is_err());
    cluster.open_volume(1, "migrating").write_all(0, &generate_data(1, MIB));
    cluster.open_volume(3, "clone").write_all(0, &generate_data(1, MIB));
}

#[test]
fn refuses_stale_guests_after_replaying_log_of_format_version_4() {
    let cluster = extract_stored_cluster("catalog-v4.tar.gz", 4);

    cluster.run("cluster up --detach");

    check_stale_guests(&cluster);
}

#[test]
fn refuses_stale_guests_after_replaying_log_of_release_0_3() {
    let cluster = extract_stored_cluster("catalog-0.3.0.tar.gz", 4);

    cluster.run("cluster up --detach");

    check_stale_guests(&cluster);
}

#[test]
fn permits_only_recorded_holders_of_release_0_2_until_unlock() {
    let cluster = extract_stored_cluster("catalog-0.2.0.tar.gz", 4);

    cluster.run("cluster up --detach");

    check_stale_guests(&cluster);
    let writers = [(1, "reused"), (3, "clone"), (2, "displaced"), (1, "reverted")];
    writers.iter().for_each(|&(index, name)| assert_write_refused(&cluster, index, name));
    cluster.run("volume unlock --all");
    for (gateway_index, name) in writers {
        cluster.open_volume(gateway_index, name).write_all(0, &generate_data(1, MIB));
    }
}

#[test]
fn keeps_attachments_losses_and_data_protection_of_release_0_3() {
    let cluster = extract_stored_cluster_with_node_count("protection-0.3.0.tar.gz", 2, 4);
    let read_export_name =
        |file_name| fs::read_to_string(cluster.resolve_path("expected").join(file_name)).unwrap();
    let data = generate_data(1, MIB);

    // A scheduler would purge the trash, whose retention has ended since the archive was saved.
    let names = CONTROLLER_NAMES.iter().chain(&NODE_NAMES);
    names.chain(&["node-3", "gateway-0", "gateway-1"]).for_each(|name| cluster.start_process(name));
    cluster.run_until_success("trash restore trashed");

    for export_name in ["attached", "received@first", "replica", "trashed"] {
        assert_expected_content(&cluster, export_name);
    }
    assert_eq!(cluster.run_json("schedule list")[0]["keep_count"], 3);
    cluster.assert_fails("volume delete attached --yes --force", "protected");

    let revoked_name = read_export_name("revoked-export-name");
    assert!(TestVolume::connect(&cluster.get_gateway_address(0), &revoked_name).is_err());
    assert_write_refused(&cluster, 0, "attached");
    // Only the pending transfer makes the ID valid on this gateway.
    cluster.open_volume(1, &read_export_name("export-name")).write_all(0, &data);

    let error = cluster.open_volume(0, "lost").read(0, 4096).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Io));
    assert_eq!(cluster.run_json("loss list")[0]["name"], "lost");

    cluster.run_script(r#""$QBLOCK" snapshot receive received <expected/increment"#);
    assert_expected_content(&cluster, "received@second");

    assert_eq!(cluster.run_json("mirror status")["volumes"][0]["role"], "following");
    cluster.run("mirror promote replica --force");
    cluster.open_volume(0, "replica").write_all(0, &data);
}

/// Starts the source and the destination of `scripts/generate-switch-fixture`, without their schedulers.
fn start_stored_switch() -> [TestCluster; 2] {
    ["source", "destination"].map(|site| {
        let cluster = extract_stored_cluster(&format!("switch-{site}-0.3.0.tar.gz"), 1);
        let names = CONTROLLER_NAMES.iter().chain(&NODE_NAMES).chain(&["gateway-0"]);
        names.for_each(|name| cluster.start_process(name));
        cluster.run_until_success("volume create probe --size 1MiB");
        cluster
    })
}

const SWITCHED_NAMES: [&str; 4] = ["following", "demoted", "synchronized", "promoted"];

#[test]
fn keeps_trash_schedule_attachment_and_unfinished_switch_of_release_0_3() {
    let [source, destination] = start_stored_switch();
    let data = generate_data(1, MIB);

    source.run("trash restore trashed");
    assert_expected_content(&source, "trashed");
    assert_eq!(source.run_json("schedule list")[0]["keep_count"], 3);
    assert_expected_content(&source, "attached");
    assert_write_refused(&source, 0, "attached");
    let export_name = fs::read_to_string(source.resolve_path("expected/export-name")).unwrap();
    source.open_volume(0, &export_name).write_all(0, &data);

    for (cluster, writable_name) in [(&source, "following"), (&destination, "promoted")] {
        for name in SWITCHED_NAMES {
            assert_expected_content(cluster, name);
            let result = cluster.open_volume(0, name).write(0, &data);
            assert_eq!(result.is_ok(), name == writable_name, "name={name} result={result:?}");
        }
    }
}

#[test]
fn completes_unfinished_switch_of_release_0_3_after_finalization() {
    let [source, destination] = start_stored_switch();
    for cluster in [&source, &destination] {
        cluster.run_until_success("upgrade finalize --yes");
    }
    destination.assert_fails("mirror promote demoted", "--force");

    source.run("mirror demote following");
    let source_path = source.path().display();
    destination.run(&format!("mirror run --source {source_path} --pool site --once"));

    for name in &SWITCHED_NAMES[..3] {
        destination.run(&format!("mirror promote {name}"));
        let expected = fs::read(source.resolve_path("expected").join(name)).unwrap();
        destination.open_volume(0, name).assert_content(0, &expected);
        assert_write_refused(&source, 0, name);
    }
    assert_expected_content(&destination, "promoted");
}
