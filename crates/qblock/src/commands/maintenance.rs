//! `qblock maintenance`: planned outages of a host or rack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use qblock_client::admin::{Admin, NodeSummary, Status};
use qblock_protocol::labels::is_same_host;
use qblock_protocol::message::control::{AdminCommand, HoldScope, ProcessReport};
use qblock_protocol::{ClusterState, Liveness, NodeEntry, Role, is_majority};
use tokio::time::{Instant, sleep, timeout};

use super::GlobalOptions;
use super::maintenance_links::{FailedTargets, Voters, check_links, probe_all_links};
use crate::units::{format_duration, parse_duration, parse_label};

/// Time within which a new leader receives the reports of the running controllers.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time within which a restarted node compares its copies with those of its running partners.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Subcommand)]
pub enum Command {
    /// Succeed only if all blocks and the controllers stay available when a host or rack stops
    Check(Scope),
    /// Keep the stopped nodes of a host or rack from being replaced, for a limited time
    Hold {
        #[command(flatten)]
        scope: Scope,
        /// Time after which the hold expires
        #[arg(long, default_value = "1h", value_parser = parse_duration)]
        duration: Duration,
    },
    /// End a hold before it expires
    Release(Scope),
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Scope {
    /// Select the nodes with this host label
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    host: Option<String>,
    /// Select the nodes with this rack label
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    rack: Option<String>,
}

impl Scope {
    fn into_hold_scope(self) -> Result<HoldScope> {
        let scope = self.host.map(HoldScope::Host).or(self.rack.map(HoldScope::Rack));
        scope.context("pass --host or --rack")
    }
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let confirmation = match self {
            Self::Check(scope) => check_outage(&admin, &scope.into_hold_scope()?).await?,
            Self::Hold { scope, duration } => {
                let scope = scope.into_hold_scope()?;
                admin
                    .run_command(AdminCommand::CreateHold { scope: scope.clone(), duration })
                    .await?;
                format!("No node of {scope} is replaced for {}.", format_duration(duration))
            }
            Self::Release(scope) => {
                let scope = scope.into_hold_scope()?;
                // Labels match in any letter case, but a hold is stored under its own spelling.
                let holds = admin.fetch_leader_status().await?.holds.into_iter();
                let held_scopes = (holds.map(|hold| hold.scope))
                    .filter(|held| held.to_string().eq_ignore_ascii_case(&scope.to_string()));
                for scope in BTreeSet::from_iter(held_scopes.chain([scope.clone()])) {
                    admin.run_command(AdminCommand::ReleaseHold { scope }).await?;
                }
                format!("Released the hold on {scope}.")
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

async fn check_outage(admin: &Admin, scope: &HoldScope) -> Result<String> {
    check_labels(admin, scope).await?;
    let (status, voters) = check_processes(admin, scope).await?;
    check_repair_space(admin, scope, status.clone()).await?;
    let failed_targets = probe_all_links(admin, &voters).await?;
    check_links(admin, &failed_targets, &status, scope, &voters)?;
    // A process can have stopped during the probes.
    let (status, voters) = check_processes(admin, scope).await?;
    check_links(admin, &failed_targets, &status, scope, &voters)?;
    check_certificates(&admin.cluster().state(), &failed_targets, &status, scope)?;
    Ok(format!("It is safe to stop {scope}: every group and the controllers keep a majority."))
}

/// Fails if the labels may not select everything that stops with `scope`.
async fn check_labels(admin: &Admin, scope: &HoldScope) -> Result<()> {
    if let Some(fault) = admin.fetch_leader_status().await?.label_faults.first() {
        bail!("cannot tell which nodes stop with {scope}: {fault}");
    }
    let HoldScope::Host(host) = scope else { return Ok(()) };
    let processes = admin.fetch_processes().await?;
    let state = admin.cluster().state();
    for process in processes.iter().filter(|process| process.role == Role::Node) {
        let Some(node) = state.find_node(&process.name) else { continue };
        ensure!(
            scope.contains(node) == is_same_host(&process.report.host, host),
            "cannot tell which processes stop with {scope}: node {:?} has the host label {:?}, but \
             runs on machine {:?}; set `host` in the configurations of that machine's nodes and \
             restart them",
            node.name,
            node.host,
            process.report.host
        );
    }
    Ok(())
}

async fn check_processes(admin: &Admin, scope: &HoldScope) -> Result<(Status, Voters)> {
    let status = admin.probe_node_status().await?;
    let node_count =
        admin.cluster().state().iter_nodes().filter(|node| scope.contains(node)).count();
    let voters = check_controllers(admin, scope).await?;
    ensure!(
        node_count + voters.stopped_count > 0,
        "no node is in {scope}, and no controller; see `qblock node list --json`"
    );
    let availability = admin.compute_availability_without(&status, |node| scope.contains(node));
    ensure!(
        availability.unavailable_group_count == 0,
        "stopping {scope} would leave {} groups without a majority and affect {} volumes; wait \
         until `qblock status` shows the other nodes as up, or stop fewer nodes",
        availability.unavailable_group_count,
        availability.unavailable_volumes.len(),
    );
    Ok((status, voters))
}

/// Fails if a remaining member could not store its position, which a write with two votes needs (R20).
fn check_certificates(
    state: &ClusterState,
    failed_targets: &FailedTargets,
    status: &Status,
    scope: &HoldScope,
) -> Result<()> {
    let gateway_links = failed_targets.iter().filter(|((role, _), _)| *role != Role::Controller);
    let cut_off_targets = BTreeSet::from_iter(gateway_links.flat_map(|(_, targets)| targets));
    let is_running = |node: &NodeEntry| {
        status.find_node(node.node_id).is_some_and(|it| it.state.is_running())
            && !cut_off_targets.contains(&(Role::Node, node.name.clone()))
    };
    for partner in list_remaining_partners(state, status, scope) {
        let name = &partner.name;
        ensure!(
            !partner.has_witness_file_failed,
            "node {name:?} cannot write its witness file, so its groups would take no writes while \
             {scope} is stopped; repair the filesystem of its credentials directory first"
        );
        let witness_ids =
            state.get_node(partner.node_id).into_iter().flat_map(|it| &*it.witness_ids);
        let witnesses = Vec::from_iter(witness_ids.filter_map(|&node_id| state.get_node(node_id)));
        // The leader replaces a witness only once it has noticed the failure.
        let unreachable =
            witnesses.iter().find(|it| it.liveness == Liveness::Up && !is_running(it));
        if let Some(witness) = unreachable {
            ensure!(
                is_majority(witnesses.iter().filter(|it| is_running(it) && !scope.contains(it))),
                "the witness {:?} of node {name:?} does not answer every gateway, so that node's groups could take \
                 no writes while {scope} is stopped; make the witness reachable or stop it, and \
                 repeat the command",
                witness.name
            );
        }
    }
    Ok(())
}

/// Fails if a write would need a member that has no space for the copies which it lacks.
async fn check_repair_space(admin: &Admin, scope: &HoldScope, mut status: Status) -> Result<()> {
    let deadline = Instant::now() + COMPARISON_TIMEOUT;
    loop {
        let partners = list_remaining_partners(&admin.cluster().state(), &status, scope);
        for node in &partners {
            ensure!(
                node.repair_debt_bytes <= node.space.available_bytes,
                "node {:?} has no space for the {} block(s) that it lacks, so their overwrites would \
                 fail while {scope} is stopped; add or free space first",
                node.name,
                node.repair_backlog_count
            );
        }
        let Some(node) = partners.iter().find(|node| node.may_have_missed_writes) else {
            return Ok(());
        };
        ensure!(
            Instant::now() < deadline,
            "node {:?} has yet to compare its copies with those of its partners; repeat the command",
            node.name
        );
        sleep(REPORT_POLL_INTERVAL).await;
        status = admin.fetch_node_status().await?;
    }
}

/// Lists the running nodes outside `scope` that share a group with a running node in it.
fn list_remaining_partners<'a>(
    state: &ClusterState,
    status: &'a Status,
    scope: &HoldScope,
) -> Vec<&'a NodeSummary> {
    let is_stopped =
        |node: &NodeSummary| state.get_node(node.node_id).is_some_and(|it| scope.contains(it));
    let mut partners = BTreeMap::new();
    for (_, group) in state.iter_groups() {
        let nodes = (group.members.iter().filter_map(|member| status.find_node(member.node_id)))
            .filter(|node| node.state.is_running());
        if nodes.clone().any(is_stopped) {
            partners
                .extend(nodes.filter(|node| !is_stopped(node)).map(|node| (node.node_id, node)));
        }
    }
    partners.into_values().collect()
}

/// Checks that the controllers keep a majority.
async fn check_controllers(admin: &Admin, scope: &HoldScope) -> Result<Voters> {
    let (voter_count, reports) = (timeout(REPORT_TIMEOUT, fetch_controller_reports(admin)).await)
        .context("the controllers have not all reported their host; repeat the command")??;
    let state = admin.cluster().state();
    let count_reports = |expected| {
        reports.values().filter(|report| is_in_scope(&state, report, scope) == expected).count()
    };
    let (stopped_count, unlabeled_count) = (count_reports(Some(true)), count_reports(None));
    let remaining_count = reports.len() - stopped_count;
    ensure!(
        2 * remaining_count > voter_count,
        "stopping {scope} would leave {remaining_count} of {voter_count} controllers running, \
         without a majority; see `qblock controller list`"
    );
    ensure!(
        2 * (remaining_count - unlabeled_count) > voter_count,
        "{unlabeled_count} controller(s) have no rack label, so stopping {scope} may leave the \
         controllers without a majority; restart them with --rack"
    );
    let remaining_names = (reports.iter())
        .filter(|(_, report)| is_in_scope(&state, report, scope) == Some(false))
        .map(|(name, _)| name.clone())
        .collect();
    Ok(Voters {
        total_count: voter_count,
        stopped_count,
        may_stop_any: stopped_count + unlabeled_count > 0,
        remaining_names,
    })
}

/// Returns `None` if `scope` is a rack and the controller's rack is unknown.
fn is_in_scope(state: &ClusterState, report: &ProcessReport, scope: &HoldScope) -> Option<bool> {
    match (scope, &report.rack) {
        (HoldScope::Host(host), _) => Some(is_same_host(&report.host, host)),
        (HoldScope::Rack(rack), Some(own_rack)) => Some(own_rack.eq_ignore_ascii_case(rack)),
        (HoldScope::Rack(rack), None) => (state.iter_nodes())
            .find(|node| is_same_host(&node.host, &report.host))
            .map(|node| node.is_in_rack(rack)),
    }
}

/// Returns the number of voting controllers, and the report of each one that answers now.
async fn fetch_controller_reports(
    admin: &Admin,
) -> Result<(usize, BTreeMap<String, ProcessReport>)> {
    loop {
        let mut voters = admin.fetch_leader_status().await?.controllers;
        voters.retain(|controller| controller.is_voter);
        let mut processes = admin.fetch_processes().await?;
        processes.retain(|process| process.role == Role::Controller);
        let mut reports = Vec::new();
        for voter in voters.iter().filter(|voter| voter.is_reachable == Some(true)) {
            // The leader takes a few seconds to notice that a follower has stopped or its disk hangs.
            if admin.cluster().probe_controller(&voter.address).await {
                let process = processes.iter().find(|process| process.name == voter.name);
                reports.push(process.map(|process| (voter.name.clone(), process.report.clone())));
            }
        }
        if let Some(reports) = reports.into_iter().collect() {
            return Ok((voters.len(), reports));
        }
        sleep(REPORT_POLL_INTERVAL).await;
    }
}
