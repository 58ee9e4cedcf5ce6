//! The read path: byte ranges (`segments`), parents (`chain`), one volume's layers (`layers`),
//! cached payload (`cache`, `coalescing`, `copies`), read-ahead (`read_ahead`, `prefetch`) and
//! allocation (`candidates`, `extents`, `changes`, `differences`).

mod cache;
mod candidates;
mod chain;
mod changes;
mod coalescing;
mod copies;
mod differences;
mod extents;
mod layers;
mod listing_limit;
mod offer_limit;
mod prefetch;
mod read_ahead;
mod segments;

use std::cell::Cell;
use std::rc::Rc;

use qblock_protocol::{BlockIndex, PageMask, Pages, VolumeId};
use qblock_quorum::{QuorumError, ReadTarget};
use smallvec::SmallVec;

pub(crate) use self::cache::ReadCache;
pub(crate) use self::candidates::Candidates;
pub use self::changes::ChangeExtent;
pub(crate) use self::changes::{ChangeList, iter_earlier_snapshots};
pub use self::differences::DifferenceBase;
pub use self::extents::Extent;
pub(crate) use self::listing_limit::ListingLimit;
pub(crate) use self::prefetch::PrefetchAccess;
pub(crate) use self::read_ahead::ReadAhead;
pub use self::segments::Segment;
pub(crate) use self::segments::concatenate_segments;
use crate::block_range::get_block_offset;
use crate::context::ClientContext;

/// Reads the head or one snapshot of a volume.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub context: &'a Rc<ClientContext>,
    pub volume_id: VolumeId,
    pub target: ReadTarget,
    /// Predicts whether a block falls through to the parent. Each read updates it.
    pub is_parent_expected: Option<&'a Cell<bool>>,
    pub prefetch: PrefetchAccess<'a>,
}

impl<'a> Reader<'a> {
    pub fn new(context: &'a Rc<ClientContext>, volume_id: VolumeId, target: ReadTarget) -> Self {
        Self {
            context,
            volume_id,
            target,
            is_parent_expected: None,
            prefetch: PrefetchAccess::NONE,
        }
    }

    /// Returns the error of a request that needs the content of a doubtful block of `volume_id`.
    #[cold]
    pub fn create_loss_error(self, volume_id: VolumeId, block_index: BlockIndex) -> QuorumError {
        match self.context.get_volume(volume_id) {
            Ok(volume) => QuorumError::BlockLost {
                volume_name: volume.name.clone(),
                offset_bytes: get_block_offset(block_index),
            },
            Err(error) => error,
        }
    }
}

/// A block and the pages to read from it.
pub(crate) type BlockRequest = (BlockIndex, PageMask);

pub(crate) enum BlockData {
    /// No layer that was read has a record. At the end of the chain this means zeros.
    Absent,
    Zeros,
    /// Includes all requested pages that are not zeros, and can include other pages.
    Payload(Pages),
    /// The latest write may be lost (R21). The volume with that loss can be an ancestor.
    Doubtful(VolumeId),
}

/// One value for each request, in order.
pub(crate) type StripeData = SmallVec<[BlockData; 1]>;
