//! Snapshot streams, schedules, the trash and mirroring.

mod losses;
mod mirror;
mod schedules;
mod streams;
mod trash;

use std::fs;

use serde_json::Value;

use crate::support::{TestCluster, generate_data};

const BLOCK: usize = 64 << 10;
const SMALL_CLUSTER: &str = "--nodes 3 --quota 256MiB";

/// Writes through a connection that ends cleanly, so that the volume is closed afterwards.
fn write_data(cluster: &TestCluster, name: &str, offset: usize, length: usize) {
    let volume = cluster.open_volume(0, name);
    volume.write_all(offset, &generate_data(rand::random(), length));
    volume.disconnect();
}

fn trim_data(cluster: &TestCluster, name: &str, offset: usize, length: usize) {
    let volume = cluster.open_volume(0, name);
    volume.trim(offset, length).unwrap();
    volume.disconnect();
}

#[track_caller]
fn export_image(cluster: &TestCluster, name: &str) -> Vec<u8> {
    cluster.run(&format!("volume export {name} image.raw --force"));
    fs::read(cluster.resolve_path("image.raw")).unwrap()
}

#[track_caller]
fn assert_same_image(first: (&TestCluster, &str), second: (&TestCluster, &str)) {
    let is_equal = export_image(first.0, first.1) == export_image(second.0, second.1);
    assert!(is_equal, "{} differs from {}", first.1, second.1);
}

fn list_snapshot_names(cluster: &TestCluster, name: &str) -> Vec<String> {
    let info = cluster.run_json(&format!("volume info {name}"));
    serde_json::from_value(info["snapshots"].clone()).unwrap()
}

fn list_names(report: &Value) -> Vec<&str> {
    report.as_array().unwrap().iter().map(|item| item["name"].as_str().unwrap()).collect()
}
