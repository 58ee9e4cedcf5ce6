//! QEMU's tools, libnbd, fio and kernel filesystems against a cluster.

use std::fs::File;
use std::net::TcpStream;
use std::os::unix::fs::FileExt;

use serde_json::{Value, json};

use crate::support::{
    KillOnDrop, MIB, TestCluster, generate_data, generate_loopback_address, wait_until,
};

/// Creates the volume `disk`, and `input.raw` with data from 3 to 40 MiB. Both have 128 MiB.
fn start_cluster_with_image() -> TestCluster {
    let cluster = TestCluster::start("--nodes 4");
    cluster.run("volume create disk --size 128MiB");
    let image = File::create(cluster.resolve_path("input.raw")).unwrap();
    image.set_len(128 * MIB as u64).unwrap();
    image.write_all_at(&generate_data(1, 37 * MIB), 3 * MIB as u64).unwrap();
    cluster
}

#[test]
#[ignore = "requires qemu-img and qemu-io"]
fn matches_image_after_qemu_img_converts_it_over_old_content() {
    let cluster = start_cluster_with_image();

    cluster.run_script(
        "qemu-io -f raw -c 'write -P 7 1 100M' -c 'read -P 7 1 100M' $NBD/disk
         qemu-img convert -f raw -O qcow2 input.raw input.qcow2
         qemu-img convert -n -W -f qcow2 -O raw input.qcow2 $NBD/disk
         qemu-img compare -f raw -F raw input.raw $NBD/disk",
    );

    assert_eq!(cluster.wait_until_replicated()["block_count"], 37 * 16);
}

#[test]
#[ignore = "requires nbdcopy and nbdinfo"]
fn preserves_content_and_holes_through_nbdcopy_with_several_connections() {
    let cluster = start_cluster_with_image();

    let output = cluster.run_script(
        "nbdcopy --connections 4 --threads 4 --flush input.raw $NBD/disk
         nbdcopy --connections 4 --threads 4 $NBD/disk output.raw
         cmp input.raw output.raw
         nbdinfo --map --json $NBD/disk",
    );

    let extents: Vec<Value> = serde_json::from_str(&output).unwrap();
    let extents: Value =
        extents.iter().map(|extent| json!([extent["length"], extent["description"]])).collect();
    let expected = json!([[3 * MIB, "hole,zero"], [37 * MIB, "data"], [88 * MIB, "hole,zero"]]);
    assert_eq!(extents, expected);
}

#[test]
#[ignore = "requires nbdinfo"]
fn lists_volume_as_writable_and_snapshot_as_read_only_in_nbdinfo() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create disk --size 1T");
    cluster.run("snapshot create disk@monday");

    let output = cluster.run_script("nbdinfo --list --json $NBD");

    let report: Value = serde_json::from_str(&output).unwrap();
    for (name, is_read_only) in [("disk", false), ("disk@monday", true)] {
        let mut exports = report["exports"].as_array().unwrap().iter();
        let export = exports.find(|export| export["export-name"] == name).expect(name);
        assert_eq!(export["is_read_only"], is_read_only);
        assert_eq!(export["export-size"], 1u64 << 40);
        assert_eq!(export["block_size_preferred"], 65536);
        assert_eq!(export["block_size_maximum"], 2 * MIB);
    }
}

#[test]
#[ignore = "requires fio"]
fn passes_fio_verification_with_mixed_sizes_on_two_connections() {
    let cluster = TestCluster::start("--nodes 4");
    cluster.run("volume create disk --size 128MiB");

    let output = cluster.run_script(
        "fio --name=verify --ioengine=nbd --uri=$NBD/disk --rw=randwrite --iodepth=16 \
           --bssplit=512/20:4k/40:16k/20:64k/15:256k/5 --numjobs=2 --size=32m \
           --offset_increment=32m --loops=2 --verify=crc32c --verify_fatal=1 --group_reporting",
    );

    assert!(output.contains("err= 0") && output.contains("READ:"), "output={output}");
}

