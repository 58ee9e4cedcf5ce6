//! A data directory in memory that can lose unsynced sectors, hang or be damaged.
//!
//! The power loss of a virtual machine keeps completed direct writes, so it cannot reveal a missing
//! sync. This FUSE filesystem keeps only what `fsync`, `fdatasync` or `O_DSYNC` has promised.

mod filesystem;
mod image;

use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use anyhow::{Context, Result};
use fuser::{BackgroundSession, Config};

use self::filesystem::VolatileFilesystem;
use self::image::Image;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum DiskMode {
    #[default]
    Working,
    /// Syncs succeed without effect.
    IgnoringSyncs,
    /// No request completes.
    Hung,
}

#[derive(Default)]
struct DiskState {
    image: Image,
    mode: DiskMode,
}

#[derive(Default)]
struct SharedState {
    state: Mutex<DiskState>,
    mode_changed: Condvar,
}

impl SharedState {
    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock().expect("no request has panicked")
    }

    fn wait_until_working(&self) -> MutexGuard<'_, DiskState> {
        let is_hung = |state: &mut DiskState| state.mode == DiskMode::Hung;
        self.mode_changed.wait_while(self.lock_state(), is_hung).expect("no request has panicked")
    }
}

/// Unmounts the directory when it is dropped.
pub struct VolatileDisk {
    shared: Arc<SharedState>,
    _session: BackgroundSession,
}

impl VolatileDisk {
    /// Mounts an empty directory at `path`.
    pub fn mount(path: &Path) -> Result<Self> {
        let shared = Arc::<SharedState>::default();
        let filesystem = VolatileFilesystem { shared: Arc::clone(&shared) };
        let session = fuser::spawn_mount(filesystem, path, &Config::default())
            .with_context(|| format!("cannot mount a FUSE filesystem at {path:?}"))?;
        Ok(Self { shared, _session: session })
    }

    pub fn set_mode(&self, mode: DiskMode) {
        self.shared.lock_state().mode = mode;
        self.shared.mode_changed.notify_all();
    }

    pub fn resume_requests(&self) {
        self.set_mode(DiskMode::Working);
    }

    pub fn modify_image<T>(&self, modify: impl FnOnce(&mut Image) -> T) -> T {
        modify(&mut self.shared.lock_state().image)
    }
}
