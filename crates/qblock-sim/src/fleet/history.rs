//! What the guests did and what the nodes accepted, and the check of the guarantee on it.
//!
//! A guest reads a block once, and bases each write on what it has read or written there. The nodes'
//! votes give the order in which the writes took effect. No rule of the gateways is consulted.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::block::{Accept, Proposal};
use qblock_protocol::{
    AttachEpoch, AttachmentId, BlockIndex, BlockKey, ClusterState, Content, LayerId, QUORUM_SIZE,
    Version, VolumeId,
};
use rustc_hash::FxHashMap;

use super::operator::REVERT_SNAPSHOT_NAME;
use crate::Message;

/// Index into [`History::guests`].
pub(super) type GuestIndex = usize;

/// All times are values of one logical clock, and a write's value is the time of its creation.
#[derive(Debug)]
pub(super) struct GuestRecord {
    pub start_time: u64,
    pub first_gateway_index: usize,
    pub attachment_id: Option<AttachmentId>,
    /// The volume that the guest has read first, and when.
    pub first_read: Option<(VolumeId, u64)>,
}

#[derive(Debug)]
struct Write {
    guest_index: GuestIndex,
    /// The value that the guest believed the block to have.
    base_value: u64,
    acknowledgement_time: Option<u64>,
    /// The gateways to which the guest has sent it.
    gateway_indexes: BTreeSet<usize>,
}

#[derive(Debug)]
struct Read {
    guest_index: GuestIndex,
    block_index: BlockIndex,
    start_time: u64,
    value: u64,
}

/// A version that a gateway has proposed.
#[derive(Debug)]
struct Proposed {
    value: u64,
    time: u64,
    voter_names: BTreeSet<Rc<str>>,
}

#[derive(Clone, Copy, Debug)]
struct Layer {
    parent_id: Option<LayerId>,
    /// Whether a revert created it.
    is_branch: bool,
    /// The time of the latest revert up to this layer, or zero.
    revert_time: u64,
}

#[derive(Debug)]
struct VolumeRecord {
    /// The value of every block that has not been written.
    initial_value: u64,
    is_multi_attach: bool,
    layers: BTreeMap<LayerId, Layer>,
    /// Each ID, with the time and the attach epoch of its revocation.
    revocations: BTreeMap<AttachmentId, Option<(u64, AttachEpoch)>>,
}

#[derive(Default)]
pub(super) struct History {
    time: u64,
    pub guests: Vec<GuestRecord>,
    /// The value of each snapshot from which a volume can be cloned.
    pub image_values: BTreeMap<LayerId, u64>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    writes: BTreeMap<u64, Write>,
    reads: Vec<Read>,
    proposals: BTreeMap<(BlockKey, Version), Proposed>,
    /// The proposals of each `Accept`, by connection and call.
    calls: FxHashMap<(u64, u64), Vec<(BlockKey, Version)>>,
}

impl History {
    pub fn advance_time(&mut self) -> u64 {
        self.time += 1;
        self.time
    }

    pub fn observe_state(&mut self, state: &ClusterState) {
        let time = self.advance_time();
        for entry in state.iter_volumes() {
            let Some(parent) = entry.parent else { continue };
            let volume = self.volumes.entry(entry.volume_id).or_insert_with(|| VolumeRecord {
                initial_value: self.image_values[&parent.layer_id],
                is_multi_attach: entry.is_multi_attach,
                layers: BTreeMap::new(),
                revocations: BTreeMap::new(),
            });
            if !volume.layers.contains_key(&entry.head_layer_id) {
                let previous = volume.layers.last_key_value();
                let is_branch = (entry.branches.keys().next_back()).is_some_and(|first_id| {
                    previous.is_none_or(|(layer_id, _)| first_id > layer_id)
                });
                let layer = match entry.find_snapshot(REVERT_SNAPSHOT_NAME) {
                    Some(snapshot) if is_branch => Layer {
                        parent_id: Some(snapshot.layer_id),
                        is_branch: true,
                        revert_time: time,
                    },
                    _ => Layer {
                        parent_id: previous.map(|(layer_id, _)| *layer_id),
                        is_branch: false,
                        revert_time: previous.map_or(0, |(_, layer)| layer.revert_time),
                    },
                };
                volume.layers.insert(entry.head_layer_id, layer);
            }
            for attachment in &entry.attachments {
                let revocation = volume.revocations.entry(attachment.attachment_id).or_default();
                assert!(revocation.is_none(), "W1: the revoked {attachment:?} is valid again");
            }
            for (attachment_id, revocation) in &mut volume.revocations {
                if entry.find_attachment(*attachment_id).is_none() {
                    revocation.get_or_insert((time, entry.attach_epoch));
                }
            }
        }
    }