#[test]
#[ignore = "requires openssl, qemu-img and nbdcopy"]
fn serves_qemu_and_libnbd_over_tls_and_applies_replaced_authority_without_restart() {
    let cluster = start_cluster_with_image();
    let address = generate_loopback_address();
    cluster.create_tls_directories(address.ip());
    let arguments = format!("gateway run --listen {address} --tls-directory server");
    let mut command = cluster.create_command(&arguments);
    let _gateway = KillOnDrop(command.env("QBLOCK_LOG", "error").spawn().unwrap());
    wait_until(|| TcpStream::connect(address).is_ok(), |&is_listening| is_listening);

    let uri = format!("'nbds://{address}/disk?tls-certificates=client'");
    let (host, port) = (address.ip(), address.port());
    cluster.run_script(&format!(
        "nbdcopy input.raw {uri}
         qemu-img compare --object tls-creds-x509,id=tls,endpoint=client,dir=client --image-opts \
             driver=file,filename=input.raw \
             driver=nbd,host={host},port={port},export=disk,tls-creds=tls"
    ));

    cluster.run_script(&format!("! nbdcopy nbd://{address}/disk null:"));
    cluster.run_script("cp cluster/ca.pem server/ca-cert.pem");
    cluster.run_script(&format!("! nbdcopy {uri} null:"));
}

#[test]
#[ignore = "requires root, FUSE, loop devices, nbdfuse and e2fsprogs"]
fn keeps_ext4_consistent_and_frees_trimmed_blocks() {
    check_filesystem("mkfs.ext4 -q", "e2fsck -fn");
}

#[test]
#[ignore = "requires root, FUSE, loop devices, nbdfuse and xfsprogs"]
fn keeps_xfs_consistent_and_frees_trimmed_blocks() {
    check_filesystem("mkfs.xfs -q", "xfs_repair -n");
}

#[test]
#[ignore = "requires root, FUSE, loop devices, nbdfuse and e2fsprogs"]
fn exports_only_to_unmounted_block_device_of_sufficient_size() {
    let cluster = TestCluster::start("--nodes 3");
    cluster.run("volume create disk --size 16MiB");
    cluster.run("volume create large --size 17MiB");

    run_with_block_device(
        &cluster,
        "head -c 1M /dev/urandom | tee small.raw | $QBLOCK volume import small - --size 1M
         mkfs.ext4 -q $DEVICE
         (! $QBLOCK volume export large $DEVICE --force 2>&1) | grep 'has 16777216 bytes'
         mkdir mount
         mount $DEVICE mount
         (! $QBLOCK volume export small $DEVICE --force 2>&1) | grep 'not mounted'
         umount mount
         e2fsck -fn $DEVICE
         $QBLOCK volume export small $DEVICE --force
         cmp --bytes 1M small.raw $DEVICE",
    );
}

fn check_filesystem(format_command: &str, check_command: &str) {
    let cluster = TestCluster::start("--nodes 4");
    cluster.run("volume create disk --size 512MiB");
    let count_blocks = || cluster.run_fsck()["block_count"].as_u64().unwrap();
    let populate = format!(
        "mkdir files mount
         for index in $(seq 200); do head -c $((index * 997)) /dev/urandom > files/$index; done
         {format_command} $DEVICE
         mount $DEVICE mount
         cp -r files mount/
         head -c 64M /dev/urandom > mount/large"
    );
    run_with_block_device(&cluster, &populate);
    let block_count_before_trim = count_blocks();

    // XFS frees a deleted file's blocks lazily, at the latest when it is unmounted.
    run_with_block_device(&cluster, "mount $DEVICE mount; rm mount/large");
    run_with_block_device(&cluster, "mount $DEVICE mount; fstrim mount");

    wait_until(count_blocks, |&block_count| block_count + 60 * 16 <= block_count_before_trim);
    let verify = format!("{check_command} $DEVICE; mount $DEVICE mount; diff -r files mount/files");
    run_with_block_device(&cluster, &verify);
}

/// Runs `script` with the volume `disk` as the block device `$DEVICE`, and then unmounts `mount`.
///
/// FUSE and a loop device stand in for the `nbd` kernel module, which containers often lack.
fn run_with_block_device(cluster: &TestCluster, script: &str) {
    cluster.run_script(&format!(
        "detach_device() {{
             if mountpoint -q mount; then umount mount; fi
             if [ -v DEVICE ]; then losetup --detach $DEVICE || true; fi
             timeout 60 sh -c 'until umount fuse; do sleep 0.1; done'
             wait
         }}
         mkdir -p fuse
         nbdfuse fuse/disk $NBD/disk >nbdfuse.log 2>&1 &
         until [ -e fuse/disk ]; do kill -0 $!; sleep 0.1; done
         trap detach_device EXIT
         DEVICE=$(losetup --find --show fuse/disk)
         {script}"
    ));
}
