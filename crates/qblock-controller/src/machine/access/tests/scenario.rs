//! Runs a scenario in text form on the state machine, as the leader and the gateways would.
//!
//! Steps are separated by `;`. A step that must fail ends with `!` and a part of the error's name. The
//! volume is `disk`, and has the snapshot `base`.

use std::collections::BTreeMap;

use qblock_protocol::message::control::{
    AdminCommand, Administer, AttachWriter, ClaimChange, ClaimStatus, Connections, ControlError,
    Detach, ReportClaims, VolumeCommand,
};
use qblock_protocol::{
    AttachEpoch, AttachmentId, ClaimId, ClientHistory, ExportTarget, Holder, Revision, Role,
    VolumeEntry, WriterId,
};

use crate::machine::{
    AdminRequest, ClientStatus, Command, Output, StateMachine, Survey, list_overlapping_claim_ids,
};

#[derive(Default)]
pub struct Scenario {
    pub machine: StateMachine,
    clients: BTreeMap<String, Client>,
    last_id: u64,
    /// The result of the latest attach command.
    attachment_id: Option<AttachmentId>,
}

/// A gateway, or a Rust client if its name starts with `r`, of which `reader` is read-only. It uses one export name.
#[derive(Clone, Default)]
struct Client {
    session_id: u64,
    sequence: u64,
    claim: Option<ClaimChange>,
    attachment_id: Option<AttachmentId>,
    /// Of its latest connection.
    open_revision: Revision,
    is_connected: bool,
    /// Whether a proxy or the gateway has ended its connection of an ID.
    is_lost: bool,
    is_silent: bool,
    last_report: Option<ReportClaims>,
}

impl Scenario {
    pub fn run(is_multi_attach: bool, steps: &str) -> Self {
        let mut scenario = Self { machine: StateMachine::with_newest_version(), ..Self::default() };
        scenario.create_volume(is_multi_attach).unwrap();
        for step in steps.split(';').map(str::trim) {
            let (command, expected_error) = match step.split_once(" !") {
                Some((command, error)) => (command, Some(error)),
                None => (step, None),
            };
            let result = scenario.run_step(&Vec::from_iter(command.split(' ')));
            let is_expected = match (&result, expected_error) {
                (Err(error), Some(expected)) => format!("{error:?}").contains(expected),
                (result, expected) => result.is_ok() && expected.is_none(),
            };
            assert!(is_expected, "result={result:?} step={step:?} steps={steps:?}");
        }
        scenario
    }

    /// Lists the claims of the name, its IDs, the transfer and the holder.
    pub fn describe_state(&self) -> String {
        let state = self.machine.cluster();
        let claims = state.iter_claims().filter(|(name, _)| *name == "disk");
        let mut parts =
            Vec::from_iter(claims.map(|(_, it)| format!("{}:{}", it.owner.name, it.state)));
        parts.sort();
        if let Some(volume) = state.find_volume("disk") {
            parts.extend(volume.attachments.iter().map(|it| format!("id:{}", it.gateway_name)));
            parts.extend(volume.transfer.iter().map(|transfer| {
                let source_name = transfer.source_name.as_deref().unwrap_or_default();
                format!("{source_name}>{}", transfer.destination_name)
            }));
            parts.extend(volume.holder.iter().map(|holder| format!("holder:{}", holder.name)));
        }
        parts.join(" ")
    }

    pub fn get_volume(&self) -> VolumeEntry {
        VolumeEntry::clone(self.machine.cluster().find_volume("disk").unwrap())
    }

