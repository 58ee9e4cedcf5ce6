//! The state that all volumes of one client share.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use qblock_protocol::{Holder, STRIPE_BYTES, VolumeEntry, VolumeId};
use qblock_quorum::{Backoff, Cluster, QuorumError};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::claim::ClaimTable;
use crate::completion::WriteRunner;
use crate::entry_push::FencePushes;
use crate::leader_contact::LeaderContact;
use crate::read::{ListingLimit, ReadCache};
use crate::state_lookup::StateLookups;
use crate::write::{NodeSpaces, VersionCache};
use crate::{ClientConfig, ClientCounters, ClientKind};

pub(crate) struct ClientContext {
    pub cluster: Rc<Cluster>,
    pub config: ClientConfig,
    pub holder: Holder,
    pub leader_contact: LeaderContact,
    pub lookups: StateLookups,
    pub claims: ClaimTable,
    pub fence_pushes: FencePushes,
    pub write_runner: WriteRunner,
    pub listing_limit: ListingLimit,
    pub spaces: Rc<NodeSpaces>,
    pub versions: RefCell<VersionCache>,
    pub read_cache: RefCell<ReadCache>,
    /// One permit for each prefetched stripe.
    pub read_ahead_memory: Arc<Semaphore>,
    pub counters: RefCell<ClientCounters>,
}

impl ClientContext {
    /// `session_id` is that of a saved session. The nodes' credits end with their connections.
    pub fn new(cluster: Rc<Cluster>, config: ClientConfig, session_id: Option<u64>) -> Rc<Self> {
        let random_id = cluster.generate_random();
        let session_id = session_id.unwrap_or(random_id);
        if let Some(session_ids) = &config.sibling_session_ids {
            session_ids.lock().expect("an insertion does not panic").insert(session_id);
        }
        Rc::new(Self {
            holder: Holder { name: config.name.clone(), session_id },
            leader_contact: LeaderContact::new(),
            lookups: StateLookups::default(),
            claims: ClaimTable::default(),
            fence_pushes: FencePushes::default(),
            write_runner: WriteRunner::new(),
            listing_limit: ListingLimit::default(),
            spaces: NodeSpaces::new(Rc::clone(&cluster), &config, random_id),
            versions: RefCell::new(VersionCache::new(config.version_cache_stripes)),
            read_cache: RefCell::new(ReadCache::new(&config)),
            read_ahead_memory: Arc::new(Semaphore::new(config.read_ahead_bytes / STRIPE_BYTES)),
            counters: RefCell::default(),
            cluster,
            config,
        })
    }

    pub fn is_gateway(&self) -> bool {
        self.cluster.is_gateway() || self.config.kind == ClientKind::Gateway
    }

    pub fn get_volume(&self, volume_id: VolumeId) -> Result<Arc<VolumeEntry>, QuorumError> {
        let state = self.cluster.state();
        let volume = state.get_volume(volume_id).filter(|volume| !state.is_volume_omitted(volume));
        volume.cloned().ok_or(QuorumError::NotFound(volume_id))
    }

    /// Returns the time until which an operation that starts now is retried.
    pub fn compute_deadline(&self) -> Instant {
        Instant::now() + self.cluster.config().quorum_timeout
    }

    pub fn create_backoff(&self, deadline: Instant) -> Backoff {
        self.cluster.create_backoff(deadline.saturating_duration_since(Instant::now()))
    }
}
