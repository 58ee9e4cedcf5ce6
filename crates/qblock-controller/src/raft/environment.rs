//! What differs between a controller's process and the simulator: the database, and the clock.

use std::io;
use std::rc::Rc;
use std::time::UNIX_EPOCH;

use super::ControllerConfig;
use super::database::{DatabaseError, discard_database, has_read_error};
use super::log::RaftLog;
use super::state_store::StateStore;
use super::storage::Storage;
use crate::ServiceConfig;

pub(super) trait Environment {
    /// Opens the database and durably starts a new boot.
    fn open_state_store(&self) -> Result<StateStore, DatabaseError>;

    /// Distinguishes an unreadable database from one whose writes fail with the same error.
    fn has_read_error(&self) -> bool;

    fn discard_database(&self) -> io::Result<()>;

    /// Returns the configuration of the service that will run on `log`.
    fn create_service_config(&self, log: &Rc<RaftLog>) -> io::Result<ServiceConfig>;
}

impl Environment for ControllerConfig {
    fn open_state_store(&self) -> Result<StateStore, DatabaseError> {
        Storage::open(&self.data_directory, self.runtime_path.as_deref()).and_then(StateStore::new)
    }

    fn has_read_error(&self) -> bool {
        has_read_error(&self.data_directory)
    }

    fn discard_database(&self) -> io::Result<()> {
        discard_database(&self.data_directory)
    }

    fn create_service_config(&self, _: &Rc<RaftLog>) -> io::Result<ServiceConfig> {
        Ok(ServiceConfig {
            read_unix_time: Some(|| UNIX_EPOCH.elapsed().unwrap_or_default()),
            node_addresses: self.node_addresses.clone(),
            ..ServiceConfig::new(self.expected_node_count, self.group_count)
        })
    }
}