    pub fn observe_message(&mut self, message: &Message) {
        let Some(call_id) = message.get_call_id() else { return };
        if let Some(Accept { proposals, .. }) = message.decode_request() {
            let time = self.advance_time();
            for Proposal { key, record, content, .. } in &proposals {
                // Guests write only the first page of a block.
                if let Content::Block(pages) | Content::Patch { pages, .. } = content
                    && let Some(page) = pages.iter().next()
                {
                    let value = u64::from_le_bytes(page.data.as_chunks().0[0]);
                    let proposed = Proposed { value, time, voter_names: BTreeSet::new() };
                    self.proposals.entry((*key, record.version)).or_insert(proposed);
                }
            }
            let versions = proposals.iter().map(|proposal| (proposal.key, proposal.record.version));
            self.calls.insert(call_id, versions.collect());
        } else if let Some(Ok(vote)) = message.decode_reply::<Accept>()
            && !vote.value.is_persisted_only
        {
            for (version, result) in self.calls[&call_id].iter().zip(vote.value.results) {
                if let (Some(proposed), Ok(_)) = (self.proposals.get_mut(version), result) {
                    proposed.voter_names.insert(message.sender.clone());
                }
            }
        }
    }

    /// Returns the new write's value.
    pub fn create_write(&mut self, guest_index: GuestIndex, base_value: u64) -> u64 {
        let (value, gateway_indexes) = (self.advance_time(), BTreeSet::new());
        let write = Write { guest_index, base_value, acknowledgement_time: None, gateway_indexes };
        self.writes.insert(value, write);
        value
    }

    pub fn record_transmission(&mut self, value: u64, gateway_index: usize) {
        self.writes
            .get_mut(&value)
            .expect("the write exists")
            .gateway_indexes
            .insert(gateway_index);
    }

    pub fn record_acknowledgement(&mut self, value: u64) {
        let time = self.advance_time();
        self.writes.get_mut(&value).expect("the write exists").acknowledgement_time = Some(time);
    }

    /// Checks that the guest has read only one volume. A read of a snapshot has no `start_time`.
    pub fn record_read(
        &mut self,
        guest_index: GuestIndex,
        block_index: BlockIndex,
        start_time: Option<u64>,
        value: u64,
    ) {
        let initial_id = self.volumes.iter().find(|(_, volume)| volume.initial_value == value);
        let written_key = self.proposals.iter().find(|(_, proposed)| proposed.value == value);
        let volume_id = (initial_id.map(|(volume_id, _)| *volume_id))
            .or(written_key.map(|((key, _), _)| key.volume_id))
            .unwrap_or_else(|| {
                panic!("guest {guest_index} read value={value}, which nobody wrote")
            });
        let time = self.advance_time();
        let (first_id, _) = *self.guests[guest_index].first_read.get_or_insert((volume_id, time));
        assert_eq!(volume_id, first_id, "guest {guest_index} read another volume: value={value}");
        self.reads.extend(start_time.map(|start_time| Read {
            guest_index,
            block_index,
            start_time,
            value,
        }));
    }

    /// Returns the versions of `key` that have taken effect, in that order.
    fn list_chosen(&self, key: BlockKey) -> Vec<(Version, &Proposed)> {
        let has_quorum = |proposed: &Proposed| proposed.voter_names.len() >= QUORUM_SIZE;
        // A node's vote in its own resolution is no message, so a read also proves a value chosen.
        let is_chosen = |proposed: &Proposed| {
            let mut copies = self.proposals.values().filter(|other| other.value == proposed.value);
            has_quorum(proposed)
                || (self.reads.iter().any(|read| read.value == proposed.value)
                    && copies.all(|other| !has_quorum(other) && other.time >= proposed.time))
        };
        (self.proposals.range((key, Version::ZERO)..))
            .take_while(|((other_key, _), _)| *other_key == key)
            .filter(|(_, proposed)| is_chosen(proposed))
            .map(|((_, version), proposed)| (*version, proposed))
            .collect()
    }

    /// Returns the values that the block has had up to the end of `key`'s layer, oldest first.
    fn list_values(&self, key: BlockKey) -> Vec<u64> {
        let volume = &self.volumes[&key.volume_id];
        let mut values = match volume.layers[&key.layer_id] {
            Layer { parent_id: None, .. } => vec![volume.initial_value],
            Layer { parent_id: Some(layer_id), is_branch, .. } => {
                let mut values = self.list_values(BlockKey { layer_id, ..key });
                values.drain(..if is_branch { values.len() - 1 } else { 0 });
                values
            }
        };
        values.extend(self.list_chosen(key).iter().map(|(_, proposed)| proposed.value));
        values
    }

