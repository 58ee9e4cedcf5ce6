//! A reboot that a partner has yet to compare (R20).
//!
//! Witnesses can confirm a restored machine that has lost its votes in a read without witnesses. Only
//! the other voter shows that. Until then, those votes can outrank every ballot of the attach epochs
//! that preceded the reboot.

use qblock_protocol::guard;
use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::position::CheckReboot;

use super::metadata::MetadataChange;
use crate::replica::Replica;

/// Call it once the state has the leader's fences. The witnesses may confirm this start when the
/// journal is durable.
pub(super) fn record_uncompared_reboot(replica: &Replica) {
    if !replica.journal.metadata().has_uncompared_reboot {
        replica.journal.append_metadata(MetadataChange::SetUncomparedReboot(true));
    }
    collect_unclean_epochs(replica);
}

/// A later process has the stored state, whose marks are no earlier than those at the reboot.
pub(super) fn restore_uncompared_reboot(replica: &Replica) {
    if replica.journal.metadata().has_uncompared_reboot && guard!("R20.restart-inherits-reboot") {
        collect_unclean_epochs(replica);
    }
}

/// Call it once every partner has compared this start.
pub(super) fn clear_uncompared_reboot(replica: &Replica) {
    replica.journal.append_metadata(MetadataChange::SetUncomparedReboot(false));
    replica.identity.reboot_unclean_epochs.take();
}

/// A volume without an unclean mark has no record of a dead writer that a read could have committed.
fn collect_unclean_epochs(replica: &Replica) {
    let state = replica.cluster.state();
    let epochs = state.iter_volumes().filter_map(|it| Some((it.volume_id, it.unclean_epoch?)));
    replica.identity.reboot_unclean_epochs.replace(epochs.collect());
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
    let reboot_epoch = identity.reboot_unclean_epochs.borrow().get(&header.volume_id).copied();
    Ok(reboot_epoch >= Some(unclean_epoch) && !group.members.iter().all(is_compared))
}
