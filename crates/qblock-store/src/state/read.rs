//! Decides where each page of a read comes from, and assembles the result.

use qblock_protocol::{BlockKey, PageMask, Pages, PayloadStatus, Version, guard};
use smallvec::SmallVec;

use super::State;
use crate::format::{Checksums, PendingPayload, ROWS_PER_PAGE, Row, RowIndex, SlotIndex};
use crate::index::{CopyKey, Entry};
use crate::{DropEvidence, ReadError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Uses the payload cache and renews the copy.
    Foreground,
    Background,
}

pub(crate) enum ReadStep {
    Done(Pages),
    /// The checksums of the slot's `pages` are in this table page. Plan again after caching it.
    LoadTablePage {
        page_index: u32,
        plan: Box<ReadPlan>,
        pages: PageMask,
    },
    ReadSlot(Box<ReadPlan>),
}

pub(crate) struct ReadPlan {
    copy_key: CopyKey,
    mode: ReadMode,
    pub slot_index: SlotIndex,
    /// Version that the slot and its committed patches hold.
    slot_version: Version,
    /// The requested pages of `slot_version`.
    selection: PageMask,
    /// Sources that are in memory, each with the nonzero pages that it supplies.
    sources: SmallVec<[(PageMask, Pages); 2]>,
    /// The pages to read from the slot are those in `nonzero`.
    pub checksums: Checksums,
    /// The requested part of a pending patch of `slot_version`.
    pending_patch: Option<(PageMask, Pages)>,
}

impl ReadPlan {
    /// Takes the pages in `current` from `pages`, unless an earlier source supplies them.
    fn add_source(&mut self, remaining: &mut PageMask, current: PageMask, pages: &Pages) {
        let supplied = *remaining & current & pages.mask();
        if !supplied.is_empty() {
            self.sources.push((supplied, pages.clone()));
        }
        *remaining = *remaining & !current;
    }

    fn merge_sources(&self) -> Pages {
        if let [(supplied, pages)] = &self.sources[..] {
            return pages.select_pages(*supplied);
        }
        let mask = self.sources.iter().fold(PageMask::EMPTY, |mask, source| mask | source.0);
        Pages::collect_pages(mask, |page_index| {
            let source = self.sources.iter().find(|source| source.0.contains(page_index))?;
            source.1.get_page(page_index)
        })
    }

    fn apply_pending_patch(&self, pages: Pages) -> Pages {
        match &self.pending_patch {
            Some((changed, patch)) => pages.apply_patch(*changed, patch),
            None => pages,
        }
    }
}

impl State {
    pub fn plan_read(
        &mut self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
        mode: ReadMode,
    ) -> Result<ReadStep, ReadError> {
        let (copy_key, entry, payload) = self.find_readable_copy(key, version)?;
        let slot_index = payload.get_slot_index().or(entry.slot_index).expect("payload is stored");
        let mut plan = ReadPlan {
            copy_key,
            mode,
            slot_index,
            slot_version: entry.find_slot_version(slot_index).expect("the entry has the slot"),
            selection,
            sources: SmallVec::new(),
            checksums: Checksums::default(),
            pending_patch: None,
        };
        let is_base = entry.slot_index == Some(slot_index);
        match payload {
            PendingPayload::Slot { checksums, .. } => plan.checksums = checksums,
            PendingPayload::Patch { changed, pages, .. } if !(changed & selection).is_empty() => {
                plan.selection = selection & !changed;
                plan.pending_patch = Some((changed & selection, pages));
            }
            _ => {}
        }

        let mut remaining = plan.selection;
        if mode == ReadMode::Foreground {
            if guard!("R12.read-renews-copy") {
                self.index.renew_copy(copy_key, &entry);
            }
            if let Some((known, pages)) = self.payload_cache.get_pages(slot_index) {
                plan.add_source(&mut remaining, known, &pages);
            }
        }
        if is_base && !remaining.is_empty() {
            let dirty_slot = self.log.overlay.slots.get(&entry.row_index);
            for fragment in dirty_slot.into_iter().flat_map(|slot| &slot.fragments) {
                plan.add_source(&mut remaining, fragment.current, &fragment.pages);
            }
            match self.get_row_checksums(key, &entry, remaining) {
                Some(checksums) => plan.checksums = checksums,
                None => {
                    let page_index = entry.row_index.to_page_index();
                    return Ok(ReadStep::LoadTablePage {
                        page_index,
                        plan: Box::new(plan),
                        pages: remaining,
                    });
                }
            }
        }
        remaining = remaining & plan.checksums.nonzero;
        if let Some(block) = self.log.unwritten_blocks.get(&slot_index) {
            plan.add_source(&mut remaining, PageMask::ALL, block);
        }

        let read_count = u64::from(mode == ReadMode::Foreground);
        if remaining.is_empty() {
            self.counters.payload_cache_hit_count += read_count;
            return Ok(ReadStep::Done(plan.apply_pending_patch(plan.merge_sources())));
        }
        self.counters.payload_cache_miss_count += read_count;
        plan.checksums.nonzero = remaining;
        Ok(ReadStep::ReadSlot(Box::new(plan)))
    }

