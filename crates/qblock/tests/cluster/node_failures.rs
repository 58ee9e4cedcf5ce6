//! Nodes that are killed, paused, absent or damaged while clients read and write.

use std::io::read_to_string;
use std::process::{Command, Stdio};

use qblock::launcher::Signal;
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES};

use crate::support::{
    KillOnDrop, MIB, TestCluster, VerifiedVolume, generate_data, sum_node_field, wait_until,
};

#[test]
fn keeps_acknowledged_writes_when_all_processes_are_killed_under_load() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 48);

    for _ in 0..3 {
        volume.run_load(|progress| {
            progress.wait_for_writes(16 * MIB);
            progress.expect_disconnect();
            cluster.kill_all_processes();
        });
        cluster.run("cluster up --detach");

        volume.verify_content();
    }
    cluster.wait_until_replicated();
    cluster.wait_for_live_bytes(48 * MIB);
}

#[test]
fn serves_load_while_each_node_in_turn_is_killed_or_paused() {
    let cluster = TestCluster::start("--nodes 4 --quota 64MiB");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 32);

    for name in ["node-0", "node-1", "node-2", "node-3"] {
        volume.run_load(|progress| {
            cluster.send_signal(name, Signal::STOP);
            progress.wait_for_writes(16 * MIB);
            cluster.send_signal(name, Signal::CONT);
            progress.wait_for_writes(MIB);
            cluster.kill_process(name);
            progress.wait_for_writes(16 * MIB);
            cluster.start_process(name);
        });
    }

    volume.verify_content();
    cluster.wait_until_replicated();
}

#[test]
fn transfers_only_missed_blocks_and_leaks_nothing_when_node_flaps_100_times() {
    const FLAP_COUNT: usize = 100;
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "64MiB");
    let data = generate_data(1, 40 * MIB + FLAP_COUNT * BLOCK_BYTES);
    volume.write_all(0, &data.slice(..40 * MIB));
    let read_field = "/counters/payload_read_bytes";
    let initial_bytes = sum_node_field(&cluster.wait_for_live_bytes(40 * MIB), read_field);

    for offset in (40 * MIB..data.len()).step_by(BLOCK_BYTES) {
        cluster.kill_process("node-2");
        volume.write(offset, &data.slice(offset..offset + BLOCK_BYTES)).unwrap();
        cluster.start_process("node-2");
    }

    // No client has read yet, so the partners have read payload only to repair the third node.
    // Their heartbeats can arrive later than the one that reports its repaired blocks.
    cluster.wait_for_live_bytes(data.len());
    let sum_read_bytes =
        || sum_node_field(&cluster.run_json("status"), read_field).saturating_sub(initial_bytes);
    let read_bytes = wait_until(sum_read_bytes, |&read_bytes| read_bytes > 0);
    assert!(read_bytes <= 2 * FLAP_COUNT * BLOCK_BYTES, "read_bytes={read_bytes}");
    cluster.wait_until_replicated();
    volume.assert_content(0, &data);
}

#[test]
fn bounds_repair_traffic_and_leaks_nothing_when_node_flaps_100_times_under_load() {
    const FLAP_COUNT: usize = 100;
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut idle = VerifiedVolume::create(&cluster, "idle", 40);
    let mut busy = VerifiedVolume::create(&cluster, "busy", 1);

    busy.run_load(|_| {
        for _ in 0..FLAP_COUNT {
            cluster.kill_process("node-2");
            cluster.start_process("node-2");
        }
    });

    // A flap misses at most the 1 MiB of `busy`. Its repair can race with resent whole blocks.
    let status = cluster.wait_for_live_bytes(41 * MIB);
    let [disk_bytes, client_bytes] = ["/counters/payload_read_bytes", "/counters/read_bytes"]
        .map(|field| sum_node_field(&status, field));
    println!("disk_bytes={disk_bytes} client_bytes={client_bytes}");
    assert!(disk_bytes <= client_bytes + 2 * FLAP_COUNT * MIB);
    cluster.wait_until_replicated();
    cluster.kill_process("node-0");
    idle.verify_content();
    busy.verify_content();
}

#[test]
fn restores_nothing_from_node_that_missed_discard_deletion_and_recreation() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut busy = VerifiedVolume::create(&cluster, "busy", 8);
    let [trimmed, deleted] = ["trimmed", "recreated"].map(|name| {
        let volume = cluster.create_volume(name, "8MiB");
        volume.write_all(0, &generate_data(1, 8 * MIB));
        volume
    });
    deleted.disconnect();
    cluster.wait_until_replicated();

    busy.run_load(|progress| {
        cluster.kill_process("node-2");
        trimmed.trim(0, 8 * MIB).unwrap();
        cluster.run("volume delete recreated --yes");
        cluster.run("volume create recreated --size 8MiB");
        cluster.start_process("node-2");
        progress.wait_for_writes(8 * MIB);
    });

    cluster.wait_for_live_bytes(8 * MIB);
    assert_eq!(cluster.wait_until_replicated()["block_count"], 8 * MIB / BLOCK_BYTES);
    cluster.kill_process("node-0");
    for name in ["trimmed", "recreated"] {
        cluster.open_volume(0, name).assert_content(0, &vec![0; 8 * MIB]);
    }
    busy.verify_content();
}

