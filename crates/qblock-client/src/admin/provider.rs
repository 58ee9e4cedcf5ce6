//! The [`Admin`] of a server that answers many requests from one cached state.

use std::cell::RefCell;
use std::rc::Rc;

use qblock_protocol::message::control::FetchLatestState;

use super::{Admin, AdminError};
use crate::ClusterDirectory;

pub struct AdminProvider {
    directory: RefCell<ClusterDirectory>,
    /// `None` until the first request.
    admin: RefCell<Option<Admin>>,
}

impl AdminProvider {
    pub fn new(directory: ClusterDirectory) -> Rc<Self> {
        Rc::new(Self { directory: directory.into(), admin: RefCell::default() })
    }

    /// Returns an `Admin` whose cached state includes every completed command. With `accepts_copy`, the
    /// nodes' copy suffices while there is no leader.
    pub async fn fetch_admin(&self, accepts_copy: bool) -> Result<Admin, AdminError> {
        loop {
            let admin = self.get_admin()?;
            let known_revision = admin.cluster.state().revision();
            let signed = match admin.query_leader(&FetchLatestState { known_revision }).await {
                Ok(signed) => signed,
                Err(error @ AdminError::PermissionDenied(_)) => return Err(error),
                Err(_) if self.reload_controllers() => continue,
                Err(_) if accepts_copy && admin.fetch_state_without_leader().await => {
                    return Ok(admin);
                }
                Err(error) => return Err(error),
            };
            let update = signed.decode();
            // No update can correct a state that a restore or rebuild has abandoned.
            if update.revision < known_revision
                || admin.cluster.state().is_other_history(update.history_id)
            {
                self.admin.take();
                continue;
            }
            admin.cluster.merge_signed_state(signed);
            // That frees the proofs of deleted volumes.
            admin.cluster.schedule_proof_renewal();
            return admin.check_cluster_map().map(|()| admin);
        }
    }

    fn get_admin(&self) -> Result<Admin, AdminError> {
        let admin = &mut *self.admin.borrow_mut();
        if let Some(admin) = admin {
            return Ok(admin.clone());
        }
        let cluster = (self.directory.borrow().connect(None))
            .map_err(|error| AdminError::ControllersUnavailable { reason: error.to_string() })?;
        Ok(admin.insert(Admin::new(cluster)).clone())
    }

    /// Returns whether `cluster.toml` now lists other controllers.
    fn reload_controllers(&self) -> bool {
        let directory = &mut *self.directory.borrow_mut();
        match ClusterDirectory::open(directory.path()) {
            Ok(current) if current.description() != directory.description() => {
                *directory = current;
                self.admin.take();
                true
            }
            _ => false,
        }
    }
}
