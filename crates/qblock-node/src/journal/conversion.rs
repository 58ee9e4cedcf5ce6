//! Gives the records of formats 1 to 3 their effect on the current contents.

use qblock_encoding::Error;
use qblock_migration::journal::{self as earlier, Item, take_item};
use qblock_migration::transcode;
use qblock_protocol::StateUpdate;
use qblock_protocol::message::position::StoredPosition;
use roaring::RoaringBitmap;

use super::contents::{Change, Contents};
use crate::membership::MetadataChange;

pub(super) fn replay_earlier_items(
    format_version: u32,
    mut items: &[u8],
    contents: &mut Contents,
    merge_state: &mut dyn FnMut(StateUpdate),
) -> Result<(), Error> {
    while !items.is_empty() {
        let item;
        (item, items) = take_item(format_version, items)?;
        match item {
            Item::State(update) => {
                contents.apply_state(&update);
                merge_state(update);
            }
            Item::Contents(snapshot) => *contents = convert_contents(snapshot),
            Item::Change(change) => apply_change(contents, change),
        }
    }
    // Those releases acknowledged a write before other nodes had stored its positions.
    contents.membership.apply(MetadataChange::SetUncertifiedVotes(true));
    Ok(())
}

fn convert_contents(snapshot: earlier::Contents) -> Contents {
    let mut contents = Contents {
        swept_layer_counts: snapshot.swept_layer_counts,
        limit_ledger: transcode(&snapshot.limit_ledger),
        ..Contents::default()
    };
    contents.floors.restore_groups(snapshot.floors);
    let earlier::Metadata { registration, boots, witnesses, decisions } = snapshot.membership;
    contents.membership.registration = transcode(&registration);
    contents.membership.boots = transcode(&boots);
    contents.membership.decisions = transcode(&decisions);
    store_positions(&mut contents, witnesses.into_values());
    contents
}

fn apply_change(contents: &mut Contents, change: earlier::Change) {
    use earlier::{Change as Earlier, MetadataChange as Membership};
    let change = match change {
        Earlier::Membership(change) => Change::Membership(match change {
            Membership::SetRegistration(it) => MetadataChange::SetRegistration(transcode(&it)),
            Membership::AddBoot(boot) => MetadataChange::AddBoot(transcode(&boot)),
            Membership::SetWitnesses(witnesses) => return store_positions(contents, witnesses),
            Membership::SetDecisions(it) => MetadataChange::SetDecisions(transcode(&it)),
            Membership::RemoveDecisions(group_ids) => MetadataChange::RemoveDecisions(group_ids),
        }),
        Earlier::Floor { volume_id, group_id, floor } => {
            Change::Floor { volume_id, group_id, floor }
        }
        Earlier::SweptLayers { volume_id, merged_layer_count } => {
            Change::SweptLayers { volume_id, merged_layer_count }
        }
        Earlier::InheritedSlots(slot_count) => Change::InheritedSlots(slot_count),
        Earlier::Rows(change) => Change::Rows(transcode(&change)),
        Earlier::DefaultFloor { volume_id, floor, exceptions } => {
            return contents.floors.set_default(volume_id, floor, exceptions, RoaringBitmap::new());
        }
        Earlier::Limits(change) => Change::Limits(transcode(&change)),
        Earlier::MergedFloor { volume_id, floor, exceptions, excluded_ids } => {
            Change::MergedFloor { volume_id, floor, exceptions, excluded_ids }
        }
        Earlier::FloorDefaults(it) => return contents.floors.restore_defaults(transcode(&it)),
        Earlier::ScrubCursor(cursor) => Change::ScrubCursor(transcode(&cursor)),
        Earlier::AcknowledgedQuota(quota_bytes) => Change::AcknowledgedQuota(quota_bytes),
        // A fence refused requests of an earlier wire format, and the rest is evidence of purges.
        Earlier::ReservationFence(..)
        | Earlier::UnfinishedJoin(..)
        | Earlier::Purge(..)
        | Earlier::CheckedRevision(_)
        | Earlier::PurgeRevision(..)
        | Earlier::ImageRevision(_)
        | Earlier::JoinRevision(..)
        | Earlier::UpgradeRevision(_) => return,
    };
    contents.apply_change(change);
}

fn store_positions(contents: &mut Contents, witnesses: impl IntoIterator<Item = earlier::Witness>) {
    for witness in witnesses {
        let position = StoredPosition { witness: transcode(&witness), witness_revision: None };
        contents.membership.apply(MetadataChange::SetPosition(position));
    }
}