#[test]
fn never_returns_damaged_payload_and_repairs_it() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 40);
    cluster.wait_until_replicated();

    // The slots start within the first 8 MiB. The node keeps running.
    cluster.corrupt_file("node-0", "store.data", 8 * MIB, 3 * PAGE_BYTES);

    volume.run_load(|progress| progress.wait_for_writes(4 * MIB));
    volume.verify_content();
    cluster.run("config set scrub_interval 1s");
    let count_repairs =
        || sum_node_field(&cluster.run_json("status"), "/counters/repaired_block_count");
    wait_until(count_repairs, |&block_count| block_count > 0);
    assert_eq!(cluster.wait_until_replicated()["corrupt_count"], 0);
    cluster.kill_process("node-1");
    volume.verify_content();
}

#[test]
fn never_returns_data_from_damaged_metadata_and_restores_the_node() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 24);

    // The second case hits the journal snapshots, the log and the slots.
    for (file_name, start_offset) in [("store.table", 20), ("store.data", BLOCK_BYTES + 20)] {
        volume.run_load(|progress| {
            progress.wait_for_writes(16 * MIB);
            cluster.kill_process("node-0");
            cluster.corrupt_file("node-0", file_name, start_offset, 2 * PAGE_BYTES);
            cluster.start_process("node-0");
            progress.wait_for_writes(4 * MIB);
        });

        volume.verify_content();
        assert_eq!(cluster.wait_until_replicated()["corrupt_count"], 0);
        cluster.wait_for_health("ok");
    }
    cluster.kill_process("node-1");
    volume.verify_content();
}

#[test]
fn refuses_copy_of_running_node_and_keeps_original() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    let volume = cluster.create_volume("disk", "8MiB");
    let original = cluster.wait_for_health("ok")["nodes"][0].clone();
    let copy_path = cluster.path().with_file_name("copy");
    cluster.send_signal("node-0", Signal::STOP);
    let copy =
        Command::new("cp").arg("-a").arg(cluster.path().join("node-0")).arg(&copy_path).status();
    assert!(copy.unwrap().success());
    cluster.send_signal("node-0", Signal::CONT);
    volume.write_all(0, &generate_data(1, MIB));

    let command = "node run --config copy/config.toml --host cloned --listen 127.0.0.1:0";
    let mut duplicate =
        KillOnDrop(cluster.create_command(command).stderr(Stdio::piped()).spawn().unwrap());

    wait_until(|| duplicate.0.try_wait().unwrap().is_some(), |&has_exited| has_exited);
    let message = read_to_string(duplicate.0.stderr.take().unwrap()).unwrap();
    assert!(message.contains("\"node-0\" is already running"), "message={message}");
    let node = &cluster.wait_for_health("ok")["nodes"][0];
    assert_eq!((&node["address"], &node["host"]), (&original["address"], &original["host"]));
    assert_eq!(node["counters"]["detected_rollbacks"], 0);
}

#[test]
fn keeps_incarnation_after_refusing_copy_that_shares_credentials_directory() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB");
    cluster.wait_for_health("ok");
    let (data_path, copy_path) =
        (cluster.path().join("node-0/data"), cluster.path().with_file_name("copy"));
    cluster.send_signal("node-0", Signal::STOP);
    let copy = Command::new("cp").arg("-a").arg(data_path).arg(copy_path).status();
    assert!(copy.unwrap().success());

    // A paused original answers no duplicate probe.
    for signal in [Signal::CONT, Signal::STOP] {
        cluster.send_signal("node-0", signal);
        let mut command = cluster.create_command("node run --data copy --listen 127.0.0.1:0");
        command.arg("--config").arg(cluster.path().join("node-0/config.toml"));
        let mut duplicate = KillOnDrop(command.stderr(Stdio::piped()).spawn().unwrap());
        wait_until(|| duplicate.0.try_wait().unwrap().is_some(), |&has_exited| has_exited);
        let message = read_to_string(duplicate.0.stderr.take().unwrap()).unwrap();
        assert!(message.contains("\"node-0\" is already running"), "message={message}");

        cluster.kill_process("node-0");
        cluster.start_process("node-0");

        cluster.wait_for_health("ok");
        let log = std::fs::read_to_string(cluster.path().join("node-0/log")).unwrap();
        assert!(!log.contains("rolled back"), "log={log}");
    }
}

#[test]
fn refuses_other_group_count_and_keeps_data_until_it_is_corrected() {
    let cluster = TestCluster::start("--nodes 3 --quota 64MiB --groups 64");
    let (volume, data) = (cluster.create_volume("disk", "8MiB"), generate_data(1, 8 * MIB));
    volume.write_all(0, &data);
    cluster.wait_until_replicated();
    let path = cluster.path().join("node-0/cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    cluster.kill_process("node-0");
    std::fs::write(&path, text.replace("group_count = 64", "group_count = 256")).unwrap();

    cluster.assert_fails("cluster start-process node-0", "correct the file");

    std::fs::write(&path, text).unwrap();
    cluster.start_process("node-0");
    cluster.kill_process("node-1");
    volume.assert_content(0, &data);
}