    fn run_step(&mut self, words: &[&str]) -> Result<(), ControlError> {
        let get_name = |index: usize| words.get(index).map(|name| name.to_string());
        let is_forced = words[0].starts_with("force-");
        let command = match *words {
            ["attach" | "force-attach", name] => {
                VolumeCommand::Attach { gateway_name: name.into(), is_forced }
            }
            ["detach" | "force-detach", ..] => {
                VolumeCommand::Detach { gateway_name: get_name(1), is_forced }
            }
            ["transfer", .., name] => VolumeCommand::Transfer {
                gateway_name: name.into(),
                source_name: get_name(1).filter(|_| words.len() == 3),
            },
            ["request-transfer", name] => VolumeCommand::RequestTransfer {
                gateway_name: name.into(),
                attachment_id: self.attachment_id,
            },
            ["confirm-transfer", name] => {
                VolumeCommand::ConfirmTransfer { gateway_name: name.into() }
            }
            ["request-reconnection"] => VolumeCommand::RequestReconnection,
            ["decline-transfer", name] => VolumeCommand::DeclineTransfer {
                gateway_name: name.into(),
                attachment_id: self.attachment_id,
            },
            ["revert" | "force-revert"] => {
                VolumeCommand::Revert { snapshot_name: "base".into(), is_forced }
            }
            ["delete" | "force-delete"] => VolumeCommand::Delete { is_forced },
            ["delete-snapshot"] => VolumeCommand::DeleteSnapshot { snapshot_name: "base".into() },
            ["create-snapshot"] => VolumeCommand::CreateSnapshot { snapshot_name: "base".into() },
            ["rename"] => VolumeCommand::Rename { new_name: "other".into() },
            ["unlock"] => VolumeCommand::Unlock,
            ["unlock-all" | "unlock-restrictions"] => {
                let ends_stale_claims = words[0] == "unlock-all";
                return self.run_command(AdminCommand::UnlockVolumes { ends_stale_claims });
            }
            ["remove", name] => {
                return self
                    .run_command(AdminCommand::Revoke { role: Role::Gateway, name: name.into() });
            }
            ["create"] => return self.create_volume(false),
            ["permit", ..] => {
                let permitted_gateways = Some(get_name(1).into_iter().collect());
                self.machine
                    .state
                    .publish_volumes([VolumeEntry { permitted_gateways, ..self.get_volume() }]);
                return Ok(());
            }
            // An earlier build has ended the claims.
            ["store-as-closed"] => {
                let mut volume = self.get_volume();
                volume.closed_claims.append(&mut volume.claims);
                self.machine.state.publish_volumes([volume]);
                return Ok(());
            }
            // The holder declines another gateway's request to release the volume.
            ["decline"] => {
                let volume = self.get_volume();
                let (volume_id, claim_ids) =
                    (volume.volume_id, list_overlapping_claim_ids(&volume));
                let command = Command::MarkOverlappingClaims { volume_id, claim_ids };
                return self.machine.apply_command(command).map(drop);
            }
            // The leader's periodic check, before or after the destination's time has passed.
            ["check" | "check-late"] => {
                let volume = self.get_volume();
                let command = Command::UpdateMigration {
                    volume_id: volume.volume_id,
                    transfer_revision: volume.transfer.map(|transfer| transfer.revision),
                    is_overdue: words[0] == "check-late",
                    survey: self.survey_clients(),
                };
                return self.machine.apply_command(command).map(drop);
            }
            ["fence"] => return self.end_epoch(true),
            ["write", name] => return self.write_block(name),
            [action, name] => return self.run_client_step(action, name),
            _ => panic!("unknown step {words:?}"),
        };
        self.run_command(AdminCommand::Volume { name: "disk".into(), command })
    }

