//! `qblock volume import`.
//!
//! The volume is marked incomplete, and is not exported, until every byte is durable.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use qblock_client::admin::{Admin, AdminError};
use qblock_client::{Client, ClientConfig, Volume};
use qblock_protocol::message::control::{AdminCommand, ControlError};
use qblock_protocol::{MAX_VOLUME_BYTES, VolumeId};
use tokio::sync::mpsc;

use super::format::{ImageFormat, detect_format};
use super::reader::ImageReader;
use super::{
    Chunk, MAX_CONCURRENT_CHUNKS, create_progress_bar, is_standard_stream, run_on_thread,
    run_until_terminated,
};
use crate::export_uri::{ServerUri, wait_for_local_server};
use crate::service::listen_for_termination;
use crate::units::{format_size, parse_name, parse_size};

#[derive(clap::Args)]
pub struct ImportOptions {
    /// Name of the new volume
    #[arg(value_parser = parse_name)]
    name: String,
    /// A raw image or block device, or - for standard input
    file: PathBuf,
    /// Fail unless the image has exactly this size. Required for a pipe
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// Accept a pipe without --size. If its writer fails, the volume is truncated without an error
    #[arg(long, conflicts_with = "size")]
    unknown_size: bool,
    /// Import the bytes unchanged even if they look like another format, such as qcow2
    #[arg(long)]
    raw: bool,
    /// Let several gateways write in turn, instead of refusing all but the first
    #[arg(long)]
    multi_attach: bool,
    /// Pool whose quota the volume's blocks count against
    #[arg(long, value_parser = parse_name)]
    pool: Option<String>,
}

/// Returns the confirmation for the user. On failure, deletes the volume again.
pub async fn import_volume(admin: &Admin, options: ImportOptions) -> Result<String> {
    let ImportOptions { name, file, .. } = &options;
    let path = file.clone();
    let reader = (run_on_thread(move || Ok(ImageReader::open(&path)?)).await)
        .with_context(|| format!("cannot read {file:?}"))?;
    ensure!(!reader.header.is_empty(), "the image {file:?} is empty");
    let header = reader.header.clone();
    let check_format = async |footer: &[u8]| match detect_format(&header, footer) {
        Some(format) if !options.raw => bail!(
            "the image {}\nor pass --raw to import its bytes unchanged",
            explain_conversion(admin, format, &options).await
        ),
        _ => Ok(()),
    };
    check_format(&reader.footer).await?;
    reader.size_bytes.map_or(Ok(()), |size_bytes| check_size(size_bytes, options.size))?;
    let expected_bytes = reader.size_bytes.or(options.size);
    ensure!(
        expected_bytes.is_some() || options.unknown_size,
        "the image {file:?} is a stream, whose truncation cannot be detected; pass its exact size \
         with --size, or pass --unknown-size and check the exit status of its writer"
    );

    abort_abandoned_import(admin, name).await?;
    let termination = listen_for_termination()?;
    let command = AdminCommand::CreateVolume {
        name: name.clone(),
        size_bytes: expected_bytes.unwrap_or(MAX_VOLUME_BYTES),
        is_multi_attach: options.multi_attach,
        is_incomplete: true,
    };
    let (volume_id, is_stored) =
        match admin.run_command_in_pool(command, options.pool.clone()).await {
            Err(AdminError::ChangeNotStored { volume_id }) => (volume_id, false),
            result => (result?, true),
        };
    let volume_id = volume_id.context("the reply names no volume")?;
    let config = ClientConfig { name: "import".into(), ..ClientConfig::default() };
    let client = Client::new(admin.cluster().clone(), config);
    let fill_volume = async {
        ensure!(is_stored, "no group has two reachable members; start or reconnect the nodes");
        let volume = open_created_volume(&client, name, volume_id).await?;
        let (size_bytes, footer) = write_image(&volume, reader, expected_bytes).await?;
        check_format(&footer).await?;
        volume.close().await;
        ensure!(
            admin.fetch_volume(name).await?.loss_change_count == 0,
            "blocks were lost during the import; run the command again"
        );
        Ok(size_bytes)
    };
    match run_until_terminated(termination, fill_volume).await {
        Ok(size_bytes) => {
            admin.run_command(AdminCommand::CompleteVolume { volume_id, size_bytes }).await?;
            Ok(format!("Imported volume {name:?} of {}.", format_size(size_bytes)))
        }
        Err(error) => {
            let delete_volume = async {
                // Writes in flight keep the volume open, which would prevent its deletion.
                client.detach_volumes().await;
                Ok(admin.run_command(AdminCommand::AbortImport { volume_id }).await?)
            };
            if let Err(error) = run_until_terminated(listen_for_termination()?, delete_volume).await
            {
                tracing::warn!(name, %error, "cannot delete the incomplete volume");
            }
            Err(error.context(format!("cannot import volume {name:?}")))
        }
    }
}

