//! Dirty bitmaps, and the commands of `docs/dirty-bitmaps.md`.

use serde_json::{Value, json};

use crate::support::{MIB, TestCluster, VerifiedVolume, generate_data};

const BLOCK: usize = 64 << 10;

/// Returns the offset and length, in blocks, of each dirty extent.
fn list_dirty_blocks(cluster: &TestCluster, earlier: &str, export_name: &str) -> Value {
    let script = format!("nbdinfo --json --map=qemu:dirty-bitmap:{earlier} $NBD/{export_name}");
    let extents: Vec<Value> = serde_json::from_str(&cluster.run_script(&script)).unwrap();
    let count_blocks = |value: &Value| value.as_u64().unwrap() as usize / BLOCK;
    (extents.iter().filter(|extent| extent["type"] == 1))
        .map(|extent| json!([count_blocks(&extent["offset"]), count_blocks(&extent["length"])]))
        .collect()
}

fn run_documented_step(cluster: &TestCluster, step_index: usize, variables: &str) {
    let mut blocks = include_str!("../../../../docs/dirty-bitmaps.md").split("```sh\n").skip(1);
    let (commands, _) = blocks.nth(step_index).unwrap().split_once("```").unwrap();
    cluster.run_script(&format!("qblock() {{ $QBLOCK \"$@\"; }}\n{variables}\n{commands}"));
}

#[test]
#[ignore = "requires nbdinfo"]
fn marks_exactly_changed_blocks_after_deletion_of_intermediate_snapshot_and_revert() {
    let cluster = TestCluster::start("--nodes 4");
    let volume = cluster.create_volume("disk", "1TiB");
    let distant_index = 10_000_000;
    volume.write_all(0, &generate_data(1, 2 * MIB));
    cluster.run("snapshot create disk@first");
    volume.write(3 * BLOCK + 5, &generate_data(2, 100)).unwrap();
    volume.trim(8 * BLOCK, 2 * BLOCK).unwrap();
    cluster.run("snapshot create disk@second");
    volume.write(distant_index * BLOCK, &generate_data(3, BLOCK)).unwrap();
    cluster.run("snapshot create disk@third");
    volume.write(20 * BLOCK, &generate_data(4, BLOCK)).unwrap();
    volume.disconnect();
    assert_eq!(list_dirty_blocks(&cluster, "second", "disk@third"), json!([[distant_index, 1]]));

    cluster.run("snapshot delete disk@second --yes");
    cluster.run_until_success("snapshot revert disk@first --yes");
    cluster.open_volume(0, "disk").write(30 * BLOCK, &generate_data(5, BLOCK)).unwrap();
    cluster.run("snapshot create disk@fourth");
    cluster.kill_process("node-0");

    let expected = json!([[3, 1], [8, 2], [distant_index, 1]]);
    assert_eq!(list_dirty_blocks(&cluster, "first", "disk@third"), expected);
    assert_eq!(list_dirty_blocks(&cluster, "first", "disk@fourth"), json!([[30, 1]]));
    let expected = json!([[3, 1], [8, 2], [30, 1], [distant_index, 1]]);
    assert_eq!(list_dirty_blocks(&cluster, "third", "disk@fourth"), expected);
}

