//! A seeded stream of operations that are applied to a store and to its model.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qblock_disk::MemoryDisk;
use qblock_protocol::{
    AttachEpoch, BLOCK_BYTES, BlockKey, BlockState, Content, LayerId, PAGES_PER_BLOCK, PageMask,
    Pages, Record, RecordKind, Version, VolumeId,
};
use qblock_store::{
    AcceptKind, DropEvidence, JournalError, ReadError, Reservation, SpaceClass, Store, StoreConfig,
    WriteError,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::model::{Model, ModelEntry, ModelVersion};
use crate::support::{PageTags, create_config, create_key, create_pages, create_version};

pub struct Workload {
    pub rng: SmallRng,
    pub disk: MemoryDisk,
    pub config: StoreConfig,
    pub model: Model,
    pub reads: JoinSet<()>,
    key_count: u32,
    last_sequence: u32,
    contents: BTreeMap<Version, PageTags>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let key_count = *[2, 12, 60].choose(&mut rng).unwrap();
        let mut config = create_config(rng.random_range(16..120));
        config.payload_cache_bytes *= rng.random_range(0..8);
        config.max_borrowed_slots = *[0, 12, 48].choose(&mut rng).unwrap();
        let (model, reads, contents) = Default::default();
        Self {
            rng,
            disk: MemoryDisk::new(seed),
            config,
            model,
            reads,
            key_count,
            last_sequence: 0,
            contents,
        }
    }

    pub fn create_block(&self, key: BlockKey, version: Version) -> Pages {
        create_pages(key, &self.contents[&version])
    }

    /// Waits at random, then makes one synchronous step, after which it does not wait again.
    pub async fn run_step(&mut self, store: &Store) -> Result<(), WriteError> {
        match self.rng.random_range(0..100) {
            0..10 => store.wait_until_durable(store.get_latest_sequence()).await?,
            10..30 => sleep(Duration::from_millis(1)).await,
            30 => sleep(Duration::from_millis(600)).await,
            _ => {}
        }
        let key = self.choose_key();

        let class = if store.has_slot(key) { SpaceClass::Overwrite } else { SpaceClass::NewBlock };
        let mut reservation = store.reserve(class, 1).await.unwrap_or_default();
        store.wait_for_log_space(16, BLOCK_BYTES).await?;
        if self.disk.is_powered_off() {
            // Reads now fail, which flags copies as damaged in memory.
            return Ok(());
        }
        self.start_read(store, key);

        let mut entry = self.model.entries.get(&key).cloned().unwrap_or_default();
        let result = match self.rng.random_range(0..125) {
            0..50 => self.accept_write(store, key, &mut entry, &mut reservation),
            50..75 => self.commit_last_version(store, key, &mut entry),
            75..82 => self.resolve_block(store, key, &mut entry, &mut reservation),
            82..90 => self.install_record(store, key, &mut entry, &mut reservation),
            90..94 => self.cache_block(store, key, &mut reservation).map(|()| false),
            94..99 => {
                self.update_journal(store);
                Ok(false)
            }
            99..114 => self.persist_write(store, key, &mut entry, &mut reservation),
            114..124 => self.complete_persisted_write(store, key, &mut entry),
            _ => {
                self.delete_copies(store, key.volume_id);
                Ok(false)
            }
        };
        match result {
            Ok(true) => drop(self.model.entries.insert(key, entry)),
            Ok(false) | Err(WriteError::NotReserved { .. } | WriteError::TableFull { .. }) => {}
            Err(WriteError::BlockRequired { .. }) => {}
            Err(WriteError::Busy { resource: "pending versions" }) => {}
            Err(error) => panic!("unexpected error={error:?}"),
        }
        assert_eq!(store.get_state(key), self.model.entries.get(&key).map(ModelEntry::get_state));
        let committed_record = store.get_committed_record(key).map(|(_, record)| record);
        assert_eq!(committed_record, self.model.get_committed_record(key));
        Ok(())
    }

    fn choose_key(&mut self) -> BlockKey {
        let index = self.rng.random_range(0..self.key_count);
        let (volume_id, layer_id) = (VolumeId::new(index % 2), LayerId::new(index / 2 % 2));
        BlockKey { volume_id, layer_id, ..create_key(index / 4 * 5) }
    }

    /// Returns a new version whose content is that of `base` with the pages in `changed` replaced.
    fn create_version(&mut self, base: Option<Version>, changed: PageMask) -> Version {
        self.last_sequence += 1;
        let mut tags = base.map_or([0; PAGES_PER_BLOCK], |base| self.contents[&base]);
        for page_index in changed.iter() {
            tags[page_index] = if self.rng.random_bool(0.9) { self.last_sequence } else { 0 };
        }
        let version = create_version(self.last_sequence);
        self.contents.insert(version, tags);
        version
    }

    /// Returns a new version as a patch of `base_version`, or else as a whole block.
    fn create_content(
        &mut self,
        key: BlockKey,
        base_version: Option<Version>,
    ) -> (Version, Content) {
        let Some(base_version) = base_version else {
            let version = self.create_version(None, PageMask::ALL);
            return (version, Content::Block(self.create_block(key, version)));
        };
        let changed = PageMask::from_bits(self.rng.random::<u16>() & self.rng.random::<u16>());
        let version = self.create_version(Some(base_version), changed);
        let pages = self.create_block(key, version).select_pages(changed);
        (version, Content::Patch { base_version, changed, pages })
    }

    /// Reads a version concurrently with later steps, which may supersede it.
    fn start_read(&mut self, store: &Store, key: BlockKey) {
        let entry = self.model.entries.get(&key);
        let stored = entry.and_then(|entry| entry.iter_stored_versions().choose(&mut self.rng));
        let Some(stored) = stored.filter(|stored| stored.has_payload) else { return };
        let (version, selection) = (stored.record.version, PageMask::from_bits(self.rng.random()));
        assert!(store.has_payload(key, version), "{key} version={version}");
        let (store, expected) = (store.clone(), self.create_block(key, version));
        self.reads.spawn_local(async move {
            match store.read_pages(key, version, selection).await {
                Ok(pages) => assert_eq!(pages, expected.select_pages(selection), "{key}"),
                Err(ReadError::NotFound { .. }) => assert!(!store.has_payload(key, version)),
                // An injected power failure also fails reads, and then every write.
                Err(error) => assert!(store.flush().await.is_err(), "{error}"),
            }
        });
        while let Some(result) = self.reads.try_join_next() {
            result.unwrap();
        }
    }

    fn accept_write(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        let committed = entry.versions.first().filter(|_| entry.committed_ballot.is_some());
        let base = if self.rng.random_bool(0.9) { entry.versions.last() } else { committed };
        let mut kind = RecordKind::Payload;
        let (version, content) = match (self.rng.random_range(0..10), base.copied()) {
            (0, _) => {
                kind = RecordKind::Tombstone;
                (self.create_version(None, PageMask::EMPTY), Content::Omitted)
            }
            (1..7, Some(base)) if base.has_payload => {
                let mut latest = entry.versions.iter().filter(|other| other.record == base.record);
                entry.apply_commit(latest.next_back().unwrap().ballot);
                self.create_content(key, Some(base.record.version))
            }
            _ => self.create_content(key, None),
        };
        let (ballot, record) = (version.to_ballot(), Record { version, kind });
        let is_replicated = self.rng.random();
        let accept_kind = if is_replicated { AcceptKind::Replicated } else { AcceptKind::Ordinary };
        store.accept_as(accept_kind, key, ballot, record, &content, reservation)?;
        let has_payload = kind == RecordKind::Payload;
        entry.versions.push(ModelVersion { ballot, record, has_payload, is_replicated });
        Ok(true)
    }

    /// Runs the first phase of a two-phase write.
    fn persist_write(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        let base = entry.versions.last().filter(|base| base.has_payload && self.rng.random());
        let (version, content) = self.create_content(key, base.map(|base| base.record.version));
        let (ballot, record) = (version.to_ballot(), Record { version, kind: RecordKind::Payload });
        let accept_kind = AcceptKind::PersistOnly { floor: AttachEpoch::ZERO };
        store.accept_as(accept_kind, key, ballot, record, &content, reservation)?;
        let persisted = ModelVersion { ballot, record, has_payload: true, is_replicated: true };
        entry.persisted_versions.push(persisted);
        Ok(true)
    }

    /// Delivers the second phase of the latest persisted write, or only its commit mark.
    fn complete_persisted_write(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
    ) -> Result<bool, WriteError> {
        let promise = entry.get_state().prepared;
        let Some(persisted) = entry.persisted_versions.pop_if(|last| last.ballot == promise) else {
            return Ok(false);
        };
        let ModelVersion { ballot, record, .. } = persisted;
        entry.versions.push(persisted);
        if self.rng.random_bool(0.3) {
            return self.commit_last_version(store, key, entry);
        }
        let (content, reservation) = (&Content::Omitted, &mut Reservation::default());
        store.accept_as(AcceptKind::Replicated, key, ballot, record, content, reservation).unwrap();
        Ok(true)
    }

    fn commit_last_version(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
    ) -> Result<bool, WriteError> {
        let Some(&ModelVersion { ballot, .. }) = entry.versions.last() else { return Ok(false) };
        assert!(store.commit(key, ballot)?);
        entry.apply_commit(ballot);
        Ok(true)
    }

    /// Prepares, and usually accepts one of the entry's records again.
    fn resolve_block(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        let state = entry.get_state();
        let ballot = state.prepared.max(state.ballot).to_next_round(self.rng.random());
        store.prepare(key, ballot, BlockState::UNWRITTEN)?;
        entry.prepared = ballot;
        if let Some(&chosen) = entry.versions.choose(&mut self.rng)
            && self.rng.random_bool(0.8)
        {
            let result = if chosen.has_payload {
                store.accept(key, ballot, chosen.record, &Content::Omitted, reservation)
            } else {
                store.accept_without_payload(key, ballot, chosen.record)
            };
            assert!(matches!(result, Ok(_) | Err(WriteError::Busy { .. })), "result={result:?}");
            entry.versions.extend(result.map(|_| ModelVersion {
                ballot,
                is_replicated: !chosen.has_payload,
                ..chosen
            }));
        }
        Ok(true)
    }

    /// Installs a new or an already accepted record, as repair or a join would.
    fn install_record(
        &mut self,
        store: &Store,
        key: BlockKey,
        entry: &mut ModelEntry,
        reservation: &mut Reservation,
    ) -> Result<bool, WriteError> {
        let is_join = self.rng.random_bool(0.4);
        let known =
            if is_join { entry.versions.choose(&mut self.rng) } else { entry.versions.last() };
        let mut installed = known.copied().filter(|_| self.rng.random()).unwrap_or_else(|| {
            let version = self.create_version(None, PageMask::ALL);
            let record = Record { version, kind: RecordKind::Payload };
            ModelVersion {
                ballot: version.to_ballot(),
                record,
                has_payload: false,
                is_replicated: false,
            }
        });
        let ModelVersion { ballot, record, is_replicated, .. } = installed;
        let block = (record.kind == RecordKind::Payload && self.rng.random_bool(0.7))
            .then(|| self.create_block(key, record.version));
        let is_committed = !is_join || self.rng.random();
        if is_join {
            let state =
                BlockState { ballot, record, is_committed, is_replicated, ..BlockState::UNWRITTEN };
            store.replace_state(key, state, block.as_ref(), reservation)?;
            entry.prepared = state.prepared;
        } else {
            store.install_committed(key, ballot, record, block.as_ref(), reservation)?;
        }
        installed.has_payload |= block.is_some();
        entry.versions = vec![installed];
        entry.persisted_versions.retain(|persisted| !is_join && persisted.ballot > ballot);
        entry.committed_ballot = is_committed.then_some(ballot);
        Ok(true)
    }

    fn cache_block(
        &mut self,
        store: &Store,
        key: BlockKey,
        reservation: &mut Reservation,
    ) -> Result<(), WriteError> {
        let version = self.create_version(None, PageMask::ALL);
        let block = self.create_block(key, version);
        assert!(store.insert_cached_copy(key, version, &block, reservation)?);
        Ok(())
    }

    fn update_journal(&mut self, store: &Store) {
        let data = Bytes::from(vec![self.rng.random(); self.rng.random_range(0..5000)]);
        let result = self.rng.random_bool(0.8).then(|| store.append_journal(data.clone()));
        match result {
            Some(Ok(_)) => self.model.journal_records.push(data),
            None | Some(Err(JournalError::SnapshotRequired { .. })) => {
                store.replace_journal(data.clone()).unwrap();
                self.model.journal_snapshot = Some(data);
                self.model.journal_records.clear();
            }
            Some(Err(error)) => panic!("unexpected error={error:?}"),
        }
    }

    fn delete_copies(&mut self, store: &Store, volume_id: VolumeId) {
        for candidate in store.select_volume_copies(volume_id, 16) {
            store.drop_copy(candidate, DropEvidence::DeletedVolume(volume_id)).unwrap();
            self.model.entries.remove(&candidate.key);
        }
    }
}
