//! Waits for the second revision of a deletion (R22).

use qblock_protocol::message::control::Administer;
use qblock_protocol::{Revision, StateUpdate, VolumeId};
use tokio::time::Instant;

use super::push::FENCE_TIMEOUT;
use super::{Admin, AdminError};

impl Admin {
    /// Repeats the committed `request` until the intents of `volume_id` in `update`, its first reply, are
    /// complete. The leader delays each reply while an intent remains.
    pub(super) async fn wait_for_deletion(
        &self,
        request: &Administer,
        volume_id: Option<VolumeId>,
        update: &StateUpdate,
    ) -> Result<(), AdminError> {
        let deadline = Instant::now() + FENCE_TIMEOUT;
        let Some(revision) = iter_intent_revisions(update, volume_id).max() else { return Ok(()) };
        while Instant::now() < deadline {
            let Ok(reply) = self.send_request(request).await else { break };
            self.cluster.merge_state(reply.update.clone());
            if iter_intent_revisions(&reply.update, volume_id).all(|later| later > revision) {
                return Ok(());
            }
        }
        Err(AdminError::DeletionPending)
    }
}

fn iter_intent_revisions(
    update: &StateUpdate,
    volume_id: Option<VolumeId>,
) -> impl Iterator<Item = Revision> {
    let volumes = update.volumes.iter().filter(move |volume| Some(volume.volume_id) == volume_id);
    volumes.flat_map(|volume| &volume.deletion_intents).map(|intent| intent.revision)
}
