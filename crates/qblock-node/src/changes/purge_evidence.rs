//! Decides in a group's rebuild whether a copy is of a block that was discarded and purged (R10).
//!
//! A survivor without an entry has purged the block, has joined after its purge, or has missed it.

use qblock_protocol::message::inspect::CopyPage;
use qblock_protocol::{Revision, Version, VolumeId};

use crate::purge::PurgeSummary;

/// Which purges can have followed a copy without its node's knowledge.
#[derive(Clone, Copy)]
pub(super) enum CopyAge {
    /// None are known.
    Current,
    /// Those after this revision.
    Checked(Revision),
    /// Those after this revision, which is only a lower bound, as on a damaged disk.
    Estimated(Revision),
}

impl CopyAge {
    /// `page` is from a member that has lost its incarnation.
    pub fn from_lost_member(page: &CopyPage) -> Self {
        let own_revision = page.purge_revision.max(page.join_revision).unwrap_or_default();
        match (page.image_revision, page.join_revision) {
            (Some(image_revision), _) => Self::Checked(image_revision.max(own_revision)),
            (None, Some(_)) => Self::Estimated(own_revision),
            (None, None) => Self::Current,
        }
    }
}

#[derive(Default)]
pub(super) struct PurgeEvidence {
    /// Those of the survivor or, without one, of the restored members' images.
    purges: PurgeSummary,
    /// The survivor's `join_revision` and `purge_revision`.
    survivor_revisions: Option<(Revision, Revision)>,
}

impl PurgeEvidence {
    pub fn add_purged_versions(&mut self, page: &CopyPage) {
        for (&volume_id, &version) in &page.purged_versions {
            self.purges.raise_version(volume_id, version);
        }
    }

    pub fn add_survivor(&mut self, page: &CopyPage) {
        self.add_purged_versions(page);
        // A node that has not checked its copies reports zero.
        let join_revision = page.join_revision.unwrap_or(Revision::new(1));
        self.survivor_revisions = Some((join_revision, page.purge_revision.unwrap_or_default()));
    }

    /// Returns whether a copy of `version` counts as purged if no other disk has a later entry.
    ///
    /// A tombstone has a higher version than every copy that it hides, unless `may_be_flattened`.
    pub fn is_purged(
        &self,
        volume_id: VolumeId,
        version: Version,
        may_be_flattened: bool,
        age: CopyAge,
    ) -> bool {
        let precedes_purge = Some(&version) <= self.purges.versions.get(&volume_id);
        match (age, self.survivor_revisions) {
            (CopyAge::Current, _) => false,
            (_, None) => precedes_purge,
            (CopyAge::Checked(revision), Some((join_revision, purge_revision))) => {
                revision < join_revision
                    || (revision < purge_revision && (precedes_purge || may_be_flattened))
            }
            (CopyAge::Estimated(revision), Some((_, purge_revision))) => {
                revision < purge_revision && precedes_purge
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::AttachEpoch;

    use super::{CopyAge, CopyPage, PurgeEvidence, Revision, Version, VolumeId};

    const VOLUME_ID: VolumeId = VolumeId::new(1);

    /// The survivor has joined at revision 10, and purged up to sequence 5 at revision 20.
    fn is_purged(sequence: u64, may_be_flattened: bool, age: CopyAge) -> bool {
        let create_version = |sequence| Version { attach_epoch: AttachEpoch::new(1), sequence };
        let mut evidence = PurgeEvidence::default();
        evidence.add_survivor(&CopyPage {
            purged_versions: [(VOLUME_ID, create_version(5))].into(),
            join_revision: Some(Revision::new(10)),
            purge_revision: Some(Revision::new(20)),
            ..CopyPage::default()
        });
        evidence.is_purged(VOLUME_ID, create_version(sequence), may_be_flattened, age)
    }

    #[test]
    fn takes_unchecked_copy_whose_version_follows_every_purge_since_join() {
        let list_results = |sequence, may_be_flattened| {
            [9, 10, 20].map(|revision| {
                is_purged(sequence, may_be_flattened, CopyAge::Checked(Revision::new(revision)))
            })
        };

        assert_eq!(list_results(4, false), [true, true, false]);
        assert_eq!(list_results(6, false), [true, false, false]);
        assert_eq!(list_results(6, true), [true, true, false]);
    }

    #[test]
    fn ignores_damaged_member_only_for_versions_that_survivor_has_purged_without_it() {
        let list_results =
            |page| [4, 6].map(|it| is_purged(it, false, CopyAge::from_lost_member(page)));
        let image = CopyPage { join_revision: Some(Revision::ZERO), ..CopyPage::default() };
        let current = CopyPage { purge_revision: Some(Revision::new(20)), ..image.clone() };
        let without_journal = CopyPage::default();

        assert_eq!(list_results(&image), [true, false]);
        assert_eq!([&current, &without_journal].map(list_results), [[false; 2]; 2]);
    }
}