#[test]
#[ignore = "requires nbdinfo and python3-libnbd"]
fn offers_bitmaps_of_earlier_snapshots_only_and_fails_after_their_deletion() {
    let cluster = TestCluster::start("--nodes 3");
    let volume = cluster.create_volume("disk", "1MiB");
    cluster.run("snapshot create disk@first");
    volume.write(0, &generate_data(1, BLOCK)).unwrap();
    cluster.run("snapshot create disk@second");
    let list_contexts = |export_name: &str| {
        let report = cluster.run_script(&format!("nbdinfo --json $NBD/{export_name}"));
        serde_json::from_str::<Value>(&report).unwrap()["exports"][0]["contexts"].clone()
    };

    assert_eq!(list_contexts("disk"), json!(["base:allocation"]));
    assert_eq!(list_contexts("disk@first"), json!(["base:allocation"]));
    assert_eq!(list_contexts("disk@second"), json!(["base:allocation", "qemu:dirty-bitmap:first"]));

    let output = cluster.run_script(
        r#"/usr/bin/python3 -m nbd -c - <<EOF
import os
h.add_meta_context("base:allocation")
h.add_meta_context("qemu:dirty-bitmap:first")
h.connect_uri("$NBD/disk@second")
def print_status():
    h.block_status(1 << 17, 0, lambda name, offset, extents, error: print(name, extents))
print_status()
os.system("$QBLOCK snapshot delete disk@first --yes >&2")
try:
    for _ in range(100):
        h.block_status(1 << 17, 0, lambda *_: 0)
        os.system("sleep 0.1")
except nbd.Error as error:
    print(error.errno)
EOF"#,
    );

    let expected = "base:allocation [65536, 0, 65536, 3]\n\
                    qemu:dirty-bitmap:first [65536, 1, 65536, 0]\nEIO\n";
    assert_eq!(output, expected);
}

#[test]
#[ignore = "requires nbdinfo, qemu-img and qemu-io"]
fn restores_full_and_three_incremental_backups_taken_under_load() {
    let cluster = TestCluster::start("--nodes 4");
    let mut volume = VerifiedVolume::create(&cluster, "disk", 64);
    cluster.run("volume resize disk --size 1GiB");
    // The load does not touch this range, so each backup has its own writes and discards.
    let (upper_range, upper_offset) = (cluster.open_volume(0, "disk"), 512 * MIB);
    upper_range.write_all(upper_offset, &generate_data(1, 128 * MIB));

    volume.run_load(|progress| {
        for index in 0..4_usize {
            upper_range.trim(upper_offset + 8 * index * MIB + 512, 4 * MIB).unwrap();
            let data = generate_data(index as u64, 33 * MIB);
            upper_range.write_all(upper_offset + (128 + 64 * index) * MIB, &data);
            let variables = format!("volume=disk current=b{index} previous=b{}", index as i32 - 1);
            run_documented_step(&cluster, index.min(1), &variables);
            cluster.run(&format!("volume export disk@b{index} b{index}.raw"));
            progress.wait_for_writes(MIB);
        }
    });

    cluster.run("snapshot delete disk@b3 --yes");
    for index in 0..4 {
        run_documented_step(&cluster, 2, &format!("restored=r{index} size=1GiB current=b{index}"));
        cluster.run_script(&format!("$QBLOCK volume export r{index} - | cmp b{index}.raw -"));
        cluster.run_until_success(&format!("volume delete r{index} --yes"));
    }
    let overlay_bytes = cluster.resolve_path("b3.qcow2").metadata().unwrap().len();
    assert!(overlay_bytes < 100 * MIB as u64, "overlay_bytes={overlay_bytes}");
}

#[test]
#[ignore = "requires nbdinfo, qemu-img and qemu-io"]
fn restores_backups_of_volume_and_snapshots_whose_names_have_uri_delimiters() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create guest --size 2MiB");
    let volume = cluster.create_volume("guest#2", "2MiB");
    let expected = generate_data(1, 2 * MIB);

    volume.write_all(0, &expected.slice(..MIB));
    run_documented_step(&cluster, 0, "volume='guest#2' current=10:00");
    volume.write_all(MIB, &expected.slice(MIB..));
    run_documented_step(&cluster, 1, "volume='guest#2' current=11:00 previous=10:00");
    run_documented_step(&cluster, 2, "restored='guest?' size=2MiB current=11:00");

    cluster.open_volume(0, "guest?").assert_content(0, &expected);
    cluster.open_volume(0, "guest").assert_content(0, &vec![0; 2 * MIB]);
}
