//! Migrations through the packaged libvirt hook.

use super::machine::prepare_guest;
use crate::support::TestCluster;

#[test]
#[ignore = "requires root on Debian with libvirt-daemon, libvirt-clients and jq"]
fn migrates_libvirt_guest_there_and_back_after_aborted_attempt() {
    let guest_directory = prepare_guest();
    let cluster = TestCluster::start("--nodes 3 --quota 128MiB --gateways 2");
    let script =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/qemu-guest/migrate-with-libvirt");

    cluster.run_script(&shell_words::join([script, guest_directory.to_str().unwrap()]));

    assert_eq!(cluster.run_json("volume info disk")["open_on"], serde_json::json!([]));
}
