//! The quota of a volume's pool.

use crate::VolumeError;
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Admits a write that adds blocks, before it reserves space or sends an accept.
    pub(super) fn check_pool_quota(&self) -> Result<(), VolumeError> {
        Ok(())
    }
}