    /// Returns the number of writes that have taken effect.
    pub fn check_guarantee(&self) -> u64 {
        let keys = BTreeSet::from_iter(self.proposals.keys().map(|(key, _)| *key));
        let mut chosen_values = BTreeSet::new();
        for key in keys.into_iter().filter(|key| self.volumes.contains_key(&key.volume_id)) {
            let (chosen, values) = (self.list_chosen(key), self.list_values(key));
            let first_index = values.len() - chosen.len();
            for (index, (version, proposed)) in (first_index..).zip(chosen) {
                self.check_writer(key, version, proposed);
                if !self.volumes[&key.volume_id].is_multi_attach {
                    self.check_overwrite(key, proposed, &values[..index]);
                }
                chosen_values.insert(proposed.value);
            }
        }
        for (value, write) in &self.writes {
            assert!(
                write.acknowledgement_time.is_none() || chosen_values.contains(value),
                "promise 1: the acknowledged value={value} never took effect: {write:?}"
            );
        }
        self.reads.iter().for_each(|read| self.check_read(read));
        chosen_values.len() as u64
    }

    /// Checks that the write did not reach another volume, or outlive a revert or its ID.
    fn check_writer(&self, key: BlockKey, version: Version, proposed: &Proposed) {
        let value = proposed.value;
        let (volume, guest_index) =
            (&self.volumes[&key.volume_id], self.writes[&value].guest_index);
        let guest = &self.guests[guest_index];
        let (volume_id, read_time) = guest.first_read.expect("a guest reads before it writes");
        assert_eq!(
            key.volume_id, volume_id,
            "guest {guest_index} overwrote another volume: value={value}"
        );
        assert!(
            read_time > volume.layers[&key.layer_id].revert_time,
            "guest {guest_index} overwrote a revert: value={value} in {key}"
        );
        let revocation = guest.attachment_id.and_then(|id| volume.revocations[&id]);
        assert!(
            revocation
                .is_none_or(|(time, epoch)| proposed.time < time || version.attach_epoch < epoch),
            "W1: guest {guest_index} wrote value={value} as version={version}, with an ID that was \
             revoked at the time and attach epoch {revocation:?}"
        );
    }

    fn check_overwrite(&self, key: BlockKey, proposed: &Proposed, earlier_values: &[u64]) {
        let (value, current_value) = (proposed.value, earlier_values[earlier_values.len() - 1]);
        let write = &self.writes[&value];
        let guest = &self.guests[write.guest_index];
        let describe = |violation: &str| {
            format!(
                "{violation}: value={value} replaced value={current_value} in {key}\n  {write:?}\n  \
                 replaced {:?}\n  by {guest:?}\n  after earlier_values={earlier_values:?}",
                self.writes.get(&current_value)
            )
        };
        if current_value == write.base_value {
            return;
        }
        let current = self.writes.get(&current_value).filter(|_| earlier_values.len() > 1);
        let Some(current) = current else { panic!("{}", describe("overwrite of a revert")) };
        if current.guest_index == write.guest_index {
            assert!(current_value <= value, "{}", describe("overwrite by a delayed original"));
        } else {
            let is_acknowledged =
                current.acknowledgement_time.is_some_and(|time| time < proposed.time);
            assert!(!is_acknowledged, "{}", describe("overwrite by a stale guest"));
            // A dead client's write may appear late under a successor with its gateway and export name.
            let is_same_export = current.gateway_indexes.contains(&guest.first_gateway_index)
                && self.guests[current.guest_index].attachment_id == guest.attachment_id;
            assert!(
                current_value > guest.start_time || is_same_export,
                "{}",
                describe("a dead guest's write appeared under a writer")
            );
        }
    }

    /// Checks that no write that was acknowledged before the read had replaced the value (promise 2).
    fn check_read(&self, read: &Read) {
        let (volume_id, _) = self.guests[read.guest_index].first_read.expect("the guest has read");
        let volume = &self.volumes[&volume_id];
        let is_acknowledged = |value: &u64| {
            let time = self.writes.get(value).and_then(|write| write.acknowledgement_time);
            *value != read.value && time.is_some_and(|time| time < read.start_time)
        };
        // Each generation between two reverts ends with a layer that no later one continues.
        let mut last_layer_ids = volume.layers.keys().filter(|&&layer_id| {
            !(volume.layers.values())
                .any(|layer| layer.parent_id == Some(layer_id) && !layer.is_branch)
        });
        let is_current = last_layer_ids.any(|&layer_id| {
            let values =
                self.list_values(BlockKey { volume_id, block_index: read.block_index, layer_id });
            let index = values.iter().rposition(|value| *value == read.value);
            index.is_some_and(|index| !values[index..].iter().any(is_acknowledged))
        });
        assert!(
            is_current || volume.is_multi_attach,
            "promise 2: the value was outdated: {read:?}"
        );
    }
}
