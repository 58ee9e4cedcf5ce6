//! The state that a controller has whether or not it leads.

use std::cell::{Cell, Ref};
use std::rc::Rc;

use qblock_protocol::Revision;
use qblock_rpc::Network;
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use super::updates::LargeUpdates;
use crate::ServiceConfig;
use crate::log::ReplicatedLog;
use crate::machine::StateMachine;

pub(super) struct Replica {
    pub config: ServiceConfig,
    pub log: Rc<dyn ReplicatedLog>,
    pub network: Rc<dyn Network>,
    start_time: Instant,
    pub tick_requested: Notify,
    /// Held during a push of deletion intents. Its value selected the group of the latest one, if that
    /// succeeded.
    pub intent_push_lock: Mutex<Option<Revision>>,
    /// Some controller has written each audit line up to this sequence to its log.
    pub written_audit_sequence: Cell<u64>,
    pub large_updates: LargeUpdates,
}

impl Replica {
    pub fn new(
        config: ServiceConfig,
        log: Rc<dyn ReplicatedLog>,
        network: Rc<dyn Network>,
    ) -> Self {
        Self {
            config,
            log,
            network,
            start_time: Instant::now(),
            tick_requested: Notify::new(),
            intent_push_lock: Mutex::default(),
            written_audit_sequence: Cell::new(0),
            large_updates: LargeUpdates::default(),
        }
    }

    /// Makes the network refuse the builds that cannot decode this state.
    pub fn raise_network_version(&self) {
        self.network.raise_cluster_version(self.borrow_machine().cluster().cluster_version());
    }

    pub fn borrow_machine(&self) -> Ref<'_, StateMachine> {
        self.log.borrow_machine()
    }

    pub fn get_unix_seconds(&self) -> u64 {
        self.config
            .read_unix_time
            .map_or_else(|| self.start_time.elapsed(), |read| read())
            .as_secs()
    }
}