    fn run_client_step(&mut self, action: &str, name: &str) -> Result<(), ControlError> {
        let mut client = self.clients.get(name).cloned().unwrap_or_default();
        let mut status = None;
        match action {
            // `open-alone` is an open without a leader, which `report` follows.
            "open" | "open-snapshot" | "open-alone" => {
                let snapshot_name = (action == "open-snapshot").then_some("base");
                let change = self.create_change(snapshot_name);
                let claim = client.claim.get_or_insert(change);
                claim.status = ClaimStatus::Opened { entry_revision: self.get_volume().revision };
                status = (action != "open-alone").then_some(ClaimStatus::Opening);
                (client.is_connected, client.attachment_id) = (true, None);
            }
            "open-id" => (client.is_connected, client.attachment_id) = (true, self.attachment_id),
            "report" => status = client.claim.as_ref().map(|claim| claim.status),
            "report-displaced" => status = Some(ClaimStatus::Displaced),
            "close" => (client.is_connected, status) = (false, Some(ClaimStatus::Ended)),
            // The gateway has lost a reconnecting client, and its next report says so.
            "reconnect" => client.claim.as_mut().unwrap().client_history = ClientHistory::Lost,
            "negotiate-as-qemu" => {
                client.claim.as_mut().unwrap().client_history = ClientHistory::Reconnecting;
                status = Some(ClaimStatus::Adopted);
            }
            "lose" => client.is_connected = false,
            "interrupt" => (client.is_connected, client.is_lost) = (false, true),
            "silence" | "resume" => client.is_silent = action == "silence",
            "restart" => client = Client { session_id: client.session_id + 1, ..Client::default() },
            "repeat" => {
                let report = client.last_report.clone().unwrap();
                self.machine.apply_command(Command::ReportClaims { report, is_gateway: true })?;
            }
            _ => panic!("unknown action {action:?}"),
        }
        if let Some((status, claim)) = status.zip(client.claim.clone()) {
            client.sequence += 1;
            let (holder, changes) = (client.to_holder(name), vec![ClaimChange { status, ..claim }]);
            let report = ReportClaims {
                history_id: None,
                holder,
                sequence: client.sequence,
                is_read_only: name == "reader",
                is_gateway: false,
                changes,
            };
            if status != ClaimStatus::Ended {
                client.last_report = Some(report.clone());
            }
            self.machine
                .apply_command(Command::ReportClaims { report, is_gateway: is_gateway(name) })?;
        }
        client.claim.take_if(|_| action == "close");
        if let Some(claim) = &mut client.claim
            && action == "open"
            && let Some(recorded) = self.machine.cluster().find_gateway_claim(name, "disk", None)
        {
            claim.claim_id = recorded.claim_id;
        }
        if action.starts_with("open") {
            client.open_revision = self.get_volume().revision;
        }
        self.clients.insert(name.into(), client);
        Ok(())
    }

    fn create_change(&mut self, snapshot_name: Option<&str>) -> ClaimChange {
        let target: ExportTarget = self.get_volume().find_target(snapshot_name).unwrap();
        ClaimChange {
            claim_id: ClaimId::new(self.allocate_id()),
            volume_name: "disk".into(),
            snapshot_name: snapshot_name.map(Into::into),
            target,
            status: ClaimStatus::Opening,
            client_history: ClientHistory::default(),
        }
    }

    fn write_block(&mut self, name: &str) -> Result<(), ControlError> {
        let (client, volume) = (self.clients[name].clone(), self.get_volume());
        let holder = client.to_holder(name);
        let request = AttachWriter {
            history_id: None,
            volume_id: volume.volume_id,
            keeps_epoch: volume.holder.as_ref() == Some(&holder),
            holder,
            expected_epoch: volume.attach_epoch,
            known_revision: volume.revision,
            writer_id: match client.attachment_id {
                Some(attachment_id) => WriterId::Attachment(attachment_id),
                None => WriterId::Claim(client.claim.unwrap().claim_id),
            },
            open_revision: client.open_revision,
        };
        let (survey, is_gateway) = (self.survey_clients(), is_gateway(name));
        self.machine.check_writer_request(&request, is_gateway)?;
        survey.check_no_connected_writer(&volume, &request)?;
        if !request.keeps_epoch && survey.silent_holder.is_none() {
            self.end_epoch(false)?;
        }
        let command = Command::AttachWriter { request: request.clone(), is_gateway, survey };
        let output = self.machine.apply_command(command)?;
        self.machine.check_writer_request(&request, is_gateway)?;
        assert!(matches!(output, Output::Attached(_)), "output={output:?}");
        Ok(())
    }

