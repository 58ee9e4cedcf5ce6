//! The clients' requests and the catalog's changes, checked as one history.
//!
//! A generation is a volume from its creation or a revert until the next revert. Each is checked
//! as a separate device that starts with the contents of its base snapshot. Whatever shows a
//! snapshot's contents, directly or through a generation on it, becomes a read at the seal.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qblock_history::{Action, History, Outcome, Request};
use qblock_protocol::{AttachEpoch, Holder, LayerId, StateUpdate, VolumeEntry, VolumeId};

use super::votes::VoteLog;

/// An attach epoch is divided into fence levels. A gateway moves to the next level after its own
/// indeterminate write, which R5 forbids to appear after that gateway's next read.
const LEVELS_PER_EPOCH: u64 = 1000;

pub(crate) fn to_first_level(attach_epoch: AttachEpoch) -> u64 {
    u64::from(attach_epoch.get()) * LEVELS_PER_EPOCH
}

/// Returns the last level for requests. The one after it is for the seal that ends the epoch.
pub(crate) fn to_last_level(attach_epoch: AttachEpoch) -> u64 {
    to_first_level(attach_epoch) + LEVELS_PER_EPOCH - 2
}

type SnapshotId = (VolumeId, LayerId);

pub(crate) struct RecordedRequest {
    pub(crate) volume_id: VolumeId,
    pub(crate) snapshot_name: Option<String>,
    /// Bounds of the attach epochs under which the request can have been served.
    pub(crate) served_epochs: RangeInclusive<AttachEpoch>,
    /// Its `attach_epochs` are fence levels.
    pub(crate) request: Request,
}

#[derive(Debug)]
struct Generation {
    volume_id: VolumeId,
    epochs: RangeInclusive<AttachEpoch>,
    head_layer_id: LayerId,
    base: Option<SnapshotId>,
}

struct Seal {
    generation_index: usize,
    time: u64,
    /// The first attach epoch of the next layer.
    next_epoch: AttachEpoch,
}

#[derive(Default)]
pub(crate) struct Recorder {
    time: u64,
    pub(crate) requests: Vec<RecordedRequest>,
    generations: Vec<Generation>,
    seals: BTreeMap<SnapshotId, Seal>,
    snapshot_layers: BTreeMap<(VolumeId, String), LayerId>,
    /// The gateway of each attachment of a volume that is not multi-attach.
    holder_names: BTreeMap<(VolumeId, AttachEpoch), String>,
    previous_holders: BTreeMap<VolumeId, Option<Holder>>,
}

impl Recorder {
    /// Returns the next value of a logical clock that orders all recorded events.
    pub(crate) fn advance_time(&mut self) -> u64 {
        self.time += 1;
        self.time
    }

    /// Takes each update that the controllers commit.
    pub(crate) fn observe_update(&mut self, update: &StateUpdate) {
        update.volumes.iter().for_each(|volume| self.observe_volume(volume));
    }

    /// Checks that no other gateway attached between the arrival of a write, in the first of
    /// `epochs`, and its first accept, in the last.
    pub(crate) fn check_same_writer(
        &self,
        volume_id: VolumeId,
        gateway_name: &str,
        epochs: RangeInclusive<AttachEpoch>,
    ) {
        let attachments = self
            .holder_names
            .range((volume_id, epochs.start().next())..(volume_id, AttachEpoch::MAX));
        for ((_, epoch), holder_name) in
            attachments.take_while(|((_, epoch), _)| epoch < epochs.end())
        {
            assert_eq!(
                holder_name, gateway_name,
                "a write to volume_id={volume_id} waited during epochs={epochs:?}, and outlived the attachment in epoch={epoch}"
            );
        }
    }

    fn observe_volume(&mut self, volume: &VolumeEntry) {
        let &VolumeEntry { volume_id, attach_epoch, head_layer_id, .. } = volume;
        if let Some(holder) = volume.holder.as_ref().filter(|_| !volume.is_multi_attach) {
            // A renewal, which replaces a holder by itself in one step, is no new attachment.
            if self.previous_holders.get(&volume_id) != Some(&volume.holder) {
                self.holder_names.insert((volume_id, attach_epoch), holder.name.clone());
            }
        }
        self.previous_holders.insert(volume_id, volume.holder.clone());
        let time = self.advance_time();
        let create_generation = |base| Generation {
            volume_id,
            epochs: attach_epoch..=attach_epoch,
            head_layer_id,
            base,
        };
        let Some(generation_index) =
            self.generations.iter().rposition(|generation| generation.volume_id == volume_id)
        else {
            let base = volume.parent.map(|parent| (parent.volume_id, parent.layer_id));
            return self.generations.push(create_generation(base));
        };
        // One Raft entry can have several commands, such as a revert and a snapshot.
        let known_layer_id = self.generations[generation_index].head_layer_id;
        let mut first_layer_ids = BTreeMap::from([(LayerId::ZERO, generation_index)]);
        for (&first_id, &base_id) in volume.branches.range(known_layer_id.next()..) {
            first_layer_ids.insert(first_id, self.generations.len());
            self.generations.push(create_generation(Some((volume_id, base_id))));
        }
        let find_generation = |layer_id| {
            *first_layer_ids.range(..=layer_id).next_back().expect("layer 0 is listed").1
        };
        for snapshot in volume.iter_live_snapshots() {
            let previous_layer_id =
                self.snapshot_layers.insert((volume_id, snapshot.name.clone()), snapshot.layer_id);
            assert!(
                previous_layer_id.is_none_or(|id| id == snapshot.layer_id),
                "a run must not reuse {snapshot:?}"
            );
            self.seals.entry((volume_id, snapshot.layer_id)).or_insert(Seal {
                generation_index: find_generation(snapshot.layer_id),
                time,
                next_epoch: attach_epoch,
            });
        }
        let generation = &mut self.generations[find_generation(head_layer_id)];
        // The nodes can start the reserved epoch, which follows the issued one.
        generation.epochs = *generation.epochs.start()..=attach_epoch.next();
        generation.head_layer_id = head_layer_id;
    }

