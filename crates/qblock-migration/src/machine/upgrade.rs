//! The guests that outlast an upgrade. Format version 2 did not record which of them writes, and
//! version 1 did not record them at all.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{AttachEpoch, VolumeId};
use serde::{Deserialize, Serialize};

use super::open_volumes::OpenRecord;
use super::{Command, StateMachine, Usage};
use crate::state::{Holder, VolumeEntry};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UpgradeState {
    /// Whether an earlier version wrote the state, and `Command::FinishUpgrade` has not followed.
    is_pending: bool,
    /// Depends on the log position of this controller's snapshot, so only a command may apply it.
    #[serde(skip)]
    pub evidence: UpgradeEvidence,
}

/// What an earlier version's snapshot and log show beyond the state. The default restricts most.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UpgradeEvidence {
    pub has_open_records: bool,
    /// Each volume's latest attachment, if its holder has ended it and it is not an import's.
    pub clean_attachments: BTreeMap<VolumeId, (Holder, AttachEpoch)>,
    /// The volumes whose latest attachment is an import's, so that no gateway has written them.
    imported_ids: BTreeSet<VolumeId>,
}

impl UpgradeState {
    pub fn for_snapshot(has_open_records: bool) -> Self {
        let evidence = UpgradeEvidence { has_open_records, ..UpgradeEvidence::default() };
        Self { is_pending: true, evidence }
    }
}

impl StateMachine {
    pub fn is_upgrade_pending(&self) -> bool {
        self.upgrade.is_pending
    }

    /// Must precede each `command` of an earlier version.
    pub(super) fn record_upgrade_evidence(&mut self, command: &Command) {
        self.upgrade.is_pending = true;
        match command {
            Command::Attach(request) => {
                self.upgrade.evidence.clean_attachments.remove(&request.volume_id);
                self.upgrade.evidence.imported_ids.remove(&request.volume_id);
            }
            Command::Detach(request)
                if self.get_attached_volume(request).is_some_and(|volume| volume.is_incomplete) =>
            {
                self.upgrade.evidence.imported_ids.insert(request.volume_id);
            }
            Command::Detach(request)
                if request.is_clean && self.get_attached_volume(request).is_some() =>
            {
                let attachment = (request.holder.clone(), request.attach_epoch);
                self.upgrade.evidence.clean_attachments.insert(request.volume_id, attachment);
            }
            Command::Administer(_)
            | Command::SetGatewayPresence { .. }
            | Command::SetOpenVolumesV2 { .. } => self.upgrade.evidence.has_open_records = true,
            _ => {}
        }
    }

    pub(super) fn finish_upgrade(&mut self, evidence: UpgradeEvidence) {
        if !self.is_upgrade_pending() {
            return;
        }
        self.upgrade = UpgradeState::default();
        self.publish_configured_quotas();
        if !evidence.has_open_records {
            let volumes = self.cluster().iter_volumes().filter(|volume| !volume.is_incomplete);
            let volumes = Vec::from_iter(volumes.map(|volume| VolumeEntry {
                has_unrecorded_guests: true,
                ..VolumeEntry::clone(volume)
            }));
            // The last writer is the only guest of which version 1 has a trace.
            for volume in volumes.iter().filter(|volume| !volume.is_multi_attach) {
                let ended = evidence.clean_attachments.get(&volume.volume_id);
                let attachment = (volume.get_last_attachment())
                    .or(ended.map(|(session, epoch)| (session, *epoch)))
                    .filter(|&(_, epoch)| {
                        epoch >= volume.revert_epoch.max(volume.forced_detach_epoch)
                    });
                if let Some((writer, _)) = attachment {
                    let record = OpenRecord::new(true, Usage::Reader);
                    self.open_volumes.insert_record(writer.clone(), volume.volume_id, record);
                }
            }
            self.state.publish_volumes(volumes);
        }
        let mut sessions_by_volume = BTreeMap::<_, Vec<_>>::new();
        for (session, volume_id, record) in self.open_volumes.iter_all_records() {
            if record.is_gateway && !self.is_transfer_permitted(volume_id, &session.name) {
                sessions_by_volume.entry(volume_id).or_default().push(session.clone());
            }
        }
        let volumes = sessions_by_volume.into_iter().filter_map(|(volume_id, sessions)| {
            self.restore_writer(volume_id, sessions, &evidence)
        });
        let volumes = Vec::from_iter(volumes);
        self.state.publish_volumes(volumes);
    }

    /// Makes the gateway among `sessions` that attached last the writer, and displaces the others. If
    /// it is unknown which of several that is, it displaces all. Returns the entry to publish.
    fn restore_writer(
        &mut self,
        volume_id: VolumeId,
        mut sessions: Vec<Holder>,
        evidence: &UpgradeEvidence,
    ) -> Option<VolumeEntry> {
        let mut volume =
            self.get_volume(volume_id).ok().filter(|volume| !volume.is_multi_attach)?.clone();
        sessions.retain(|session| !volume.locked_gateways.contains(&session.name));
        if volume.get_last_attachment().is_none() {
            volume.ended_attachment = evidence.clean_attachments.get(&volume_id).cloned();
        }
        let is_contended = sessions.iter().any(|session| session.name != sessions[0].name);
        if volume.get_last_attachment().is_none()
            && !is_contended
            && volume.attach_epoch > AttachEpoch::ZERO
            && !evidence.imported_ids.contains(&volume_id)
        {
            // The log no longer has the last attachment, and only one gateway can run the guest.
            volume.ended_attachment =
                sessions.first().map(|session| (session.clone(), volume.attach_epoch));
        }
        let override_epoch = volume.revert_epoch.max(volume.forced_detach_epoch);
        let writer_name = (volume.get_last_attachment())
            .filter(|&(_, epoch)| epoch >= override_epoch)
            .map(|(writer, _)| writer.name.clone());
        if is_contended {
            // A guest that has already reconnected was admitted in the current epoch.
            self.raise_attach_epoch(&mut volume);
        }
        for session in sessions {
            if writer_name.as_ref() == Some(&session.name) {
                self.open_volumes.mark_writer(&session, volume_id);
            } else if is_contended {
                volume.displaced_sessions.insert(session, volume.attach_epoch);
            }
        }
        self.open_volumes.retain_records(volume_id, |_, record| {
            record.is_upgraded_writer = record.is_gateway && record.usage == Usage::Writer;
            true
        });
        volume.is_open_after_detach = self.is_open_after_detach(&volume);
        Some(volume)
    }
}
