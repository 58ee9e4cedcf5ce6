//! `qblock volume export`. The image always shows the volume at one point in time.

use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use qblock_client::admin::Admin;
use qblock_client::{Client, ClientConfig, ClientKind, Segment, Volume, VolumeError};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{ClaimState, VolumeEntry, compute_device_bytes};
use tokio::sync::mpsc;

use super::writer::{ImageWriter, PendingFile};
use super::{
    Chunk, MAX_CHUNK_BYTES, MAX_CONCURRENT_CHUNKS, create_progress_bar, run_on_thread,
    run_until_terminated,
};
use crate::service::listen_for_termination;
use crate::units::{format_size, parse_name};

/// No read starts while the writer's queue is full, so it holds several reads.
const MAX_QUEUED_BLOCKS: usize = 64;

#[derive(clap::Args)]
pub struct ExportOptions {
    /// A volume that has a writer is exported through a temporary snapshot
    #[arg(value_name = "NAME[@SNAPSHOT]", value_parser = parse_name)]
    name: String,
    /// The raw image to create, or - for standard output
    file: PathBuf,
    /// Overwrite an existing file or block device
    #[arg(long)]
    force: bool,
}

/// Returns the confirmation for the user, unless the image may have gone to standard output.
pub async fn export_volume(admin: &Admin, options: ExportOptions) -> Result<Option<String>> {
    admin.record_export(&options.name).await?;
    let config = ClientConfig { kind: ClientKind::ReadOnly, ..ClientConfig::default() };
    let client = Client::new(admin.cluster().clone(), config);
    let result = export_image(admin, &client, options).await;
    client.report_closed_volumes().await;
    result
}

async fn export_image(
    admin: &Admin,
    client: &Client,
    options: ExportOptions,
) -> Result<Option<String>> {
    let ExportOptions { name, file, force } = options;
    let volume = client.open_volume(&name).await?;
    // One entry determines both the size and the content, however long opening `file` takes.
    let entry = client.cluster().state().get_volume(volume.volume_id()).cloned();
    let entry = entry.context("the volume was deleted")?;
    let (path, size_bytes) = (file.clone(), compute_image_bytes(&entry, &volume, &name).await?);
    let export = async {
        let (writer, pending_file) =
            run_on_thread(move || ImageWriter::open(&path, size_bytes, force)).await?;
        write_consistent_image(admin, client, &volume, &entry, writer, size_bytes).await?;
        pending_file.map(PendingFile::commit).transpose()
    };
    let size = format_size(size_bytes);
    let commit = export.await.with_context(|| format!("cannot export {name:?} to {file:?}"))?;
    Ok(commit.map(|()| format!("Exported {name:?} of {size} to {file:?}.")))
}

/// Returns the size with which the volume was created, unless data lies in the rest of its last
/// sector. An image of any size thus survives an import and an export unchanged.
async fn compute_image_bytes(
    entry: &VolumeEntry,
    volume: &Volume,
    export_name: &str,
) -> Result<u64> {
    let snapshot = export_name.split_once('@').and_then(|(_, name)| entry.find_snapshot(name));
    let exact_bytes = snapshot.map_or(entry.size_bytes, |snapshot| snapshot.size_bytes);
    let device_bytes = compute_device_bytes(exact_bytes);
    let padding = volume.read_bytes(exact_bytes, (device_bytes - exact_bytes) as usize).await?;
    // A guest can write the padding before the temporary snapshot is taken.
    let is_unchanging = snapshot.is_some() || !has_writer(entry);
    Ok(if is_unchanging && padding.iter().all(|&byte| byte == 0) {
        exact_bytes
    } else {
        device_bytes
    })
}

/// A multi-attach volume has no holder during each hand-over between its writers.
fn has_writer(entry: &VolumeEntry) -> bool {
    entry.holder.is_some()
        || (entry.is_multi_attach
            && (!entry.attachments.is_empty()
                || entry.claims.iter().any(|claim| claim.state == ClaimState::Writer)))
}

