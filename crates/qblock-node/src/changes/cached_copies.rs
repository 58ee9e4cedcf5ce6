//! The listing of cached copies, which can be the last ones of a group that is rebuilt.

use qblock_protocol::message::inspect::{
    CopyClass, CopyCursor, CopyPage, CopyReport, ListCachedCopies,
};
use qblock_protocol::{Ballot, BlockState, PayloadStatus, Record, RecordKind};
use qblock_store::DropCandidate;
use tokio::task::yield_now;

use crate::entries::LISTING_PAGE_SIZE;
use crate::replica::Replica;

pub(super) async fn handle_list_cached_copies(
    replica: &Replica,
    ListCachedCopies(CopyCursor { group_id, after }): ListCachedCopies,
) -> CopyPage {
    let mut copies = replica.store.select_cached_copies(after, LISTING_PAGE_SIZE);
    let next = copies.last().map(|last| CopyCursor { group_id, after: Some(last.key) });
    copies.retain(|copy| replica.voter.compute_group_id(copy.key) == group_id);
    yield_now().await;
    CopyPage { copies: copies.into_iter().map(report_cached_copy).collect(), next }
}

pub(crate) fn report_cached_copy(copy: DropCandidate) -> CopyReport {
    CopyReport {
        key: copy.key,
        class: CopyClass::Cached,
        state: BlockState {
            prepared: Ballot::ZERO,
            ballot: copy.version.to_ballot(),
            record: Record { version: copy.version, kind: RecordKind::Payload },
            is_committed: true,
            is_replicated: false,
            payload_status: PayloadStatus::Present,
        },
        committed_predecessor: None,
        content_hash: None,
    }
}
