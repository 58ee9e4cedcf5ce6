//! The space that clients had reserved, for as long as they may repeat their writes (R2).
//!
//! A client that has sent an accept can no longer refuse that write as a whole. Neither silence, the
//! end of a connection nor a restart of this node shows that it has sent none. So a retention ends
//! only when its client releases it, or when the attach epochs of that client have ended.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::block::ReleaseExpiredSlots;
use qblock_protocol::{AttachEpoch, ClusterState, VolumeId};
use serde::{Deserialize, Serialize};

/// A stored type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ExpiredSpace {
    pub slot_count: u32,
    /// Rows of each partner's grant (R16).
    pub row_count: u32,
}

/// What the next start of the node retains, by the lowest request that releases it.
pub(crate) type ReservationLedger = BTreeMap<ReleaseExpiredSlots, ExpiredSpace>;

struct Retention {
    space: ExpiredSpace,
    client_name: String,
    /// The client's attachments at the expiry. No write is repeated under another attach epoch.
    attachments: Vec<(VolumeId, AttachEpoch)>,
}

#[derive(Default)]
pub(super) struct ExpiredSlots {
    retentions: BTreeMap<ReleaseExpiredSlots, Retention>,
}

impl ExpiredSlots {
    pub fn add_slots(
        &mut self,
        release: ReleaseExpiredSlots,
        space: ExpiredSpace,
        state: &ClusterState,
    ) {
        let mut retention =
            Retention { space, client_name: String::new(), attachments: Vec::new() };
        for volume in state.iter_volumes() {
            if let Some(holder) = &volume.holder
                && holder.session_id == release.owner.session_id
            {
                retention.client_name.clone_from(&holder.name);
                retention.attachments.push((volume.volume_id, volume.attach_epoch));
            }
        }
        self.retentions.insert(release, retention);
    }

    /// Returns the keys of the retentions that `request` has ended.
    pub fn release_slots(&mut self, request: ReleaseExpiredSlots) -> Vec<ReleaseExpiredSlots> {
        let ended = self.retentions.extract_if(.., |&release, _| request.includes_release(release));
        ended.map(|(release, _)| release).collect()
    }

    /// Ends the retentions whose attach epochs have all ended in `state`, and returns their keys.
    pub fn remove_fenced_retentions(&mut self, state: &ClusterState) -> Vec<ReleaseExpiredSlots> {
        let is_current = |&(volume_id, attach_epoch): &_| {
            (state.get_volume(volume_id)).is_some_and(|volume| {
                volume.holder.is_some() && volume.attach_epoch == attach_epoch
            })
        };
        let ended = self.retentions.extract_if(.., |_, retention| {
            retention.attachments.retain(is_current);
            retention.attachments.is_empty()
        });
        ended.map(|(release, _)| release).collect()
    }

    pub fn sum_space(&self) -> ExpiredSpace {
        let spaces = || self.retentions.values().map(|retention| retention.space);
        ExpiredSpace {
            slot_count: spaces().map(|space| space.slot_count).sum(),
            row_count: spaces().map(|space| space.row_count).sum(),
        }
    }

    /// Lists the clients for which slots are kept, each with one of its volumes.
    pub fn list_clients(&self) -> BTreeSet<(&str, VolumeId)> {
        (self.retentions.values())
            .filter(|retention| retention.space.slot_count > 0)
            .filter_map(|retention| {
                Some((&*retention.client_name, retention.attachments.first()?.0))
            })
            .collect()
    }
}