/// Returns the commands that import a file of `format`. They never write to an existing volume.
async fn explain_conversion(admin: &Admin, format: ImageFormat, options: &ImportOptions) -> String {
    // With a directory, the name is neither an option nor, to `qemu-img`, a protocol.
    let path = Path::new(".").join(&options.file);
    let file = match is_standard_stream(&options.file) {
        true => "FILE".into(),
        false => shell_words::quote(&path.to_string_lossy()).into_owned(),
    };
    let pool_option = options.pool.as_ref().map(|pool| format!("--pool={pool}"));
    let arguments = shell_words::join(
        (pool_option.as_deref().into_iter())
            .chain(options.multi_attach.then_some("--multi-attach"))
            .chain(options.name.starts_with('-').then_some("--"))
            .chain([options.name.as_str()]),
    );
    match format {
        ImageFormat::Container(format) => {
            let (server, location) = match wait_for_local_server(admin).await {
                Ok(server) => (server, ""),
                Err(_) => (ServerUri::of_packaged_gateway(), ", on a machine with a gateway,"),
            };
            format!(
                "is in {format} format, not raw; write it to a new volume{location} with:\n  \
                 qblock volume create --size SIZE {arguments} &&  # the virtual size in `qemu-img info`\n  \
                 qemu-img convert -n --target-is-zero -p -W -f {format} -O raw {file} {}",
                shell_words::quote(&server.format_export(&options.name))
            )
        }
        ImageFormat::Archive(command) => format!(
            "is compressed or archived; import its content with:\n  \
             {command} {file} | qblock volume import --size SIZE {arguments} -  # SIZE of the raw image"
        ),
        ImageFormat::Foreign(description) => format!("is not raw, but {description},"),
        ImageFormat::Packed(format) => {
            format!("is not raw, but in the format {:?}; unpack it,", format.name())
        }
    }
}

/// Deletes what a killed import of `name` left behind, so that the command can be retried.
async fn abort_abandoned_import(admin: &Admin, name: &str) -> Result<()> {
    let volume = admin.fetch_state().await?.find_volume(name).cloned();
    let Some(volume) = volume.filter(|volume| volume.is_incomplete) else { return Ok(()) };
    let result = admin.run_command(AdminCommand::AbortImport { volume_id: volume.volume_id }).await;
    ensure!(
        !matches!(result, Err(AdminError::Refused(ControlError::VolumeOpen { .. }))),
        "another import of volume {name:?} is running; wait for it, or choose another name"
    );
    Ok(result.map(drop)?)
}

async fn open_created_volume(client: &Client, name: &str, volume_id: VolumeId) -> Result<Volume> {
    let volume = client.open_incomplete_volume(name).await?;
    ensure!(volume.volume_id() == volume_id, "another command has replaced the volume");
    // The attachment tells a second import that this one is running.
    volume.attach().await?;
    Ok(volume)
}

/// Returns the size and the footer of the image.
async fn write_image(
    volume: &Volume,
    reader: ImageReader,
    expected_bytes: Option<u64>,
) -> Result<(u64, Vec<u8>)> {
    let progress = create_progress_bar(expected_bytes)?;
    let (sender, mut chunks) = mpsc::channel(MAX_CONCURRENT_CHUNKS);
    let read_chunks = run_on_thread(move || {
        reader.send_chunks(&sender, &progress).context("cannot read the image")
    });
    let write_chunk = async |Chunk { offset, data }| {
        let size_bytes = volume.size_bytes();
        ensure!(offset + data.len() as u64 <= size_bytes, "the image exceeds {size_bytes} bytes");
        Ok(volume.write(offset, data).await?)
    };
    let write_chunks = (stream::poll_fn(|context| chunks.poll_recv(context)).map(Ok))
        .try_for_each_concurrent(MAX_CONCURRENT_CHUNKS, write_chunk);
    let ((size_bytes, footer), ()) = tokio::try_join!(read_chunks, write_chunks)?;
    check_size(size_bytes, expected_bytes)?;
    Ok((size_bytes, footer))
}

fn check_size(size_bytes: u64, expected_bytes: Option<u64>) -> Result<()> {
    let expected_bytes = expected_bytes.unwrap_or(size_bytes);
    ensure!(
        size_bytes == expected_bytes,
        "the image has {size_bytes} bytes, but {expected_bytes} bytes were expected"
    );
    Ok(())
}
