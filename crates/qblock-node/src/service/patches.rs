//! Read-modify-write on the node, for patches that the log should not take.

use qblock_protocol::Content;
use qblock_protocol::message::block::Proposal;

use crate::replica::Replica;

/// Returns whether `proposal` is a patch that should not be logged after `earlier_bytes` of others.
pub(super) fn is_patch_too_large(
    replica: &Replica,
    proposal: &Proposal,
    earlier_bytes: usize,
) -> bool {
    let Content::Patch { pages, .. } = &proposal.content else { return false };
    pages.mask().len() > replica.config.max_logged_patch_pages
        || !replica.store.should_log_patch(earlier_bytes, pages.data().len())
}

/// Replaces a patch by the whole block that results from it. If this node cannot read the base,
/// `proposal` stays unchanged and the store refuses it.
pub(super) async fn expand_patch(replica: &Replica, proposal: &mut Proposal) {
    if let Content::Patch { base_version, changed, ref pages } = proposal.content
        && let Ok(unchanged) =
            replica.entries.read_pages(proposal.key, base_version, !changed).await
    {
        proposal.content = Content::Block(unchanged.apply_patch(changed, pages));
        replica.counters.borrow_mut().expanded_patch_count += 1;
    }
}

/// Returns the size of the pages that accepting `proposal` writes to the log.
pub(super) fn count_patch_bytes(replica: &Replica, proposal: &Proposal) -> usize {
    match &proposal.content {
        Content::Block(_) => 0,
        Content::Patch { pages, .. } => pages.data().len(),
        Content::Omitted => {
            replica.store.get_pending_patch_bytes(proposal.key, proposal.record.version)
        }
    }
}
