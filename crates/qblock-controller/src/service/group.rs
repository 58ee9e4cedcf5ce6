//! Handlers for replica set changes, purges and the background pass.

use qblock_audit::Outcome;
use qblock_protocol::message::control::{
    BeginChanges, BeginChangesReply, Candidate, ListCandidates, RaiseEpochs, RaiseEpochsReply,
    RecordOutcomes, ReportResolved,
};
use qblock_protocol::{GroupId, NodeId, Role, StateUpdate};
use qblock_rpc::ServerConnection;

use super::HandlerResult;
use super::audit::create_peer_event;
use super::leader::Leader;
use crate::machine::{Command, Output};

impl Leader {
    pub async fn handle_list_candidates(
        &self,
        _: &ServerConnection,
        _: ListCandidates,
    ) -> HandlerResult<Vec<Candidate>> {
        self.borrow_machine().check_not_lost()?;
        let (mut candidates, _) = self.list_candidates();
        candidates
            .sort_by(|first, second| first.space.get_fill().total_cmp(&second.space.get_fill()));
        Ok(candidates)
    }

    pub async fn handle_begin_changes(
        &self,
        connection: &ServerConnection,
        BeginChanges { changes }: BeginChanges,
    ) -> HandlerResult<BeginChangesReply> {
        let sender = self.identify_sender(connection).await?;
        let group_ids: Vec<_> = changes.iter().map(|change| change.group_id).collect();
        let capacity = sender.is_none().then(|| self.find_state_capacity()).flatten();
        let output = self.commit(Command::BeginChanges { sender, changes, capacity }).await?;
        let Output::Changes(results) = output else { unreachable!("output={output:?}") };
        if sender.is_none() {
            let event = create_peer_event("group.rebuild", connection.peer());
            let event = event.with_parameter("group_ids", &group_ids);
            self.commit_audit_line(event.format_outcome(Outcome::Ok)).await;
        }
        Ok(BeginChangesReply { results, update: self.select_groups(group_ids) })
    }

    pub async fn handle_record_outcomes(
        &self,
        connection: &ServerConnection,
        RecordOutcomes { changes }: RecordOutcomes,
    ) -> HandlerResult<StateUpdate> {
        let sender = self.identify_sender(connection).await?;
        let group_ids = changes.iter().map(|change| change.group_id).collect();
        self.commit(Command::RecordOutcomes { sender, changes }).await?;
        Ok(self.select_groups(group_ids))
    }

    pub async fn handle_raise_epochs(
        &self,
        connection: &ServerConnection,
        RaiseEpochs { groups }: RaiseEpochs,
    ) -> HandlerResult<RaiseEpochsReply> {
        let sender = self.identify_sender(connection).await?;
        let group_ids = groups.iter().map(|&(group_id, _)| group_id).collect();
        let output = self.commit(Command::RaiseEpochs { sender, groups }).await?;
        let Output::RaisedGroups(raised) = output else { unreachable!("output={output:?}") };
        Ok(RaiseEpochsReply { raised, update: self.select_groups(group_ids) })
    }

    pub async fn handle_report_resolved(
        &self,
        connection: &ServerConnection,
        report: ReportResolved,
    ) -> HandlerResult<()> {
        let machine = self.borrow_machine();
        machine.check_not_lost()?;
        machine.authenticate_member(&connection.peer().name, report.member)?;
        // A revision from the future would cover marks that do not exist yet.
        if report.revision <= machine.cluster().revision() {
            self.resolution.borrow_mut().record_report(machine.cluster(), &report);
        }
        Ok(())
    }

    /// Returns the calling node, or `None` for an administrator.
    async fn identify_sender(
        &self,
        connection: &ServerConnection,
    ) -> HandlerResult<Option<NodeId>> {
        self.wait_for_revision_check().await?;
        let peer = connection.peer();
        if peer.role == Role::Admin {
            return Ok(None);
        }
        Ok(Some(self.borrow_machine().find_current_node(&peer.name)?.node_id))
    }

    fn select_groups(&self, group_ids: Vec<GroupId>) -> StateUpdate {
        self.borrow_machine().cluster().select_entries(group_ids, [])
    }
}
