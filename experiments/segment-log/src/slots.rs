//! The product's store, called as a node calls it: reserve, accept, wait for the sync, commit.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use bytes::Bytes;
use qblock_disk::Disk;
use qblock_protocol::{
    AttachEpoch, BlockIndex, BlockKey, ClusterId, Content, LayerId, PAGE_BYTES, PAGES_PER_BLOCK,
    PageMask, Pages, Record, RecordKind, Version, VolumeId,
};
use qblock_store::{Reservation, SpaceClass, Store, StoreConfig, WriteError};

use crate::engine::{DiskTraffic, Engine};

const GROUP_COUNT: u32 = 256;

pub struct SlotStore {
    store: Store,
    last_sequence: Cell<u64>,
}

fn locate_pages(pages: &Range<usize>) -> (BlockKey, PageMask) {
    let block_index = BlockIndex::new((pages.start / PAGES_PER_BLOCK) as u32);
    let first_page = pages.start % PAGES_PER_BLOCK;
    let key = BlockKey { volume_id: VolumeId::ZERO, block_index, layer_id: LayerId::ZERO };
    (key, PageMask::from_range(first_page..first_page + pages.len()))
}

impl SlotStore {
    pub async fn open(disk: Rc<dyn Disk>, quota_bytes: u64) -> Result<Self> {
        let config = StoreConfig::new(ClusterId::ZERO, GROUP_COUNT, quota_bytes, 1);
        // The segment log has no payload cache either.
        let (store, _) =
            Store::open(disk, StoreConfig { payload_cache_bytes: 0, ..config }).await?;
        Ok(Self { store, last_sequence: Cell::new(0) })
    }

    async fn commit_content(&self, key: BlockKey, content: &Content) -> Result<(), WriteError> {
        let store = &self.store;
        self.last_sequence.update(|sequence| sequence + 1);
        let version =
            Version { attach_epoch: AttachEpoch::new(1), sequence: self.last_sequence.get() };
        let class = if store.has_slot(key) { SpaceClass::Overwrite } else { SpaceClass::NewBlock };
        let (mut reservation, patch_bytes) = match content {
            Content::Patch { pages, .. } => (Reservation::default(), pages.data().len()),
            _ => (store.reserve(class, 1).await?, 0),
        };
        store.wait_for_log_space(1, patch_bytes).await?;
        let record = Record { version, kind: RecordKind::Payload };
        let sequence = store.accept(key, version.to_ballot(), record, content, &mut reservation)?;
        store.wait_until_durable(sequence).await?;
        // A client does not wait for the commit mark, so this waits only if the log refuses it.
        while let Err(WriteError::Busy { .. }) = store.commit(key, version.to_ballot()) {
            store.wait_for_log_space(1, 0).await?;
        }
        Ok(())
    }
}

impl Engine for SlotStore {
    async fn write_pages(&self, pages: Range<usize>, data: Bytes) -> Result<()> {
        let (key, changed) = locate_pages(&pages);
        let pages = Pages::new(key, changed, data);
        let Some(base) = self.store.get_state(key).filter(|_| changed != PageMask::ALL) else {
            return Ok(self.commit_content(key, &Content::Block(pages)).await?);
        };
        let base_version = base.record.version;
        let patch = Content::Patch { base_version, changed, pages: pages.clone() };
        match self.commit_content(key, &patch).await {
            Err(WriteError::BlockRequired { .. }) => {
                let block = self.store.read_pages(key, base_version, PageMask::ALL).await?;
                Ok(self
                    .commit_content(key, &Content::Block(block.apply_patch(changed, &pages)))
                    .await?)
            }
            result => Ok(result?),
        }
    }

    async fn read_pages(&self, pages: Range<usize>) -> Result<Bytes> {
        let (key, selection) = locate_pages(&pages);
        let version = self.store.get_state(key).expect("the block was written").record.version;
        Ok(self.store.read_pages(key, version, selection).await?.data().clone())
    }

    fn get_traffic(&self) -> DiskTraffic {
        let counters = self.store.get_counters();
        DiskTraffic {
            written_bytes: counters.log_written_bytes
                + counters.block_written_bytes
                + counters.patch_written_bytes
                + counters.table_written_bytes,
            read_bytes: counters.payload_read_bytes + counters.table_read_count * PAGE_BYTES as u64,
        }
    }
}
