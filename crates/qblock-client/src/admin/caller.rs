//! Commands with options, the part of the catalog that an operator sees, and the audit of reads.
//!
//! The leader enforces an operator's limits. The filters here serve a process that has the whole catalog
//! and acts for an operator.

use std::sync::Arc;
use std::time::Duration;

use qblock_audit::{Event, Outcome};
use qblock_protocol::message::control::{
    AdminCommand, AdminReply, Administer, AdministerMirror, AdministerWithOptions, Caller,
    ClientAction, CommandOptions, ControlError, MirrorCondition, RecordAction, TargetIdentity,
    VolumeCommand,
};
use qblock_protocol::{Role, VolumeEntry};
use tokio::time::timeout;

use super::{Admin, AdminError};

/// Time for which an action that needs no leader waits for one to record it.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

impl Admin {
    /// Returns an `Admin` with the rights of `caller`, whom the audit trail names. It needs an admin certificate.
    #[must_use]
    pub fn for_caller(&self, caller: Caller) -> Self {
        self.with_options(CommandOptions { caller: Some(caller), ..self.options.clone() })
    }

    /// See [`CommandOptions::expected_target`].
    #[must_use]
    pub fn with_expected_target(&self, expected_target: Option<TargetIdentity>) -> Self {
        self.with_options(CommandOptions { expected_target, ..self.options.clone() })
    }

    /// See [`AdministerMirror`]. The result sends no options.
    #[must_use]
    pub fn with_mirror_condition(&self, condition: MirrorCondition) -> Self {
        Self { mirror_condition: Some(condition), ..self.clone() }
    }

    fn with_options(&self, options: CommandOptions) -> Self {
        Self { options, ..self.clone() }
    }

    /// Creates a clone in `pool`: the parent's if that is `None`, and none if it is `Some(None)`.
    pub async fn clone_snapshot(
        &self,
        name: &str,
        snapshot_name: &str,
        clone_name: &str,
        is_multi_attach: bool,
        pool: Option<Option<String>>,
    ) -> Result<(), AdminError> {
        let (snapshot_name, clone_name) = (snapshot_name.into(), clone_name.into());
        let command = VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach };
        let command = AdminCommand::Volume { name: name.into(), command };
        let options =
            CommandOptions { omits_parent_pool: pool == Some(None), ..self.options.clone() };
        self.with_options(options).run_command_in_pool(command, pool.flatten()).await.map(drop)
    }

    /// Earlier builds serve only `Administer`, so it is preferred.
    pub(super) async fn send_request(
        &self,
        request: &Administer,
    ) -> Result<AdminReply, AdminError> {
        if let Some(condition) = self.mirror_condition {
            return self
                .call_leader(&AdministerMirror { request: request.clone(), condition })
                .await;
        }
        if self.options == CommandOptions::default() && !self.is_operator() {
            return self.call_leader(request).await;
        }
        let (request, options) = (request.clone(), self.options.clone());
        self.call_leader(&AdministerWithOptions { request, options }).await
    }

    /// Returns whether this process's own certificate is an operator's.
    pub(super) fn is_operator(&self) -> bool {
        self.own_caller.as_ref().is_some_and(|caller| caller.role == Role::Operator)
    }

    /// Returns the operator who owns this process's certificate, or for whom it acts.
    pub(super) fn find_operator(&self) -> Option<&Caller> {
        let caller = self.options.caller.as_ref().or(self.own_caller.as_ref());
        caller.filter(|caller| caller.role == Role::Operator)
    }

    pub fn can_access_pool(&self, pool_name: Option<&str>) -> bool {
        self.find_operator().is_none_or(|operator| operator.can_access_pool(pool_name))
    }

    pub fn can_access_volume(&self, volume: &VolumeEntry) -> bool {
        self.can_access_pool(volume.pool.as_deref())
    }

    /// Lists the cached volumes that the caller may see, without the trash.
    pub fn list_cached_volumes(&self) -> Vec<Arc<VolumeEntry>> {
        let state = self.cluster.state();
        let volumes = state.iter_volumes().filter(|volume| volume.trash.is_none());
        volumes.filter(|volume| self.can_access_volume(volume)).cloned().collect()
    }

    /// Fails with a denial, which the leader records, if the volume is in a pool that the caller may not use.
    pub async fn find_cached_volume(&self, name: &str) -> Result<Arc<VolumeEntry>, AdminError> {
        let volume = self.cluster.state().find_volume(name).cloned();
        match volume.filter(|volume| volume.trash.is_none() && self.can_access_volume(volume)) {
            Some(volume) => Ok(volume),
            None => {
                self.check_action(ClientAction::InspectVolume { name: name.into() }).await?;
                Err(ControlError::VolumeNotFound { name: name.into() }.into())
            }
        }
    }

    /// Like [`Self::find_cached_volume`], for the pool to which a list is limited.
    pub async fn check_pool_access(&self, pool_name: Option<&str>) -> Result<(), AdminError> {
        match pool_name {
            Some(name) if !self.can_access_pool(pool_name) => {
                self.check_action(ClientAction::InspectPool { name: name.into() }).await
            }
            _ => Ok(()),
        }
    }

    /// Has the leader authorize `action` if the caller is an operator.
    pub async fn check_action(&self, action: ClientAction) -> Result<(), AdminError> {
        match self.find_operator() {
            Some(_) => {
                self.query_leader(&RecordAction { caller: self.options.caller.clone(), action })
                    .await
            }
            None => Ok(()),
        }
    }

    /// Has the leader authorize `action` and record it. Without a leader, this process's log has the line.
    pub async fn record_action(&self, action: ClientAction) -> Result<(), AdminError> {
        if self.find_operator().is_some() {
            return self.check_action(action).await;
        }
        let request = RecordAction { caller: self.options.caller.clone(), action };
        match timeout(RECORD_TIMEOUT, self.call_leader(&request)).await {
            Ok(Err(AdminError::ControllersUnavailable { .. })) | Err(_) => {
                let caller = request.caller.as_ref().or(self.own_caller.as_ref());
                let event = caller
                    .into_iter()
                    .fold(Event::from_action(&request.action), Event::with_caller);
                event.record(Outcome::Ok);
                Ok(())
            }
            Ok(result) => result,
        }
    }

    /// See [`Self::record_action`]. `name` can be `NAME@SNAPSHOT`.
    pub async fn record_export(&self, name: &str) -> Result<(), AdminError> {
        self.record_action(ClientAction::Export { name: name.into() }).await
    }
}
