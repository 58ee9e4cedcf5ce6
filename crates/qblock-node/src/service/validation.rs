//! Checks that a request is well-formed, before any of its values reaches the store.

use qblock_protocol::message::block::{Proposal, VoteError, VoteHeader};
use qblock_protocol::{
    BLOCK_BYTES, BLOCKS_PER_STRIPE, Ballot, BlockIndex, BlockKey, Content, MAX_VOLUME_BYTES,
    Record, RecordKind, VolumeEntry, compute_group_id,
};

const MAX_BLOCK_COUNT: u64 = MAX_VOLUME_BYTES / BLOCK_BYTES as u64;

/// Returns `VoteError::Invalid` with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(VoteError::Invalid(format!($($message)*)));
        }
    };
}

/// Checks that there are 1 to 16 blocks, all in one stripe of the header's group.
///
/// The volume's size is not checked: it can grow without a new attach epoch.
pub(super) fn validate_blocks(
    header: VoteHeader,
    group_count: u32,
    block_indexes: impl ExactSizeIterator<Item = BlockIndex>,
) -> Result<(), VoteError> {
    let block_count = block_indexes.len();
    require!(
        (1..=BLOCKS_PER_STRIPE).contains(&block_count),
        "block_count={block_count} is not between 1 and {BLOCKS_PER_STRIPE}"
    );
    let mut first_stripe_index = None;
    for block_index in block_indexes {
        require!(
            u64::from(block_index.get()) < MAX_BLOCK_COUNT,
            "block_index={block_index} is not below {MAX_BLOCK_COUNT}"
        );
        let stripe_index = *first_stripe_index.get_or_insert(block_index.to_stripe_index());
        require!(
            block_index.to_stripe_index() == stripe_index,
            "block_index={block_index} is not in stripe_index={stripe_index}"
        );
    }
    let stripe_index = first_stripe_index.unwrap_or_default();
    require!(
        compute_group_id(header.volume_id, stripe_index, group_count) == header.group_id,
        "stripe_index={stripe_index} is not in group_id={}",
        header.group_id
    );
    Ok(())
}

/// Checks that `key` is in an existing layer of `volume` and `ballot` is not of a later attachment.
pub(super) fn validate_ballot(
    volume: &VolumeEntry,
    key: BlockKey,
    ballot: Ballot,
) -> Result<(), VoteError> {
    let VolumeEntry { volume_id, head_layer_id, attach_epoch, .. } = *volume;
    require!(
        key.volume_id == volume_id && key.layer_id <= head_layer_id,
        "{key} is not in volume_id={volume_id} with head_layer_id={head_layer_id}"
    );
    require!(
        ballot.attach_epoch <= attach_epoch,
        "ballot={ballot:?} is above attach_epoch={attach_epoch}"
    );
    Ok(())
}

pub(super) fn validate_proposals(
    header: VoteHeader,
    group_count: u32,
    volume: &VolumeEntry,
    proposals: &[Proposal],
) -> Result<(), VoteError> {
    validate_blocks(
        header,
        group_count,
        proposals.iter().map(|proposal| proposal.key.block_index),
    )?;
    for &Proposal { key, ballot, record, ref content, .. } in proposals {
        validate_ballot(volume, key, ballot)?;
        let is_version_valid = match record.kind {
            RecordKind::Absent => record == Record::ABSENT,
            _ => record.version.sequence > 0 && record.version.to_ballot() <= ballot,
        };
        require!(is_version_valid, "record={record:?} cannot be proposed under ballot={ballot:?}");
        if let Content::Patch { base_version, changed, pages } = content {
            require!(
                *base_version < record.version,
                "base_version={base_version} is not below version={}",
                record.version
            );
            require!(
                (pages.mask() & !*changed).is_empty(),
                "pages={pages:?} are not all in changed={changed:?}"
            );
        }
    }
    Ok(())
}
