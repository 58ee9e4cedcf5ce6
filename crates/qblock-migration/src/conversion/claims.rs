//! Turns holders, open records, displaced sessions and locks into claims.
//!
//! The upgrade has ended every session, so each gateway adopts its claims as lost. No other client
//! outlasts the upgrade. Where a gateway had both a stale and a current guest, the stale one decides.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{
    self as live, Claim, ClaimId, ClaimState, ClientHistory, ExportTarget, Revision, Transfer,
    VolumeId,
};
use xxhash_rust::xxh3::xxh3_64;

use super::transcode;
use crate::machine::{OpenRecord, StateMachine, Usage};
use crate::request::ClientState;
use crate::state::{Holder, VolumeEntry};

type Records<'a> = Vec<(&'a Holder, &'a OpenRecord)>;

/// What is known about the guests beyond the volumes' entries.
pub(super) struct Guests<'a> {
    machine: Option<&'a StateMachine>,
    records: BTreeMap<VolumeId, Records<'a>>,
}

impl<'a> Guests<'a> {
    pub fn new(machine: Option<&'a StateMachine>) -> Self {
        let mut records = BTreeMap::<_, Records>::new();
        for (session, volume_id, record) in
            machine.into_iter().flat_map(|machine| machine.open_volumes.iter_all_records())
        {
            records.entry(volume_id).or_default().push((session, record));
        }
        Self { machine, records }
    }

    /// Sets the claims, the transfer and the permitted gateways of `converted`.
    pub fn add_claims(&mut self, volume: &VolumeEntry, converted: &mut live::VolumeEntry) {
        let mut records = self.records.remove(&volume.volume_id).unwrap_or_default();
        let last_writer = self.find_last_writer(volume, &records);
        records.retain(|(_, record)| {
            record.is_gateway
                && matches!(record.usage, Usage::Reader | Usage::Writer)
                && record.former_name.is_none()
                && record.client_state != ClientState::Ended
        });
        let destination_name = match self.machine {
            Some(machine) => machine.transfers.get(&volume.volume_id),
            None => volume.transfer_destination.as_ref(),
        };
        let is_pending = self.machine.is_some_and(StateMachine::is_upgrade_pending);

        let mut states = BTreeMap::new();
        for &(session, _) in &records {
            states.insert(&session.name, (session.session_id, ClaimState::Reader));
        }
        for &(session, _) in records.iter().filter(|(_, record)| record.usage == Usage::Writer) {
            if volume.is_multi_attach || last_writer.is_none_or(|it| it.name == session.name) {
                states.insert(&session.name, (session.session_id, ClaimState::Writer));
            }
        }
        // Format 1 has no open records, so the guest of a clean detach can still run.
        let has_no_records = self.machine.is_some_and(|it| !it.upgrade.evidence.has_open_records);
        if let Some(writer) = last_writer
            && (volume.holder.is_some()
                || volume.is_open_after_detach
                || (is_pending && (has_no_records || states.contains_key(&writer.name))))
        {
            states.insert(&writer.name, (writer.session_id, ClaimState::Writer));
        }
        let writer_name = last_writer.map(|writer| &writer.name);
        if is_pending && !volume.is_multi_attach {
            // Formats 1 and 2 do not say which of several gateways has a replaced guest.
            let mut guests: Vec<_> = (states.iter_mut())
                .filter(|(name, _)| {
                    Some(**name) != destination_name && !volume.locked_gateways.contains(**name)
                })
                .collect();
            if guests.len() > 1 {
                guests.retain(|(name, _)| Some(**name) != writer_name);
                guests.into_iter().for_each(|(_, (_, state))| *state = ClaimState::Displaced);
            }
        }
        for session in volume.displaced_sessions.keys() {
            states.insert(&session.name, (session.session_id, ClaimState::Displaced));
        }
        for name in &volume.locked_gateways {
            states.entry(name).or_insert((0, ClaimState::Locked)).1 = ClaimState::Locked;
        }

        let target = converted.find_target(None).expect("every volume has a head");
        converted.claims = Vec::from_iter(states.iter().map(|(&name, &(session_id, state))| {
            let owner = Holder { name: name.clone(), session_id };
            create_claim(&owner, target, volume.revision, state)
        }));
        converted.transfer = destination_name.map(|name| Transfer {
            source_name: find_source_name(&converted.claims, name),
            destination_name: name.clone(),
            revision: volume.revision,
            awaits_connection: false,
        });
        // Only format 3 set `creation_id`, and counted the unlocks. A gateway that is alone in having
        // the volume open is no proven writer: its guest's replacement can have stopped.
        if volume.creation_id == 0 && volume.unlock_count == 0 {
            let users = states.keys().copied().filter(|_| volume.is_multi_attach);
            converted.permitted_gateways = Some(users.chain(writer_name).cloned().collect());
        }
    }

    /// Returns the gateway session that attached last, unless a revert or forced detach has followed.
    fn find_last_writer<'v>(&self, volume: &'v VolumeEntry, records: &Records) -> Option<&'v Holder>
    where
        'a: 'v,
    {
        let logged = (self.machine)
            .and_then(|it| it.upgrade.evidence.clean_attachments.get(&volume.volume_id))
            .map(|(session, epoch)| (session, *epoch));
        let (writer, epoch) = volume.get_last_attachment().or(logged)?;
        let is_client = self.machine.is_some_and(|it| !it.is_holder_gateway(volume.volume_id))
            || records.iter().any(|&(session, record)| session == writer && !record.is_gateway);
        (!is_client && epoch >= volume.revert_epoch.max(volume.forced_detach_epoch))
            .then_some(writer)
    }
}

/// Returns the writer, or else the only other gateway that can run the guest.
fn find_source_name(claims: &[Claim], destination_name: &str) -> Option<String> {
    let list_names = |state| {
        let claims =
            claims.iter().filter(|it| it.state == state && it.owner.name != destination_name);
        BTreeSet::from_iter(claims.map(|claim| claim.owner.name.clone()))
    };
    let mut reader_names = list_names(ClaimState::Reader);
    (list_names(ClaimState::Writer).pop_first())
        .or_else(|| reader_names.pop_first().filter(|_| reader_names.is_empty()))
}

/// Returns the claims of the guests that reconnect to a name which their volume has lost.
pub(super) fn convert_former_names(
    former_names: &BTreeMap<(VolumeId, Holder), String>,
) -> BTreeMap<String, Vec<Claim>> {
    let mut claims_by_name = BTreeMap::<_, Vec<Claim>>::new();
    for ((volume_id, owner), name) in former_names {
        let target =
            ExportTarget { volume_id: *volume_id, creation_id: 0, snapshot_layer_id: None };
        let claims = claims_by_name.entry(name.clone()).or_default();
        if claims.iter().all(|claim| claim.owner.name != owner.name) {
            claims.push(create_claim(owner, target, Revision::ZERO, ClaimState::Displaced));
        }
    }
    claims_by_name
}

/// Controllers and nodes convert separately, and derive the same identifier.
fn create_claim(
    owner: &Holder,
    target: ExportTarget,
    revision: Revision,
    state: ClaimState,
) -> Claim {
    let key = format!("{} {}", target.volume_id, owner.name);
    Claim {
        claim_id: ClaimId::new(xxh3_64(key.as_bytes())),
        owner: transcode(owner),
        is_gateway: true,
        is_read_only: false,
        snapshot_name: None,
        target,
        revision,
        state,
        // No earlier format says whether a client reconnects by itself, so each may.
        client_history: ClientHistory::Reconnecting,
        overlaps_writer: false,
    }
}
