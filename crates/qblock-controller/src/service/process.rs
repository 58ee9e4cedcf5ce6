//! The latest report of each running process.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::Role;
use qblock_protocol::message::control::{
    ControllerList, ListProcesses, ProcessReport, ProcessStatus, ReportProcess,
};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::Command;

/// Time without a report after which a process counts as stopped.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// A gateway reports more often than a node.
pub(super) const GATEWAY_REPORT_TIMEOUT: Duration = Duration::from_secs(8);
const REPORT_RETENTION: Duration = Duration::from_hours(1);

pub(super) type ProcessReports = BTreeMap<(Role, String), (Instant, ProcessReport)>;

impl Leader {
    pub async fn handle_report_process(
        &self,
        connection: &ServerConnection,
        ReportProcess { report }: ReportProcess,
    ) -> HandlerResult<ControllerList> {
        let (role, name) = (connection.peer().role, connection.peer().name.clone());
        let (identity, is_present) = ((role, name.clone()), report.is_some());
        if let Some((_, ProcessReport { gateway: Some(earlier), .. })) =
            self.processes.borrow().get(&identity)
            && let Some(ProcessReport { gateway: Some(later), .. }) = &report
        {
            self.nodes.borrow_mut().replacement_budget.handle_gateway_reports(earlier, later);
        }
        self.links.borrow_mut().record_process(connection, report.as_ref());
        self.connected_builds.borrow_mut().record_report(connection, report.as_ref());
        match report {
            Some(report) => self.processes.borrow_mut().insert(identity, (Instant::now(), report)),
            None => self.processes.borrow_mut().remove(&identity),
        };
        // Stored, so that a later leader also notices a gateway that never reports to it.
        if role == Role::Gateway
            && self.borrow_machine().iter_gateway_names().any(|known| *known == name) != is_present
        {
            self.commit(Command::SetGatewayPresence { name, is_present }).await?;
        }
        Ok(self.replica.log.list_controllers())
    }

    /// Returns the gateways that have stopped reporting without a shutdown.
    pub fn list_down_gateway_names(&self) -> Vec<String> {
        let (machine, processes) = (self.borrow_machine(), self.processes.borrow());
        let is_down = |name: &&String| {
            let report_time =
                processes.get(&(Role::Gateway, (*name).clone())).map(|&(time, _)| time);
            self.get_silence_start(report_time).elapsed() >= GATEWAY_REPORT_TIMEOUT
        };
        machine.iter_gateway_names().filter(is_down).cloned().collect()
    }

    pub async fn handle_list_processes(
        &self,
        _: &ServerConnection,
        ListProcesses { includes_unreported }: ListProcesses,
    ) -> HandlerResult<Vec<ProcessStatus>> {
        let (machine, mut processes) = (self.borrow_machine(), self.processes.borrow_mut());
        processes.retain(|(role, name), (receive_time, _)| {
            receive_time.elapsed() < REPORT_RETENTION
                && !machine.cluster().revocations().contains(*role, name)
        });
        let statuses =
            processes.iter().map(|((role, name), (receive_time, report))| ProcessStatus {
                role: *role,
                name: name.clone(),
                is_running: receive_time.elapsed() < REPORT_TIMEOUT,
                report: report.clone(),
            });
        let may_run =
            includes_unreported && self.get_silence_start(None).elapsed() < REPORT_TIMEOUT;
        let unreported = (machine.iter_gateway_names())
            .filter(|&name| may_run && !processes.contains_key(&(Role::Gateway, name.clone())))
            .map(|name| ProcessStatus {
                role: Role::Gateway,
                name: name.clone(),
                is_running: true,
                report: ProcessReport::default(),
            });
        Ok(statuses.chain(unreported).collect())
    }
}
