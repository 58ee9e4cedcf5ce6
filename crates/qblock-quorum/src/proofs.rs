//! The signed updates with which a client proves its cached entries to a node.

use std::rc::Rc;
use std::sync::Arc;

use qblock_protocol::{
    ClusterState, EntryId, EntryVersion, Revision, SignedUpdate, StateUpdate, VolumeEntry, guard,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// An update is kept while one of its entries is current. Once the kept updates exceed twice the
/// whole state by this size, the whole state is fetched again, which replaces them all.
const MAX_EXCESS_BYTES: usize = 4 << 20;

/// What an update proves.
pub(crate) struct ProofContents {
    versions: Vec<(EntryId, EntryVersion)>,
    /// The volumes of which it has a delta.
    delta_ids: FxHashSet<EntryId>,
    is_whole: bool,
    /// Whether it has only selected entries, instead of all changes in a range of revisions.
    is_selection: bool,
}

impl ProofContents {
    pub fn new(update: &StateUpdate) -> Self {
        let volume_ids = update.volume_deltas.iter().map(|delta| delta.entry.volume_id);
        Self {
            versions: update.iter_versions().collect(),
            delta_ids: volume_ids.map(EntryId::Volume).collect(),
            is_whole: update.base_revision == Revision::ZERO && update.revision > Revision::ZERO,
            is_selection: update.revision == Revision::ZERO,
        }
    }
}

/// Takes 24 bytes per entry, and the updates.
#[derive(Default)]
pub(crate) struct Proofs {
    updates: FxHashMap<EntryId, Rc<SignedUpdate>>,
    /// The whole entries of the volumes whose proof is a delta.
    base_volumes: FxHashMap<EntryId, Arc<VolumeEntry>>,
    /// The versions of the volumes whose proof is a selection. It is not saved.
    selected_versions: FxHashMap<EntryId, EntryVersion>,
    /// Size of the distinct values of `updates`.
    kept_bytes: usize,
    /// Size of the latest whole state.
    whole_bytes: usize,
    pub is_renewal_scheduled: bool,
}

/// [`Proofs`] in a form that is restored without decoding an update.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SavedProofs {
    /// Each distinct update, with the entries of which it is the proof.
    updates: Vec<(SignedUpdate, Vec<EntryId>)>,
    /// The volumes whose proof is a delta.
    delta_ids: Vec<EntryId>,
    whole_bytes: usize,
}

impl Proofs {
    /// Makes `update` the proof of those `versions` that `state` has after merging it.
    ///
    /// A range of revisions replaces no selection with the same version of a volume. During a burst of
    /// changes it has thousands of entries, and each first write would send all of them to a node.
    pub fn insert_update(
        &mut self,
        update: SignedUpdate,
        ProofContents { versions, delta_ids, is_whole, is_selection }: ProofContents,
        state: &ClusterState,
    ) {
        self.kept_bytes += update.count_bytes();
        let update = Rc::new(update);
        let mut release_update = |update| {
            self.kept_bytes -= Rc::into_inner(update).as_ref().map_or(0, SignedUpdate::count_bytes);
        };
        for (entry_id, version) in versions {
            let is_kept = !is_whole
                && !is_selection
                && self.selected_versions.get(&entry_id) == Some(&version);
            if state.get_version(entry_id) == Some(version) && !is_kept {
                self.updates.insert(entry_id, update.clone()).map(&mut release_update);
                if let EntryId::Volume(volume_id) = entry_id {
                    match is_selection {
                        true => self.selected_versions.insert(entry_id, version),
                        false => self.selected_versions.remove(&entry_id),
                    };
                    match state.get_volume(volume_id).filter(|_| delta_ids.contains(&entry_id)) {
                        Some(volume) => self.base_volumes.insert(entry_id, volume.clone()),
                        None => self.base_volumes.remove(&entry_id),
                    };
                }
            }
        }
        if is_whole {
            (self.updates.extract_if(|&entry_id, _| state.get_version(entry_id).is_none()))
                .for_each(|(_, update)| release_update(update));
            self.base_volumes.retain(|entry_id, _| self.updates.contains_key(entry_id));
            self.selected_versions.retain(|entry_id, _| self.updates.contains_key(entry_id));
            self.whole_bytes = update.count_bytes();
        }
        release_update(update);
    }

    pub fn save_proofs(&self) -> SavedProofs {
        let mut updates = FxHashMap::default();
        for (&entry_id, update) in &self.updates {
            let create_item = || (SignedUpdate::clone(update), Vec::new());
            updates.entry(Rc::as_ptr(update)).or_insert_with(create_item).1.push(entry_id);
        }
        let mut updates = Vec::from_iter(updates.into_values());
        // The order of addresses would differ between two runs of a simulated schedule.
        updates.sort_unstable_by_key(|(_, entry_ids)| entry_ids[0]);
        let delta_ids = self.base_volumes.keys().copied().collect();
        SavedProofs { updates, delta_ids, whole_bytes: self.whole_bytes }
    }

    /// `state` must be the one from the time of [`Self::save_proofs`].
    pub fn restore_proofs(saved: SavedProofs, state: &ClusterState) -> Self {
        let SavedProofs { updates, delta_ids, whole_bytes } = saved;
        let mut proofs = Self { whole_bytes, ..Self::default() };
        proofs.updates.reserve(updates.iter().map(|(_, entry_ids)| entry_ids.len()).sum());
        for (update, entry_ids) in updates {
            proofs.kept_bytes += update.count_bytes();
            let update = Rc::new(update);
            proofs.updates.extend(entry_ids.into_iter().map(|entry_id| (entry_id, update.clone())));
        }
        proofs.base_volumes.extend(delta_ids.into_iter().filter_map(|entry_id| match entry_id {
            EntryId::Volume(volume_id) => Some((entry_id, state.get_volume(volume_id)?.clone())),
            _ => None,
        }));
        proofs
    }

