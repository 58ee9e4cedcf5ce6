//! Names and files with special characters in the commands and URIs that qblock prints.

use std::fs;

use bytes::Bytes;

use crate::support::{MIB, TestCluster, generate_data};

/// Imports `file_name`, and runs the commands that the refusal prints. Returns whether they succeed.
fn follow_import_advice(cluster: &TestCluster, name: &str, file_name: &str) -> bool {
    let output =
        cluster.create_command("volume import --").args([name, file_name]).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    let commands = Vec::from_iter(message.lines().filter(|line| line.starts_with("  ")));
    assert!(!output.status.success() && !commands.is_empty(), "file_name={file_name}: {message}");
    let commands = commands.join("\n").replace("--size SIZE", "--size 1MiB");
    let script = format!("set +ex; qblock() {{ $QBLOCK \"$@\"; }}\n{commands}");
    cluster.create_script_command(&script).status().unwrap().success()
}

fn write_raw_image(cluster: &TestCluster) -> Bytes {
    let image = generate_data(1, MIB);
    fs::write(cluster.resolve_path("disk.raw"), &image).unwrap();
    image
}

#[test]
#[ignore = "requires qemu-img"]
fn prints_commands_that_import_each_format_that_qemu_img_writes() {
    let cluster = TestCluster::start("--nodes 3");
    let image = write_raw_image(&cluster);
    let formats = [
        "parallels",
        "qcow",
        "qcow2",
        "qed",
        "vdi",
        "vhdx",
        "vmdk",
        "vmdk -o subformat=monolithicFlat",
        "vmdk -o subformat=streamOptimized",
        "vmdk -o subformat=twoGbMaxExtentFlat",
        "vmdk -o subformat=twoGbMaxExtentSparse",
        "vpc -o force_size=on",
        "vpc -o force_size=on,subformat=fixed",
    ];
    for (index, format) in formats.iter().enumerate() {
        let name = format!("disk-{index}");
        cluster.run_script(&format!("qemu-img convert -f raw -O {format} disk.raw {name}"));

        assert!(follow_import_advice(&cluster, &name, &name), "format={format}");

        cluster.open_volume(0, &name).assert_content(0, &image);
    }
}

#[test]
#[ignore = "requires qemu-img"]
fn prints_commands_that_write_only_new_volume_of_exact_name() {
    let cluster = TestCluster::start("--nodes 3");
    let image = write_raw_image(&cluster);
    cluster.run_script("qemu-img convert -f raw -O qcow2 disk.raw \"./a:b 'c\"");
    let existing_volume = cluster.create_volume("desktop", "1MiB");

    for name in ["desktop#2", "desktop?", "deskto%70", "Windows 11", "büro", "-x", "$HOME;'"] {
        assert!(follow_import_advice(&cluster, name, "a:b 'c"), "name={name}");
        cluster.open_volume(0, name).assert_content(0, &image);
    }

    assert!(!follow_import_advice(&cluster, "desktop", "a:b 'c"));
    existing_volume.assert_content(0, &vec![0; MIB]);
}

#[test]
fn offers_encoded_uri_of_volume_and_snapshot() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create guest#2 --size 1MiB");
    cluster.run("snapshot create guest#2@10:00");
    let expected = format!("nbd://{}/guest%232", cluster.get_gateway_address(0));

    assert_eq!(cluster.run("volume uri guest#2").trim(), expected);
    assert_eq!(cluster.run_json("volume info guest#2")["uri"], expected);
    assert_eq!(cluster.run_json("snapshot list guest#2")[0]["uri"], format!("{expected}@10%3A00"));
    cluster.assert_fails("volume uri guest", "no volume is named");
}