async fn write_consistent_image(
    admin: &Admin,
    client: &Client,
    volume: &Volume,
    entry: &VolumeEntry,
    writer: ImageWriter,
    size_bytes: u64,
) -> Result<()> {
    let termination = listen_for_termination()?;
    let write_image = async |source: &Volume| {
        ensure!(
            (source.volume_id(), source.size_bytes())
                == (entry.volume_id, compute_device_bytes(size_bytes)),
            "the volume was resized or replaced during the export; run the command again"
        );
        let check = check_unchanged(admin, source, entry);
        run_until_terminated(termination, write_image(source, writer, size_bytes, check)).await
    };
    if volume.is_read_only() || !has_writer(entry) {
        return write_image(volume).await;
    }
    let name = &entry.name;
    let snapshot_name = format!("export-{:08x}", rand::random::<u32>());
    let export_name = format!("{name}@{snapshot_name}");
    let command = VolumeCommand::CreateTemporarySnapshot {
        snapshot_name: snapshot_name.clone(),
        owner: client.holder().clone(),
    };
    admin.change_volume(name, command).await?;
    let result = async { write_image(&client.open_volume(&export_name).await?).await }.await;
    let deletion = admin.change_volume(name, VolumeCommand::DeleteSnapshot { snapshot_name }).await;
    if let Err(error) = deletion {
        tracing::warn!(export_name, %error, "cannot delete the temporary snapshot");
    }
    result
}

/// Fails if a writer or a loss (R21) may have changed `source` since `entry` was current.
async fn check_unchanged(admin: &Admin, source: &Volume, entry: &VolumeEntry) -> Result<()> {
    ensure!(
        (admin.fetch_state().await?.get_volume(entry.volume_id))
            .is_none_or(|current| current.loss_change_count == entry.loss_change_count),
        "the volume's losses changed during the export; check `qblock loss list`, and run the command \
         again"
    );
    if source.is_read_only() {
        return Ok(());
    }
    // A snapshot also raises the attach epoch, but changes no content.
    let get_content_version =
        |it: &VolumeEntry| (it.volume_id, it.writer_epoch, it.revert_revision);
    let current = admin.fetch_volume(&entry.name).await?;
    ensure!(
        get_content_version(&current) == get_content_version(entry),
        "the volume may have changed during the export; run the command again"
    );
    Ok(())
}

async fn write_image(
    volume: &Volume,
    writer: ImageWriter,
    size_bytes: u64,
    check: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (sender, chunks) = mpsc::channel(MAX_QUEUED_BLOCKS);
    let write_chunks = run_on_thread(move || Ok(writer.write_chunks(chunks)?));
    let (write_result, read_result) =
        tokio::join!(write_chunks, read_chunks(volume, size_bytes, sender, check));
    // A failed writer also fails the reader, so its error is the cause.
    write_result.and(read_result)
}

/// Awaits `check` after the last read and before sending the last byte, because the reader of a
/// pipe takes a stream of `size_bytes` for a complete image.
async fn read_chunks(
    volume: &Volume,
    size_bytes: u64,
    chunks: mpsc::Sender<Chunk>,
    check: impl Future<Output = Result<()>>,
) -> Result<()> {
    let progress = create_progress_bar(Some(size_bytes))?;
    let read_range =
        async |Range { start, end }| Ok((start, volume.read(start, (end - start) as usize).await?));
    let reads = list_data_ranges(volume, size_bytes).map_ok(read_range);
    let mut reads = pin!(reads.try_buffered(MAX_CONCURRENT_CHUNKS));
    let mut last_chunk = Chunk { offset: size_bytes, data: Bytes::new() };
    while let Some((mut offset, segments)) = reads.try_next().await? {
        for segment in segments {
            offset += match segment {
                Segment::Hole(length) => length as u64,
                Segment::Data(data) => {
                    let length = data.len() as u64;
                    if offset + length == size_bytes {
                        last_chunk = Chunk { offset, data };
                    } else {
                        chunks.send(Chunk { offset, data }).await?;
                    }
                    length
                }
            };
        }
        progress.set_position(offset);
    }
    check.await?;
    Ok(chunks.send(last_chunk).await?)
}

/// Yields the allocated ranges in ascending order, in pieces of at most `MAX_CHUNK_BYTES`.
fn list_data_ranges(
    volume: &Volume,
    size_bytes: u64,
) -> impl Stream<Item = Result<Range<u64>, VolumeError>> {
    let list_next_ranges = move |mut offset: u64| async move {
        let extents = volume.list_extents(offset, size_bytes - offset).await?;
        let mut ranges = Vec::new();
        for extent in &extents {
            let end = offset + extent.length_bytes;
            if !extent.is_hole {
                let starts = (offset..end).step_by(MAX_CHUNK_BYTES);
                ranges
                    .extend(starts.map(|start| Ok(start..end.min(start + MAX_CHUNK_BYTES as u64))));
            }
            offset = end;
        }
        Ok::<_, VolumeError>((!extents.is_empty()).then(|| (stream::iter(ranges), offset)))
    };
    stream::try_unfold(0, list_next_ranges).try_flatten()
}
