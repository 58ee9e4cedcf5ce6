//! The commands in the audit trail. An action's name never changes.

use qblock_audit::Event;
use qblock_protocol::message::control::{
    AdminCommand, Administer, NodeCommand, PoolCommand, ProtectionCommand, VolumeCommand,
};
use qblock_rpc::PeerIdentity;

use crate::machine::StateMachine;

/// For a change that is no `AdminCommand`.
pub(crate) fn create_peer_event(action: &'static str, peer: &PeerIdentity) -> Event {
    Event::new(action, None).with_caller(&peer.to_caller())
}

/// Must precede the command, which can delete the volume that it names by identifier.
pub(super) fn describe_request(machine: &StateMachine, request: &Administer) -> Event {
    let target_name = machine.find_target(&request.command).map(|volume| volume.name.as_str());
    let command = &request.command;
    let create_event = |action, name| Event::new(action, name).with_variant_fields(command);
    let event = match command {
        AdminCommand::CreateVolume { name, .. } => create_event("volume.create", Some(name)),
        AdminCommand::CreateReceivedVolume(volume) => {
            create_event("receive.create", Some(&volume.name))
        }
        AdminCommand::CompleteVolume { .. } => create_event("import.complete", target_name),
        AdminCommand::AbortImport { .. } => create_event("import.abort", target_name),
        AdminCommand::RemoveNodes { .. } => create_event("node.remove", None),
        AdminCommand::UnlockVolumes { .. } => create_event("volume.unlock", None),
        AdminCommand::CreateHold { .. } => create_event("maintenance.hold", None),
        AdminCommand::ReleaseHold { .. } => create_event("maintenance.release", None),
        AdminCommand::Revoke { name, .. } => create_event("certificate.revoke", Some(name)),
        AdminCommand::ChangeSetting(setting) => {
            Event::new("config.set", None).with_variant_fields(setting)
        }
        AdminCommand::Volume { name, command } => {
            Event::new(get_volume_action(command), Some(name)).with_variant_fields(command)
        }
        AdminCommand::Protection { volume_id, command } => {
            let event = Event::new(get_protection_action(command), target_name);
            event.with_variant_fields(command).with_parameter("volume_id", volume_id)
        }
        AdminCommand::Node { name, command } => {
            Event::new(get_node_action(command), Some(name)).with_variant_fields(command)
        }
        AdminCommand::Pool { name, command } => {
            Event::new(get_pool_action(command), Some(name)).with_variant_fields(command)
        }
    };
    let event = request.pool.iter().fold(event, |event, pool| event.with_parameter("pool", pool));
    event.with_request_id(request.request_id)
}

fn get_volume_action(command: &VolumeCommand) -> &'static str {
    use VolumeCommand as V;
    match command {
        V::Delete { .. } => "volume.delete",
        V::Resize { .. } => "volume.resize",
        V::RequestReconnection => "volume.reconnect",
        V::Attach { .. } => "volume.attach",
        V::Detach { .. } => "volume.detach",
        V::Transfer { .. } | V::RequestTransfer { .. } | V::ConfirmTransfer { .. } => {
            "volume.transfer"
        }
        V::DeclineTransfer { .. } => "volume.decline_transfer",
        V::Clone { .. } => "volume.clone",
        V::Set { .. } => "volume.set",
        V::Unlock => "volume.unlock",
        V::Rename { .. } | V::ForceRename { .. } => "volume.rename",
        V::CreateSnapshot { .. } | V::CreateTemporarySnapshot { .. } => "snapshot.create",
        V::DeleteSnapshot { .. } => "snapshot.delete",
        V::Revert { .. } => "snapshot.revert",
        V::BeginFlatten => "flatten.begin",
        V::FinishFlatten { .. } => "flatten.finish",
        V::AcceptLosses { .. } => "loss.accept",
    }
}

fn get_protection_action(command: &ProtectionCommand) -> &'static str {
    use ProtectionCommand as P;
    match command {
        P::SetProtected { .. } => "volume.set",
        P::Restore { .. } => "trash.restore",
        P::Purge { .. } => "trash.purge",
        P::CreateScheduledSnapshot { .. } | P::CreateMirrorSnapshot { .. } => "snapshot.create",
        P::DeleteSnapshot { .. } => "snapshot.delete",
        P::BeginReceive { .. } => "receive.begin",
        P::ResizeReceive { .. } => "receive.resize",
        P::FinishReceive { .. } => "receive.finish",
        P::AbortReceive { .. } => "receive.abort",
        P::Demote => "mirror.demote",
        P::Resync => "mirror.resync",
        P::Promote { .. } => "mirror.promote",
        P::RenameSnapshot { .. } => "snapshot.rename",
        P::AddUnchangedSnapshot { .. } => "snapshot.create",
        P::MarkOrphaned => "mirror.orphan",
        P::EnsureTerm => "mirror.ensure_term",
        P::AdoptTerm { .. } => "mirror.adopt",
        P::HandOver { .. } => "mirror.hand_over",
        P::MarkSynchronized => "mirror.synchronize",
    }
}

fn get_node_action(command: &NodeCommand) -> &'static str {
    match command {
        NodeCommand::SetQuota { .. } => "node.set_quota",
        NodeCommand::Drain => "node.drain",
        NodeCommand::CancelDrain => "node.cancel_drain",
        NodeCommand::Remove { .. } => "node.remove",
    }
}

fn get_pool_action(command: &PoolCommand) -> &'static str {
    match command {
        PoolCommand::Create { .. } => "pool.create",
        PoolCommand::SetQuota { .. } | PoolCommand::SetTrashRetention { .. } => "pool.set",
        PoolCommand::Delete => "pool.delete",
        PoolCommand::CreateSchedule { .. } => "schedule.create",
        PoolCommand::DeleteSchedule { .. } => "schedule.delete",
        PoolCommand::RecordMirrorCycle { .. } | PoolCommand::RecordLinkCycle { .. } => {
            "mirror.report"
        }
    }
}