    fn end_epoch(&mut self, is_silent: bool) -> Result<(), ControlError> {
        let VolumeEntry { volume_id, attach_epoch, holder, .. } = self.get_volume();
        let Some(holder) = holder else { return Ok(()) };
        let detach = Detach { volume_id, holder, attach_epoch, is_clean: !is_silent };
        self.machine.apply_command(Command::Detach { detach, is_silent }).map(drop)
    }

    fn survey_clients(&self) -> Survey {
        let mut survey = Survey::default();
        let get_status = |name: &String| match self.clients.get(name) {
            Some(Client { is_silent: true, .. }) => ClientStatus::Silent,
            Some(Client { is_connected: true, .. }) => ClientStatus::Connected,
            _ => ClientStatus::Disconnected,
        };
        let claims = self.machine.cluster().iter_claims();
        survey.claims.extend(claims.map(|(_, it)| (it.claim_id, get_status(&it.owner.name))));
        for (name, client) in self.clients.iter().filter(|(_, client)| !client.is_silent) {
            let connections = client.is_connected.then(|| Connections {
                claim_ids: Vec::from_iter(client.claim.as_ref().map(|claim| claim.claim_id)),
                attachment_ids: Vec::from_iter(client.attachment_id),
            });
            let lost_id = client.attachment_id.filter(|_| client.is_lost);
            survey.lost_attachments.extend(lost_id.map(|id| (id, client.to_holder(name))));
            survey.sessions.insert(client.to_holder(name), connections.unwrap_or_default());
        }
        let silent_clients = self.clients.iter().filter(|(_, client)| client.is_silent);
        survey.unconfirmed_names.extend(silent_clients.map(|(name, _)| name.clone()));
        let Some(volume) = self.machine.cluster().find_volume("disk") else { return survey };
        let closed_claims = volume.closed_claims.iter();
        survey.claims.extend(closed_claims.map(|it| (it.claim_id, get_status(&it.owner.name))));
        for attachment in &volume.attachments {
            for name in volume.iter_gateway_names(attachment) {
                survey
                    .attachments
                    .insert((attachment.attachment_id, name.clone()), get_status(name));
            }
        }
        survey.silent_holder = volume.holder.clone().filter(|holder| {
            let client = &self.clients[&holder.name];
            client.is_silent || client.session_id != holder.session_id
        });
        survey
    }

    fn create_volume(&mut self, is_multi_attach: bool) -> Result<(), ControlError> {
        let (name, size_bytes) = (String::from("disk"), 1 << 20);
        self.run_command(AdminCommand::CreateVolume {
            name: name.clone(),
            size_bytes,
            is_multi_attach,
            is_incomplete: false,
        })?;
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "base".into() };
        self.run_command(AdminCommand::Volume { name, command })
    }

    fn run_command(&mut self, command: AdminCommand) -> Result<(), ControlError> {
        let mut stored_fence = None;
        loop {
            let request =
                Administer { stored_fence, ..Administer::new(self.allocate_id(), command.clone()) };
            let request = AdminRequest {
                mirror_condition: None,
                request,
                options: Default::default(),
                unix_seconds: 0,
                survey: self.survey_clients(),
                audit_event: None,
            };
            match self.machine.apply_admin_request(request)? {
                Output::FenceRequired(volume_id) => {
                    stored_fence = Some((volume_id, AttachEpoch::MAX))
                }
                Output::HolderRequired { .. } => self.end_epoch(false)?,
                output => {
                    if let Output::Access(change) = output {
                        self.attachment_id = change.attachment_id.or(self.attachment_id);
                    }
                    self.machine.complete_deletions(Revision::MAX);
                    return Ok(());
                }
            }
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Client {
    fn to_holder(&self, name: &str) -> Holder {
        Holder { name: name.into(), session_id: self.session_id }
    }
}

fn is_gateway(name: &str) -> bool {
    !name.starts_with('r')
}