    /// Combines `slot_pages`, the verified pages from the slot, with the plan's other sources.
    pub fn complete_read(&mut self, mut plan: Box<ReadPlan>, slot_pages: Pages) -> Pages {
        self.counters.payload_read_bytes += slot_pages.data().len() as u64;
        plan.sources.push((slot_pages.mask(), slot_pages));
        let pages = plan.merge_sources();
        if plan.mode == ReadMode::Foreground && self.is_plan_current(&plan) {
            self.payload_cache.insert_pages(plan.slot_index, plan.selection, &pages);
        }
        plan.apply_pending_patch(pages)
    }

    /// Handles a slot read that failed. Returns `false` if the slot's content was replaced during
    /// the read, so that the failure proves nothing.
    pub fn record_damage(&mut self, plan: &ReadPlan) -> bool {
        if !self.is_plan_current(plan) {
            return false;
        }
        if self.record_slot_damage(plan.copy_key, plan.slot_index) {
            let CopyKey { key, is_cached } = plan.copy_key;
            tracing::warn!(%key, version = %plan.slot_version, is_cached, "damaged payload");
        }
        true
    }

    /// Flags the version in `slot_index` as damaged, or drops it if it is cached. Returns `false` if
    /// the copy has no intact version in that slot.
    pub fn record_slot_damage(&mut self, copy_key: CopyKey, slot_index: SlotIndex) -> bool {
        let is_intact = self.index.get_copy(copy_key).is_some_and(|entry| {
            let version = entry.find_slot_version(slot_index);
            version.is_some_and(|version| entry.find_intact_payload(version).is_some())
        });
        let is_recorded = is_intact
            && if copy_key.is_cached {
                let candidate =
                    self.index.select_cached_copy(copy_key.key).expect("the copy exists");
                self.drop_copy(candidate, DropEvidence::Demotion).is_ok()
            } else {
                self.flag_damage(copy_key.key, slot_index).is_ok()
            };
        self.counters.damaged_copy_count += u64::from(is_recorded);
        is_recorded
    }

    /// Returns whether `page`, as read from the table, lacks a row that the log does not hold.
    pub fn has_lost_rows(&self, page_index: u32, page: &[u8]) -> bool {
        self.iter_used_rows(page_index).any(|row_index| {
            Row::decode(row_index, self.salt, page).is_none()
                && !self.log.overlay.rows.contains_key(&row_index)
        })
    }

    pub fn iter_used_rows(&self, page_index: u32) -> impl Iterator<Item = RowIndex> {
        (page_index * ROWS_PER_PAGE..(page_index + 1) * ROWS_PER_PAGE)
            .filter(|&index| self.rows.is_used(index))
            .map(RowIndex)
    }

    fn is_plan_current(&self, plan: &ReadPlan) -> bool {
        let entry = self.index.get_copy(plan.copy_key);
        entry.and_then(|entry| entry.find_slot_version(plan.slot_index)) == Some(plan.slot_version)
    }

    fn find_readable_copy(
        &self,
        key: BlockKey,
        version: Version,
    ) -> Result<(CopyKey, Entry, PendingPayload), ReadError> {
        let mut result = Err(ReadError::NotFound { key, version });
        for copy_key in [CopyKey::for_entry(key), CopyKey::for_cached_copy(key)] {
            let Some(entry) = self.index.get_copy(copy_key) else { continue };
            if let Some(payload) = entry.find_intact_payload(version) {
                return Ok((copy_key, entry, payload));
            }
            // The flag can stem from a transient error, so the checksums decide again.
            if let Some(payload) = entry.find_payload(version, PayloadStatus::Damaged) {
                result = Ok((copy_key, entry, payload));
            }
        }
        result
    }

    /// Returns checksums that cover `selection`, or `None` if they need an uncached table page.
    fn get_row_checksums(
        &mut self,
        key: BlockKey,
        entry: &Entry,
        selection: PageMask,
    ) -> Option<Checksums> {
        let row_index = entry.row_index;
        let dirty_row = self.log.overlay.rows.get(&row_index);
        let change = dirty_row.map(|dirty| dirty.row.checksums).unwrap_or_default();
        if (selection & !change.known).is_empty() {
            return Some(change);
        }
        let page = self.table_cache.get(&row_index.to_page_index())?;
        Some(Row::merge_checksums(row_index, self.salt, page, &change, key, entry.slot_index))
    }
}
