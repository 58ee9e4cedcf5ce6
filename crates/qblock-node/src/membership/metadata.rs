//! The membership state that a node keeps in its journal.

use std::collections::{BTreeMap, BTreeSet};

use qblock_encoding::is_default;
use qblock_protocol::message::change::DecisionRegister;
use qblock_protocol::message::position::StoredPosition;
use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{AttachEpoch, GroupEntry, GroupId, Member, NodeId, VolumeId};
use serde::{Deserialize, Serialize};

/// A position from an earlier boot than these is compared only by its sequence, and confirms no start.
pub(super) const MAX_BOOT_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub(crate) registration: Option<Registration>,
    /// The latest starts on this disk, oldest first.
    pub(crate) boots: Vec<LogPosition>,
    /// The latest log positions of the nodes whose partner or witness this incarnation is or was.
    pub(crate) positions: BTreeMap<NodeId, StoredPosition>,
    /// Changes whose outcome the controllers may not have recorded.
    pub(crate) decisions: BTreeMap<GroupId, Decision>,
    /// Set from a conversion or a reboot until the confirmation: the log can have lost votes whose
    /// positions no other node has stored. A partner's reply then counts only after an adoption.
    pub(crate) has_uncertified_votes: bool,
    /// Set before witnesses may confirm a start, until every partner has compared it or a later one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) has_uncompared_reboot: bool,
    /// Set from the first start with `has_uncertified_votes` until the confirmation.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) adoption: Option<AdoptionProgress>,
}

/// Lets a restart distinguish the fences under which the node may have voted from later ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AdoptionProgress {
    /// The fences that the first unconfirmed start has recovered.
    pub fences: BTreeMap<VolumeId, AttachEpoch>,
    /// The partners whose comparison has counted since. The node has voted in no group of another.
    pub counted_partners: BTreeSet<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Registration {
    /// The node abstains until the controllers issue a new incarnation (R9). Storing `request_id`
    /// lets a node that crashes before it has stored the reply obtain the same incarnation again.
    Requested {
        request_id: u64,
        replaces: Option<Member>,
    },
    Granted(Member),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    /// The group's entry with the change in progress.
    pub group: GroupEntry,
    pub register: DecisionRegister,
    /// Whether this node has granted the joining node's ballot, which a later promise would not show.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_promised_activation: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum MetadataChange {
    SetRegistration(Registration),
    /// A start, with the sequence at which recovery found the end of the log.
    AddBoot(LogPosition),
    SetPosition(StoredPosition),
    SetDecisions(Vec<(GroupId, Decision)>),
    RemoveDecisions(Vec<GroupId>),
    SetUncertifiedVotes(bool),
    /// An incarnation that has ended can have lost later positions than these.
    ClearPositions,
    SetUncomparedReboot(bool),
    SetAdoption(Option<AdoptionProgress>),
    AddCountedPartner(Member),
}

impl Metadata {
    pub(crate) fn apply(&mut self, change: MetadataChange) {
        match change {
            MetadataChange::SetRegistration(registration) => self.registration = Some(registration),
            MetadataChange::AddBoot(boot) => {
                if self.boots.len() == MAX_BOOT_COUNT {
                    self.boots.remove(0);
                }
                self.boots.push(boot);
            }
            MetadataChange::SetPosition(stored) => {
                self.positions.insert(stored.witness.member.node_id, stored);
            }
            MetadataChange::ClearPositions => self.positions.clear(),
            MetadataChange::SetUncertifiedVotes(value) => self.has_uncertified_votes = value,
            MetadataChange::SetUncomparedReboot(value) => self.has_uncompared_reboot = value,
            MetadataChange::SetAdoption(adoption) => self.adoption = adoption,
            MetadataChange::AddCountedPartner(partner) => {
                if let Some(adoption) = &mut self.adoption {
                    adoption.counted_partners.insert(partner);
                }
            }
            MetadataChange::SetDecisions(decisions) => self.decisions.extend(decisions),
            MetadataChange::RemoveDecisions(group_ids) => {
                for group_id in group_ids {
                    self.decisions.remove(&group_id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::message::position::is_position_lost;

    use super::{LogPosition, Metadata, MetadataChange};

    #[test]
    fn reports_position_as_lost_only_outside_the_boot_history() {
        let mut metadata = Metadata::default();
        for (boot_count, sequence, boot_id) in [(4, 10, 44), (5, 50, 55), (6, 80, 66)] {
            metadata.apply(MetadataChange::AddBoot(LogPosition { boot_count, sequence, boot_id }));
        }
        let cases = [
            ("before the history", 3, 10, 33, false),
            ("before the history and past its start", 3, 11, 33, true),
            ("end of an earlier boot", 4, 50, 44, false),
            ("past the end of an earlier boot", 4, 51, 44, true),
            ("past the end of the previous boot", 5, 81, 55, true),
            ("same boot count on a diverged disk", 5, 60, 56, true),
            ("durable end of the current boot", 6, 90, 66, false),
            ("past the durable end", 6, 91, 66, true),
            ("later boot", 7, 0, 77, true),
        ];
        for (name, boot_count, sequence, boot_id, expected) in cases {
            let position = LogPosition { boot_count, sequence, boot_id };
            assert_eq!(is_position_lost(&metadata.boots, position, 90), expected, "case={name}");
        }
    }
}
