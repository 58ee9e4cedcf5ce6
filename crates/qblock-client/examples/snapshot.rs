//! Writes to a new volume, takes a snapshot, overwrites the volume and reads both versions.
//!
//! Start a cluster with `qblock cluster up --cluster DIRECTORY`, then run
//! `cargo run -p qblock-client --example snapshot -- DIRECTORY`.

use std::error::Error;

use qblock_client::admin::Admin;
use qblock_client::{Client, ClientConfig, ClusterDirectory};
use qblock_protocol::message::control::VolumeCommand;
use tokio::task::LocalSet;

const VOLUME_NAME: &str = "snapshot-example";
const OFFSET_BYTES: u64 = 100_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args_os().nth(1).ok_or("usage: snapshot CLUSTER_DIRECTORY")?;
    LocalSet::new().run_until(run_example(ClusterDirectory::open(path.as_ref())?)).await
}

async fn run_example(directory: ClusterDirectory) -> Result<(), Box<dyn Error>> {
    let cluster = directory.connect(None)?;
    let admin = Admin::new(cluster.clone());
    let client = Client::new(cluster, ClientConfig::default());

    admin.create_volume(VOLUME_NAME, 1 << 30, false).await?;
    let volume = client.open_volume(VOLUME_NAME).await?;
    volume.write(OFFSET_BYTES, "version 1".into()).await?;
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "first".into() };
    admin.change_volume(VOLUME_NAME, command).await?;
    volume.write(OFFSET_BYTES, "version 2".into()).await?;

    let snapshot = client.open_volume(&format!("{VOLUME_NAME}@first")).await?;
    println!("snapshot: {:?}", snapshot.read_bytes(OFFSET_BYTES, 9).await?);
    println!("volume:   {:?}", volume.read_bytes(OFFSET_BYTES, 9).await?);
    println!("extents:  {:?}", volume.list_extents(0, 1 << 20).await?);

    volume.close().await;
    Ok(admin.change_volume(VOLUME_NAME, VolumeCommand::Delete { is_forced: false }).await?)
}