    /// Limits each write to the attach epoch of its first accept, which can be sent after the write
    /// has failed. No bound is raised, so an accept under a later epoch still violates R5.
    pub(crate) fn limit_write_levels(&mut self, votes: &VoteLog) {
        for RecordedRequest { request, .. } in &mut self.requests {
            if let Action::Write { value: value @ 1.., .. } = request.action
                && let Some(epoch) = votes.find_first_epoch(value)
            {
                let last_level = to_last_level(epoch).min(*request.attach_epochs.end());
                request.attach_epochs = last_level.min(*request.attach_epochs.start())..=last_level;
            }
        }
    }

    /// Checks the requests that have ended. No write may be unfinished.
    pub(crate) fn check_history(&self) {
        let mut builder = HistoryBuilder {
            recorder: self,
            history: History::default(),
            snapshots: BTreeMap::new(),
        };
        self.requests.iter().for_each(|request| builder.add_request(request));
        // A snapshot is older than every generation on it.
        for (index, generation) in self.generations.iter().enumerate().rev() {
            if let Some(base) = generation.base {
                builder.add_inherited_reads(index as u32, base);
            }
        }
        let HistoryBuilder { mut history, snapshots, .. } = builder;
        for (index, generation) in (0..).zip(&self.generations) {
            let values = generation.base.and_then(|base| snapshots.get(&base));
            history.initial_values.insert(index, values.cloned().unwrap_or_default());
        }
        if let Some(violation) = history.find_violations().first() {
            let generation = &self.generations[violation.volume_index as usize];
            panic!("promise 2, promise 4 or R5: {violation}\n  in {generation:?}");
        }
    }
}

struct HistoryBuilder<'a> {
    recorder: &'a Recorder,
    history: History,
    /// The value of each page that is known, for each snapshot.
    snapshots: BTreeMap<SnapshotId, BTreeMap<u64, u64>>,
}

impl HistoryBuilder<'_> {
    fn add_request(&mut self, recorded: &RecordedRequest) {
        let RecordedRequest { volume_id, snapshot_name, served_epochs, request } = recorded;
        if let Some(name) = snapshot_name {
            let layer_id = self.recorder.snapshot_layers[&(*volume_id, name.clone())];
            return self.add_snapshot_read((*volume_id, layer_id), request.clone());
        }
        let generations = (0..).zip(&self.recorder.generations).filter(|(_, generation)| {
            generation.volume_id == *volume_id
                && generation.epochs.start() <= served_epochs.end()
                && served_epochs.start() <= generation.epochs.end()
        });
        // Each block of a request that races with a revert may be served before or after it.
        let is_ambiguous = generations.clone().count() > 1;
        for (volume_index, _) in generations {
            let mut request = Request { volume_index, ..request.clone() };
            match &mut request.action {
                Action::Read { .. } if is_ambiguous => continue,
                Action::Write { outcome: outcome @ Outcome::Acknowledged, .. } if is_ambiguous => {
                    *outcome = Outcome::Indeterminate;
                }
                _ => {}
            }
            self.history.requests.push(request);
        }
    }

    fn add_snapshot_read(&mut self, snapshot_id: SnapshotId, read: Request) {
        let known_values = self.snapshots.entry(snapshot_id).or_default();
        for (page_index, value) in list_read_values(&read) {
            let known_value = *known_values.entry(page_index).or_insert(value);
            assert!(
                value == known_value,
                "snapshot {snapshot_id:?} changed: page_index={page_index} was read as \
                 value={known_value}, and as value={value} in interval={:?}",
                read.interval
            );
        }
        let Seal { generation_index, time, next_epoch } = self.recorder.seals[&snapshot_id];
        let level = to_first_level(next_epoch) - 1;
        self.history.requests.push(Request {
            volume_index: generation_index as u32,
            interval: time..=*read.interval.end(),
            attach_epochs: level..=level,
            ..read
        });
    }

    /// Attributes to `base` each page of a read that no write of the generation can explain.
    fn add_inherited_reads(&mut self, generation_index: u32, base: SnapshotId) {
        let requests =
            self.history.requests.iter().filter(|request| request.volume_index == generation_index);
        let requests = Vec::from_iter(requests.cloned());
        let mut earliest_ends = BTreeMap::new();
        for read in &requests {
            for (page_index, value) in list_read_values(read) {
                let is_source = |write: &Request| {
                    matches!(write.action, Action::Write { value: written, .. } if written == value)
                        && (write.first_page_index..write.get_end_page_index())
                            .contains(&page_index)
                        && write.interval.start() <= read.interval.end()
                };
                if !requests.iter().any(is_source) {
                    let end = earliest_ends.entry((page_index, value)).or_insert(u64::MAX);
                    *end = *read.interval.end().min(end);
                }
            }
        }
        for ((page_index, value), end) in earliest_ends {
            self.add_snapshot_read(
                base,
                Request::new(0, page_index, end..=end, Action::Read { values: vec![value] }),
            );
        }
    }
}

/// Returns each page index of a read with its value, and nothing for a write.
fn list_read_values(request: &Request) -> impl Iterator<Item = (u64, u64)> {
    let values = match &request.action {
        Action::Read { values } => values.as_slice(),
        Action::Write { .. } => &[],
    };
    (request.first_page_index..).zip(values.iter().copied())
}
