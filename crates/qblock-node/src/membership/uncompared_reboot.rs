//! A reboot that a partner has yet to compare (R20).
//!
//! Witnesses can confirm a restored machine that has lost its votes in a read without witnesses. Only
//! the other voter shows that. Until then, those votes can outrank every ballot of the attach epochs
//! that preceded the reboot.

use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::position::CheckReboot;
use qblock_protocol::{VolumeEntry, guard};

use super::metadata::MetadataChange;
use crate::replica::Replica;

/// Call it once the state has the leader's fences. The witnesses may confirm this start when the
/// journal is durable.
pub(super) fn record_uncompared_reboot(replica: &Replica) {
    if !replica.journal.metadata().has_uncompared_reboot {
        replica.journal.append_metadata(MetadataChange::SetUncomparedReboot(true));
    }
    collect_attach_epochs(replica);
}

/// A later process has the stored state, whose epochs are no earlier than those at the reboot.
pub(super) fn restore_uncompared_reboot(replica: &Replica) {
    if replica.journal.metadata().has_uncompared_reboot && guard!("R20.restart-inherits-reboot") {
        collect_attach_epochs(replica);
    }
}

/// Call it once every partner has compared this start.
pub(super) fn clear_uncompared_reboot(replica: &Replica) {
    replica.journal.append_metadata(MetadataChange::SetUncomparedReboot(false));
    replica.identity.reboot_attach_epochs.take();
}

/// Call it for each merged entry. The leader does not know of a reserved epoch, so the votes that the reboot
/// has lost can be in one that this node enters only afterwards.
pub(crate) fn extend_reboot_epoch(replica: &Replica, volume: &VolumeEntry) {
    let mut epochs = replica.identity.reboot_attach_epochs.borrow_mut();
    if let Some(epoch) = epochs.get_mut(&volume.volume_id)
        && *epoch == volume.get_issued_epoch()
        && guard!("R20.reboot-covers-reserved-epoch")
    {
        *epoch = volume.attach_epoch;
    }
}

fn collect_attach_epochs(replica: &Replica) {
    let state = replica.cluster.state();
    let epochs = state.iter_volumes().map(|it| (it.volume_id, it.attach_epoch));
    replica.identity.reboot_attach_epochs.replace(epochs.collect());
}

pub(super) async fn handle_check_reboot(
    replica: &Replica,
    CheckReboot { header, unclean_epoch }: CheckReboot,
) -> Result<bool, VoteError> {
    replica.voter.check_header(header)?;
    let identity = &replica.identity;
    let group = replica.voter.get_voting_group(header.group_id).ok_or(VoteError::Abstained)?;
    let is_compared =
        |&member| identity.get_member() == Some(member) || identity.is_compared(member);
    let reboot_epoch = identity.reboot_attach_epochs.borrow().get(&header.volume_id).copied();
    Ok(reboot_epoch > Some(unclean_epoch) && !group.members.iter().all(is_compared))
}
