//! `snapshot send` and `snapshot receive`.
//!
//! A thread reads or writes the stream, so that a blocked pipe never stalls the cluster's client.

use std::io::{BufReader, BufWriter, Read, Write};
use std::pin::pin;
use std::thread;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{TryStreamExt, stream};
use qblock_client::{ClientKind, ClusterDirectory, DifferenceBase};
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{STRIPE_BYTES, Snapshot, VolumeEntry};
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};

use crate::MAX_CONCURRENT_CHANGES;
use crate::site::Site;
use crate::source::SnapshotSource;
use crate::stream::{Change, Header, StreamError, StreamReader, StreamWriter};
use crate::target::{Destination, SnapshotTarget, wait_for_rollback};

#[derive(Serialize)]
pub struct ReceiveReport {
    pub snapshot: String,
    /// Size of the stream's data, without its zero ranges.
    pub received_bytes: u64,
}

/// Writes the snapshot `name` to `output`, or its changes since the snapshot `base_name` of the same volume
/// or its parent. Each name is a volume's and a snapshot's. After an error, the stream lacks its end.
pub async fn send_snapshot(
    directory: &ClusterDirectory,
    name: (&str, &str),
    base_name: Option<(&str, &str)>,
    output: impl Write + Send + 'static,
    report_progress: impl Fn(u64),
) -> Result<()> {
    let site = Site::connect(directory, "send", ClientKind::ReadOnly)?;
    let entry = site.admin.fetch_volume(name.0).await?;
    let base = base_name.map(|base_name| find_base(&site, &entry, base_name)).transpose()?;
    let (snapshot, base) = (get_snapshot(&entry, name.1)?, base.unwrap_or(DifferenceBase::Zeros));
    let source = SnapshotSource::open(&site, entry.clone(), snapshot, base).await?;
    let result = write_stream(&source, output, report_progress).await;
    source.close().await;
    result
}

fn get_snapshot<'a>(volume: &'a VolumeEntry, name: &str) -> Result<&'a Snapshot, ControlError> {
    volume.find_snapshot(name).ok_or_else(|| ControlError::SnapshotNotFound {
        name: volume.name.clone(),
        snapshot_name: name.into(),
    })
}

fn find_base(site: &Site, entry: &VolumeEntry, name: (&str, &str)) -> Result<DifferenceBase> {
    if name.0 == entry.name {
        let layer_id = get_snapshot(entry, name.1)?.layer_id;
        // A stored stream of the base has its former identity, so a restore would refuse the increment.
        ensure!(
            layer_id >= entry.loss_layer_id,
            "the base {:?} precedes a loss in the volume or its parent, so no restore would accept \
             the increment; see `qblock loss list`, and start a new chain from a new snapshot",
            format!("{}@{}", name.0, name.1)
        );
        return Ok(DifferenceBase::Snapshot(layer_id));
    }
    match site.find_parent(entry.parent) {
        Some((parent, snapshot)) if (&*parent.name, &*snapshot.name) == name => {
            Ok(DifferenceBase::Parent)
        }
        Some((parent, snapshot)) => bail!(
            "the base must be a snapshot of {:?}, or its parent {:?}",
            entry.name,
            format!("{}@{}", parent.name, snapshot.name)
        ),
        None => bail!("the base must be a snapshot of {:?}, which has no parent", entry.name),
    }
}

async fn write_stream(
    source: &SnapshotSource<'_>,
    output: impl Write + Send + 'static,
    report_progress: impl Fn(u64),
) -> Result<()> {
    // `None` is the end of a complete stream.
    let (sender, mut receiver) = mpsc::channel::<Option<Change>>(MAX_CONCURRENT_CHANGES);
    let (result_sender, write_result) = oneshot::channel();
    let header = source.header.clone();
    let write_changes = move || {
        let mut writer =
            StreamWriter::new(BufWriter::with_capacity(STRIPE_BYTES, output), &header)?;
        loop {
            match receiver.blocking_recv() {
                Some(Some(change)) => writer.write_change(&change)?,
                Some(None) => return writer.finish().map(drop),
                None => return Ok(()),
            }
        }
    };
    thread::Builder::new().spawn(move || result_sender.send({ write_changes }()))?;
    let mut changes = pin!(source.read_changes());
    loop {
        let change = changes.try_next().await?;
        let is_end = change.as_ref().inspect(|it| report_progress(it.get_end())).is_none();
        if sender.send(change).await.is_err() || is_end {
            return write_result.await?.context("cannot write the stream");
        }
    }
}

