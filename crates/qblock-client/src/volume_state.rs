//! The state that all handles of one volume share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use qblock_protocol::{Ballot, BlockIndex, BlockKey, VolumeEntry, VolumeId};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::RequestCounters;
use crate::admission::VolumeAdmission;
use crate::attachment::AttachmentState;
use crate::context::ClientContext;
use crate::pending_set::PendingSet;
use crate::read::ReadAhead;
use crate::shared_call::SharedCall;
use crate::write::{SizeHistory, WriteQueue, WriteRate, WriteRequest};

pub(crate) struct VolumeState {
    pub context: Rc<ClientContext>,
    pub volume_id: VolumeId,
    pub name: String,
    /// Number of handles of the head.
    pub open_count: Cell<usize>,
    pub last_close_time: Cell<Instant>,
    /// Shared by the reads that check another client's attachment.
    pub holder_check: SharedCall<()>,
    /// The usage of the volume's pool according to the nodes, while the leader is silent.
    pub measured_pool_bytes: Cell<Option<u64>>,
    pub attachment: AttachmentState,
    pub admission: VolumeAdmission,
    pub read_ahead: Rc<RefCell<ReadAhead>>,
    pub queue: RefCell<WriteQueue<WriteRequest>>,
    pub size_history: SizeHistory,
    pub write_rate: RefCell<WriteRate>,
    /// Writes and discards that have no result yet.
    pub pending_requests: PendingSet,
    /// Lets one large discard at a time list the stored blocks.
    pub large_discard_lock: Arc<Mutex<()>>,
    /// Acknowledged writes that the third member has yet to answer.
    pub pending_replicas: PendingSet,
    /// The highest ballot of each indeterminate write that is not yet resolved (R5).
    pub unresolved_writes: RefCell<BTreeMap<BlockIndex, (BlockKey, Ballot)>>,
    pub counters: RefCell<RequestCounters>,
}

impl VolumeState {
    pub fn new(context: &Rc<ClientContext>, entry: &VolumeEntry) -> Rc<Self> {
        Rc::new(Self {
            context: Rc::clone(context),
            volume_id: entry.volume_id,
            name: entry.name.clone(),
            open_count: Cell::new(0),
            last_close_time: Cell::new(Instant::now()),
            holder_check: SharedCall::default(),
            measured_pool_bytes: Cell::new(None),
            attachment: AttachmentState::default(),
            admission: VolumeAdmission::default(),
            read_ahead: Rc::default(),
            queue: RefCell::new(WriteQueue::new()),
            size_history: SizeHistory::default(),
            write_rate: RefCell::default(),
            pending_requests: PendingSet::default(),
            large_discard_lock: Arc::default(),
            pending_replicas: PendingSet::default(),
            unresolved_writes: RefCell::default(),
            counters: RefCell::default(),
        })
    }

    /// Returns the name in the cached catalog. `name` is the one from before any rename.
    pub fn get_current_name(&self) -> String {
        let entry = self.context.get_volume(self.volume_id);
        entry.map_or_else(|_| self.name.clone(), |entry| entry.name.clone())
    }

    /// Returns whether the head has a handle or an unfinished request.
    pub fn is_open(&self) -> bool {
        self.open_count.get() > 0 || !self.pending_requests.is_empty()
    }
}
