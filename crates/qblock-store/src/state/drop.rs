//! The guarded drop (R11, R12), and the one function that frees payload.

use qblock_protocol::{AttachEpoch, RecordKind, guard};

use super::State;
use crate::format::LogEntry;
use crate::index::{CopyKey, Entry};
use crate::{CopyClass, DropCandidate, DropError, DropEvidence, LogSequence};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DropReason {
    Superseded,
    DeletedVolume,
    UnreachableLayer,
    Surplus,
    Cached,
    Purged,
}

impl State {
    pub fn drop_copy(
        &mut self,
        candidate: DropCandidate,
        evidence: DropEvidence,
    ) -> Result<LogSequence, DropError> {
        self.log.check_space(0)?;
        let DropCandidate { key, class, .. } = candidate;
        let copy_key = CopyKey { key, is_cached: class == CopyClass::Cached };
        let entry = self.index.get_copy(copy_key).ok_or(DropError::NotFound { key })?;
        // Selecting again compares version, generation and class at once (R12).
        let reason = if !guard!("R12.drop-checks-generation")
            || self.index.select_copy(copy_key) == Some(candidate)
        {
            check_evidence(&candidate, &entry, evidence, self.config.group_count)
                .ok_or(DropError::InvalidEvidence { key, class, evidence })
        } else {
            Err(DropError::Modified { key })
        };
        let reason = reason.inspect_err(|_| self.counters.refused_drop_count += 1)?;

        for pending in &entry.pending {
            self.log.append(LogEntry::RemovePending { key, version: pending.record.version });
        }
        self.log.append(LogEntry::ClearRow { row_index: entry.row_index });
        self.free_row(entry.row_index);
        self.index.replace_copy(copy_key, Some(&entry), None);
        self.free_payload(&entry, None, reason);
        if !copy_key.is_cached {
            self.log.mark_reportable(Some(key));
        }
        Ok(self.log.get_last_sequence())
    }

    /// Releases and counts the slots that `old` has and `new` lacks, after the change was logged.
    pub(super) fn free_payload(&mut self, old: &Entry, new: Option<&Entry>, reason: DropReason) {
        let drops = &mut self.counters.drops;
        drops.purged += u64::from(reason == DropReason::Purged);
        for slot_index in old.iter_slots() {
            if new.is_some_and(|new| new.iter_slots().any(|other| other == slot_index)) {
                continue;
            }
            let is_rewritten = (new.zip(old.find_slot_version(slot_index)))
                .is_some_and(|(new, version)| new.find_intact_payload(version).is_some());
            *match reason {
                _ if is_rewritten => &mut drops.rewritten,
                DropReason::Superseded => &mut drops.superseded,
                DropReason::DeletedVolume => &mut drops.deleted_volume,
                DropReason::UnreachableLayer => &mut drops.unreachable_layer,
                DropReason::Surplus => &mut drops.surplus,
                DropReason::Cached => &mut drops.cached,
                DropReason::Purged => unreachable!("purged entry={old:?} has payload"),
            } += 1;
            self.payload_cache.remove_block(slot_index);
            self.slots.release_slot(slot_index, self.log.get_last_sequence());
        }
    }
}

/// Returns the reason for the drop if `evidence` applies to the candidate (R11).
fn check_evidence(
    candidate: &DropCandidate,
    entry: &Entry,
    evidence: DropEvidence,
    group_count: u32,
) -> Option<DropReason> {
    let DropCandidate { key, class, .. } = *candidate;
    match evidence {
        DropEvidence::DeletedVolume(volume_id) => {
            (key.volume_id == volume_id).then_some(DropReason::DeletedVolume)
        }
        DropEvidence::UnreachableLayer(volume_id, layer_id) => {
            let is_in_layer = key.volume_id == volume_id && key.layer_id == layer_id;
            is_in_layer.then_some(DropReason::UnreachableLayer)
        }
        DropEvidence::Demotion => match class {
            CopyClass::Required => None,
            CopyClass::Surplus => Some(DropReason::Surplus),
            CopyClass::Cached => Some(DropReason::Cached),
        },
        DropEvidence::Purge { promise } => {
            let state = entry.get_state();
            let is_purgeable = state.record.kind != RecordKind::Payload
                && entry.count_slots() == 0
                && state.get_promise(AttachEpoch::ZERO) <= promise;
            is_purgeable.then_some(DropReason::Purged)
        }
        DropEvidence::SupersededByJoin { group_id, replica_set, joining } => {
            let is_superseded = key.compute_group_id(group_count) == group_id
                && class != CopyClass::Cached
                && (!guard!("R11.member-keeps-copy-during-join")
                    || !replica_set.contains(&joining));
            is_superseded.then_some(DropReason::Superseded)
        }
    }
}
