//! The trash and protected volumes.

use super::{assert_same_image, export_image, list_names, write_data};
use crate::support::{MIB, TestCluster, TestVolume, generate_data, wait_until};

#[test]
fn restores_and_purges_volumes_on_full_cluster() {
    let cluster = TestCluster::start("--nodes 3 --quota 32MiB");
    cluster.run("pool create show");
    cluster.run("pool set show --trash-retention 1day");
    cluster.run("volume create disk --size 8MiB --pool show");
    write_data(&cluster, "disk", 0, 4 * MIB);
    cluster.run("snapshot create disk@first");
    write_data(&cluster, "disk", 0, MIB);
    cluster.run("volume clone disk@first clone --pool show");
    cluster.run("volume set disk --max-iops 5000 --protected true");
    let images = ["disk", "disk@first"].map(|name| export_image(&cluster, name));
    let guest = cluster.open_volume(0, "clone");

    cluster.assert_fails("volume delete disk --yes --force --permanent", "is protected");
    cluster.run("volume set disk --protected false");
    cluster.assert_fails("volume delete disk --yes", "clone(s)");
    cluster.run("volume delete clone --yes --force");
    cluster.run_until_success("volume delete disk --yes");

    wait_until(|| guest.read(0, 512).is_err(), |&has_failed| has_failed);
    assert!(guest.write(0, &generate_data(1, 512)).is_err());
    guest.disconnect();
    assert!(TestVolume::connect(&cluster.get_gateway_address(0), "disk").is_err());
    assert_eq!(list_names(&cluster.run_json("volume list")), ["quickstart"]);
    cluster.run("volume create disk --size 1MiB --pool show");
    cluster.run_until_success("volume delete disk --yes");
    let filler = cluster.create_volume("filler", "64MiB");
    assert!((0..64).any(|index| filler.write(index * MIB, &generate_data(2, MIB)).is_err()));
    let status = cluster.wait_for_health("full");
    assert!(status["reasons"][0].as_str().unwrap().contains("qblock trash purge"), "{status}");
    assert_eq!(status["trash_bytes"], 5 * MIB);

    cluster.assert_fails("trash restore disk", "disk/trash-2");
    cluster.assert_fails("trash restore clone", "restore that first");
    cluster.assert_fails("trash restore disk/trash-2 --as filler", "already exists");
    cluster.run("trash restore disk/trash-2");
    cluster.run("trash restore clone --as desktop");
    assert!(["disk", "disk@first"].map(|name| export_image(&cluster, name)) == images);
    assert_same_image((&cluster, "desktop"), (&cluster, "disk@first"));
    let info = cluster.run_json("volume info disk");
    assert!(info["pool"] == "show" && info["max_iops"] == 5000, "info={info}");

    cluster.run("volume delete desktop --yes --permanent");
    cluster.run("volume delete disk --yes");
    assert_eq!(list_names(&cluster.run_json("trash list")), ["disk", "disk"]);
    cluster.run("trash purge --all --yes");
    assert_eq!(cluster.run_json("trash list"), serde_json::json!([]));
    wait_until(|| filler.write(63 * MIB, &generate_data(3, MIB)).is_ok(), |&has_space| has_space);
}
