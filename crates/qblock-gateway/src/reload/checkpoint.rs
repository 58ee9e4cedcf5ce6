//! The part of each worker's cached cluster state that is encoded before the connections pause.
//!
//! The workers have nearly equal catalogs. The first one's volumes are therefore encoded once, in one part for
//! each worker. The next executable's workers decode those parts in parallel, and share the entries.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::{Arc, LazyLock};

use futures::future::try_join_all;
use qblock_encoding::{decode_value, encode_value};
use qblock_nbd::ByteStream;
use qblock_protocol::VolumeEntry;
use qblock_quorum::StateCheckpoint;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

use super::inheritance::create_anonymous_file;
use crate::ReloadError;
use crate::catalog::WorkerPool;
use crate::worker::Command;

/// A part of the catalog, which the first thread that needs it decodes.
type LazyVolumes =
    LazyLock<Vec<Arc<VolumeEntry>>, Box<dyn FnOnce() -> Vec<Arc<VolumeEntry>> + Send>>;

/// Returns a worker's checkpoint, on that worker's thread.
pub type CheckpointLoader = Box<dyn FnOnce() -> StateCheckpoint + Send>;

pub struct WrittenCheckpoint {
    pub checkpoint: Arc<StateCheckpoint>,
    /// Has the checkpoint without the shared volumes.
    pub file: File,
    /// Has one part of the shared volumes.
    pub volume_file: File,
}

impl<S: ByteStream> WorkerPool<S> {
    /// Returns one for each worker, or none unless each has one. No worker's thread encodes it.
    pub async fn write_checkpoints(&self) -> Result<Vec<WrittenCheckpoint>, ReloadError> {
        let replies = self.workers.iter().map(|it| it.send_command(Command::CreateCheckpoint));
        let checkpoints = try_join_all(replies).await?.into_iter().map(|it| it.map(Arc::new));
        let checkpoints: Vec<_> = Option::from_iter(checkpoints).unwrap_or_default();
        let writes = checkpoints.iter().enumerate().map(async |(index, checkpoint)| {
            let (checkpoint, first) = (Arc::clone(checkpoint), Arc::clone(&checkpoints[0]));
            let part_count = checkpoints.len();
            let write_files = move || {
                let volumes = Vec::from_iter(first.iter_volumes().skip(index).step_by(part_count));
                let file = write_value(&checkpoint.omit_shared_volumes(&first))?;
                Ok(WrittenCheckpoint { checkpoint, file, volume_file: write_value(&volumes)? })
            };
            spawn_blocking(write_files).await.expect("encoding does not panic")
        });
        try_join_all(writes).await.map_err(ReloadError::Save)
    }
}

/// Returns one loader for each of `files`. The arguments are the fields of each [`WrittenCheckpoint`].
pub fn create_loaders(files: Vec<File>, volume_files: Vec<File>) -> Vec<CheckpointLoader> {
    let create_part = |file| LazyVolumes::new(Box::new(move || read_value(file)));
    let parts = Arc::<[_]>::from_iter(volume_files.into_iter().map(create_part));
    let create_loader = |(index, file)| {
        let parts = Arc::clone(&parts);
        Box::new(move || {
            // Each worker starts with another part.
            let rotated_parts = parts.iter().cycle().skip(index).take(parts.len());
            let volumes = rotated_parts.flat_map(|part| part.iter().cloned()).collect();
            read_value::<StateCheckpoint>(file).add_shared_volumes(volumes)
        }) as CheckpointLoader
    };
    files.into_iter().enumerate().map(create_loader).collect()
}

fn write_value(value: &impl Serialize) -> io::Result<File> {
    let mut file = create_anonymous_file()?;
    file.write_all(&encode_value(value))?;
    file.rewind()?;
    Ok(file)
}

/// Panics after a failure, because the previous executable has ended.
fn read_value<T: DeserializeOwned>(mut file: File) -> T {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).expect("an anonymous file is readable");
    decode_value(&bytes).expect("a later build decodes a checkpoint")
}
