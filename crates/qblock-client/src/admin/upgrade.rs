//! Rolling upgrades.

use qblock_protocol::message::upgrade::{FinalizeUpgrade, GetUpgradeStatus, UpgradeStatus};
use qblock_protocol::{ClusterVersion, guard};

use super::{Admin, AdminError};

impl Admin {
    pub async fn fetch_upgrade_status(&self) -> Result<UpgradeStatus, AdminError> {
        self.query_leader(&GetUpgradeStatus).await
    }

    /// Activates `version`, which must be at most the successor of the active one. It is safe to repeat.
    /// After a success, a rebuild of the controllers finds that version.
    pub async fn finalize_upgrade(
        &self,
        version: ClusterVersion,
        ignores_down: bool,
    ) -> Result<(), AdminError> {
        self.call_leader(&FinalizeUpgrade { version, ignores_down }).await?;
        if guard!("R22.finalization-is-stored") {
            self.store_leader_state().await?;
        }
        Ok(())
    }
}