/// Reads one stream from `input`, and creates its snapshot in the volume `name`. A volume that the stream
/// creates belongs to `pool`, or else to its parent's.
pub async fn receive_snapshot(
    directory: &ClusterDirectory,
    name: &str,
    pool: Option<String>,
    input: impl Read + Send + 'static,
    report_progress: impl Fn(u64),
) -> Result<ReceiveReport> {
    let (header_sender, header) = oneshot::channel();
    let (sender, receiver) = mpsc::channel(MAX_CONCURRENT_CHANGES);
    thread::Builder::new().spawn(move || read_stream(input, header_sender, &sender))?;
    let header = header.await??;
    let site = Site::connect(directory, "receive", ClientKind::ReadWrite)?;
    wait_for_rollback(&site, |volume| volume.name == name).await?;
    let destination = find_destination(&site, &header, name, pool)?;
    let changes = stream::try_unfold(receiver, async |mut receiver| {
        let change = receiver.recv().await.context("the stream's reader has ended")??;
        Ok(change.inspect(|it| report_progress(it.get_end())).map(|change| (change, receiver)))
    });
    let target = SnapshotTarget { site: &site, header: &header, mirror: None };
    let received_bytes = target.receive_changes(destination, changes).await?;
    Ok(ReceiveReport { snapshot: format!("{name}@{}", header.snapshot_name), received_bytes })
}

fn read_stream(
    input: impl Read,
    header_sender: oneshot::Sender<Result<Header, StreamError>>,
    sender: &mpsc::Sender<Result<Option<Change>, StreamError>>,
) {
    let mut reader = match StreamReader::new(BufReader::new(input)) {
        Ok((reader, header)) => {
            drop(header_sender.send(Ok(header)));
            reader
        }
        Err(error) => return drop(header_sender.send(Err(error))),
    };
    loop {
        let result = reader.read_change();
        let is_last = !matches!(result, Ok(Some(_)));
        if sender.blocking_send(result).is_err() || is_last {
            return;
        }
    }
}

fn find_destination(
    site: &Site,
    header: &Header,
    name: &str,
    pool: Option<String>,
) -> Result<Destination> {
    let volume = site.get_state().find_volume(name).cloned();
    let create_error = |base_name: &str, location: &str| {
        anyhow!(
            "the stream's base {base_name:?} is not {location}; a snapshot counts only if it was \
             received from there or sent to there, and no loss has changed either since. Receive \
             that one first, or send a full stream to a new volume"
        )
    };
    match (&header.base, volume) {
        (Some(base), Some(volume)) if !base.is_parent => {
            if pool.is_some() && pool != volume.pool {
                bail!(
                    "volume {name:?} is not in that pool; omit --pool, or run `qblock volume set`"
                );
            }
            let base = (site.find_snapshot_content(&volume, base.content_id))
                .ok_or_else(|| create_error(&base.name, &format!("a snapshot of {name:?}")))?;
            Ok(Destination::Existing { base_layer_id: Some(base.layer_id), volume })
        }
        (Some(base), None) if !base.is_parent => {
            Err(anyhow!(ControlError::VolumeNotFound { name: name.into() })
                .context(format!("the stream is incremental, and needs its base {:?}", base.name)))
        }
        (_, Some(_)) => Err(anyhow!(ControlError::VolumeExists { name: name.into() })
            .context("the stream creates a volume, so it needs a new name")),
        (None, None) => Ok(Destination::New { name: name.into(), pool, parent: None }),
        (Some(base), None) => {
            let parent = (site.find_content(base.content_id))
                .ok_or_else(|| create_error(&base.name, "in this cluster"))?;
            let pool = pool.or(site.get_volume(parent.volume_id)?.pool.clone());
            Ok(Destination::New { name: name.into(), pool, parent: Some(parent) })
        }
    }
}
