//! A state machine whose fences and deletions complete at once.

use qblock_protocol::message::control::{
    AdminCommand, Administer, CommandOptions, ControlError, MirrorCondition, VolumeCommand,
};
use qblock_protocol::{AttachEpoch, Revision, VersionRange};

use super::{AdminRequest, Output, StateMachine, Survey};

pub struct Catalog {
    pub machine: StateMachine,
    last_request_id: u64,
}

impl StateMachine {
    /// Returns an empty machine with the cluster version of a new cluster.
    pub fn with_newest_version() -> Self {
        let mut machine = Self::default();
        machine.state.set_initial_cluster_version(VersionRange::RELEASED.newest);
        machine
    }
}

impl Default for Catalog {
    fn default() -> Self {
        Self { machine: StateMachine::with_newest_version(), last_request_id: 0 }
    }
}

impl Catalog {
    pub fn run_command(
        &mut self,
        command: AdminCommand,
        pool: Option<&str>,
        options: &CommandOptions,
    ) -> Result<(), ControlError> {
        self.run_request(command, pool, options, None)
    }

    pub fn run_request(
        &mut self,
        command: AdminCommand,
        pool: Option<&str>,
        options: &CommandOptions,
        mirror_condition: Option<MirrorCondition>,
    ) -> Result<(), ControlError> {
        let mut stored_fence = None;
        loop {
            self.last_request_id += 1;
            let (request_id, command, pool) =
                (self.last_request_id, command.clone(), pool.map(Into::into));
            let request = Administer { request_id, command, pool, stored_fence };
            let (options, survey) = (options.clone().into(), Survey::default());
            let output = self.machine.apply_admin_request(AdminRequest {
                request,
                options,
                mirror_condition: mirror_condition.map(Box::new),
                unix_seconds: 0,
                survey,
                audit_event: None,
            })?;
            self.machine.complete_deletions(Revision::MAX);
            let Output::FenceRequired(volume_id) = output else { return Ok(()) };
            stored_fence = Some((volume_id, AttachEpoch::MAX));
        }
    }

    pub fn change_volume(
        &mut self,
        command: VolumeCommand,
        options: &CommandOptions,
    ) -> Result<(), ControlError> {
        self.run_command(AdminCommand::Volume { name: "disk".into(), command }, None, options)
    }
}
