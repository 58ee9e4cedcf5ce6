//! Read-modify-write on the node, for patches that the log should not take.

use qblock_protocol::Content;
use qblock_protocol::message::block::Proposal;

use crate::context::NodeContext;

impl NodeContext {
    /// Returns whether `proposal` is a patch that cannot be logged after `earlier_bytes` of others.
    pub(super) fn is_patch_too_large(&self, proposal: &Proposal, earlier_bytes: usize) -> bool {
        let Content::Patch { pages, .. } = &proposal.content else { return false };
        pages.mask().len() > self.config.max_logged_patch_pages
            || !self.store.can_hold_pending_patches(earlier_bytes + pages.data().len())
    }

    /// Replaces a patch by the whole block that results from it. If this node cannot read the base,
    /// `proposal` stays unchanged and the store refuses it.
    pub(super) async fn expand_patch(&self, proposal: &mut Proposal) {
        if let Content::Patch { base_version, changed, ref pages } = proposal.content
            && let Ok(unchanged) = self.read_pages(proposal.key, base_version, !changed).await
        {
            proposal.content = Content::Block(unchanged.apply_patch(changed, pages));
            self.counters.borrow_mut().expanded_patch_count += 1;
        }
    }
}
