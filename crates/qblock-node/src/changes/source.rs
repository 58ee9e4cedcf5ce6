//! The remaining members' side of a catch-up: a key's durable state with its payload (R8).

use qblock_protocol::message::change::{CurrentBlock, FetchCurrentBlock};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{PayloadStatus, RecordKind};
use qblock_store::ReadError;

use super::key_copy::MAX_FETCH_COUNT;
use crate::replica::Replica;

pub(super) async fn handle_fetch_current_block(
    replica: &Replica,
    request: FetchCurrentBlock,
) -> Option<CurrentBlock> {
    let FetchCurrentBlock { group_epoch, key } = request;
    let header = GroupHeader { group_id: replica.voter.compute_group_id(key), group_epoch };
    for _ in 0..MAX_FETCH_COUNT {
        replica.voter.check_group(header).ok()?;
        let (state, sequence) =
            (replica.store.get_state(key), replica.store.get_block_sequence(key));
        let stored = state.filter(|state| {
            state.record.kind == RecordKind::Payload
                && state.payload_status == PayloadStatus::Present
        });
        let pages = match stored {
            Some(state) => {
                match replica.entries.read_block_uncached(key, state.record.version).await {
                    Ok(pages) => Some(pages),
                    Err(ReadError::NotFound { .. } | ReadError::Damaged { .. }) => continue,
                }
            }
            None => None,
        };
        replica.log.wait_until_durable(sequence).await;
        pages.iter().for_each(|pages| replica.activity.record_transfer(pages));
        return Some(CurrentBlock { state, pages });
    }
    None
}