    /// Returns the distinct proofs that share no allocation with `saved`, in no particular order.
    pub fn list_updates_outside(&self, saved: &SavedProofs) -> Vec<SignedUpdate> {
        let mut addresses =
            FxHashSet::from_iter(saved.updates.iter().map(|(update, _)| update.message.as_ptr()));
        let updates = self.updates.values().filter(|it| addresses.insert(it.message.as_ptr()));
        updates.map(|update| SignedUpdate::clone(update)).collect()
    }

    pub fn needs_whole_state(&self) -> bool {
        self.kept_bytes > 2 * self.whole_bytes + MAX_EXCESS_BYTES
    }

    /// Returns the distinct proofs of `entry_ids`. If some are deltas, an unsigned update with their
    /// bases follows, because the node can have missed any number of earlier changes.
    pub fn select_updates(&self, entry_ids: impl Iterator<Item = EntryId>) -> Vec<SignedUpdate> {
        let mut selected = Vec::<&Rc<SignedUpdate>>::new();
        let mut bases = StateUpdate::default();
        for entry_id in entry_ids {
            if let Some(update) = self.updates.get(&entry_id)
                && !selected.iter().any(|other| Rc::ptr_eq(other, update))
            {
                selected.push(update);
            }
            bases.base_volumes.extend(self.base_volumes.get(&entry_id).cloned());
        }
        let bases = (!bases.base_volumes.is_empty() && guard!("signed.delta-has-base"))
            .then(|| SignedUpdate::new(&bases, |_| None));
        selected.into_iter().map(|update| SignedUpdate::clone(update)).chain(bases).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use qblock_protocol::{Revision, StateUpdate, VolumeEntry, VolumeId};

    use super::{ClusterState, EntryId, MAX_EXCESS_BYTES, ProofContents, Proofs, SignedUpdate};

    #[derive(Default)]
    struct Client {
        state: ClusterState,
        proofs: Proofs,
    }

    impl Client {
        /// The signature takes half of `MAX_EXCESS_BYTES`.
        fn receive_volumes(&mut self, ids: Range<u32>, revision: u64, is_whole: bool) {
            let revision = Revision::new(revision);
            let create_volume =
                |volume_id| Arc::new(VolumeEntry { volume_id, revision, ..Default::default() });
            let volumes = ids.map(VolumeId::new).map(create_volume).collect();
            let update = StateUpdate { volumes, ..Default::default() };
            let signed = SignedUpdate::new(&update, |_| Some(vec![0; MAX_EXCESS_BYTES / 2]));
            let contents = ProofContents { is_whole, ..ProofContents::new(&update) };
            self.state.merge(update);
            self.proofs.insert_update(signed, contents, &self.state);
        }

        fn list_proof_revisions(&self, ids: Range<u32>) -> Vec<u64> {
            let updates = self.proofs.select_updates(ids.map(VolumeId::new).map(EntryId::Volume));
            updates.iter().map(|update| update.decode().volumes[0].revision.get()).collect()
        }
    }

    #[test]
    fn keeps_proof_of_entry_that_is_newer_than_whole_state() {
        let mut client = Client::default();
        client.receive_volumes(2..3, 9, false);

        client.receive_volumes(0..3, 5, true);

        assert_eq!(client.list_proof_revisions(0..3), [5, 9]);
    }

    #[test]
    fn replaces_updates_with_whole_state_once_they_exceed_limit() {
        let mut client = Client::default();
        client.receive_volumes(0..1, 5, false);
        client.receive_volumes(0..1, 4, false);
        assert!(!client.proofs.needs_whole_state(), "an outdated update is not kept");
        client.receive_volumes(1..2, 5, false);
        assert!(client.proofs.needs_whole_state());

        client.receive_volumes(0..2, 5, true);

        assert!(!client.proofs.needs_whole_state());
        assert_eq!(client.list_proof_revisions(0..2), [5]);
    }

    #[test]
    fn keeps_updates_that_are_smaller_than_twice_the_whole_state() {
        let mut client = Client::default();
        client.receive_volumes(0..9, 1, true);

        (0..2).for_each(|index| client.receive_volumes(index..index + 1, 2, false));
        assert!(!client.proofs.needs_whole_state());

        (2..4).for_each(|index| client.receive_volumes(index..index + 1, 2, false));
        assert!(client.proofs.needs_whole_state());
    }

    #[test]
    fn keeps_selection_until_range_of_revisions_has_later_version() {
        let mut client = Client::default();
        let receive_range = |client: &mut Client, revision| {
            let (base_revision, revision) = (Revision::new(1), Revision::new(revision));
            let create_volume =
                |volume_id| Arc::new(VolumeEntry { volume_id, revision, ..Default::default() });
            let volumes = (0..100).map(VolumeId::new).map(create_volume).collect();
            let update = StateUpdate { base_revision, revision, volumes, ..Default::default() };
            let (signed, contents) =
                (SignedUpdate::new(&update, |_| None), ProofContents::new(&update));
            client.state.merge(update);
            client.proofs.insert_update(signed, contents, &client.state);
            let proofs =
                client.proofs.select_updates([EntryId::Volume(VolumeId::new(0))].into_iter());
            proofs[0].decode().volumes.len()
        };
        client.receive_volumes(0..1, 5, false);

        let volume_counts = [5, 6].map(|revision| receive_range(&mut client, revision));

        assert_eq!(volume_counts, [1, 100]);
    }

    #[test]
    fn does_not_count_replaced_updates() {
        let mut client = Client::default();

        (1..10).for_each(|revision| client.receive_volumes(0..1, revision, false));

        assert!(!client.proofs.needs_whole_state());
    }
}
