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

/// Time without a report after which a process counts as stopped.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
const REPORT_RETENTION: Duration = Duration::from_hours(1);

pub(super) type ProcessReports = BTreeMap<(Role, String), (Instant, ProcessReport)>;

impl Leader {
    pub async fn handle_report_process(
        &self,
        connection: &ServerConnection,
        ReportProcess { report }: ReportProcess,
    ) -> HandlerResult<ControllerList> {
        let identity = (connection.peer().role, connection.peer().name.clone());
        self.processes.borrow_mut().insert(identity, (Instant::now(), report));
        Ok(self.replica.log.list_controllers())
    }

    pub async fn handle_list_processes(
        &self,
        _: &ServerConnection,
        _: ListProcesses,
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
        Ok(statuses.collect())
    }
}
