//! The part of `maintenance check` that examines the links between the remaining processes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use qblock_client::admin::{Admin, Status};
use qblock_protocol::Role;
use qblock_protocol::message::control::{HoldScope, ProcessStatus};
use qblock_protocol::message::link::{CheckLinks, LinkStatus, ProcessName};
use tokio::time::{Instant, sleep};

use super::gateway::format_admin_gateway_name;

/// Exceeds two rounds of probes that time out, and the time after which a gateway counts as down.
const RESULT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The voting controllers.
pub(super) struct Voters {
    pub total_count: usize,
    /// The running ones in the scope.
    pub stopped_count: usize,
    /// Also set if the rack of a running one is unknown.
    pub may_stop_any: bool,
    /// The running ones that are certain to be outside it.
    pub remaining_names: BTreeSet<String>,
}

type FailedTargets = BTreeMap<ProcessName, BTreeSet<ProcessName>>;

/// Fails unless the remaining controllers reach each other, and each gateway a majority of every group.
pub(super) fn check_links(
    admin: &Admin,
    failed_targets: &FailedTargets,
    status: &Status,
    scope: &HoldScope,
    voters: &Voters,
) -> Result<()> {
    let has_nodes = admin.cluster().state().iter_nodes().any(|node| scope.contains(node));
    if voters.may_stop_any {
        check_controller_links(failed_targets, scope, voters)?;
    }
    let gateways_by_targets: BTreeMap<_, _> = (failed_targets.iter())
        .filter(|((role, _), targets)| {
            has_nodes && *role != Role::Controller && !targets.is_empty()
        })
        .map(|((_, name), targets)| (targets, name))
        .collect();
    for (targets, gateway_name) in gateways_by_targets {
        let availability = admin.compute_availability_without(status, |node| {
            scope.contains(node) || targets.contains(&(Role::Node, node.name.clone()))
        });
        ensure!(
            availability.unavailable_group_count == 0,
            "stopping {scope} would leave {} groups without a majority for gateway {gateway_name:?}, \
             which cannot reach {:?}",
            availability.unavailable_group_count,
            Vec::from_iter(targets.iter().map(|(_, name)| name)),
        );
    }
    Ok(())
}

fn check_controller_links(
    failed_targets: &FailedTargets,
    scope: &HoldScope,
    voters: &Voters,
) -> Result<()> {
    let is_remaining = |(role, name): &&ProcessName| {
        *role == Role::Controller && voters.remaining_names.contains(name)
    };
    // Without one end of each failed link, all of these reach each other.
    let mut connected_names = voters.remaining_names.clone();
    for (source @ (role, source_name), targets) in failed_targets {
        for (_, target_name) in targets.iter().filter(is_remaining) {
            ensure!(
                *role == Role::Controller,
                "after stopping {scope}, controller {target_name:?} may become the leader, and \
                 gateway {source_name:?} cannot reach it"
            );
            if is_remaining(&source) {
                connected_names.remove(source_name.max(target_name));
            }
            ensure!(
                2 * connected_names.len() > voters.total_count,
                "stopping {scope} would leave the controllers without a majority, because \
                 {source_name:?} cannot reach {target_name:?}"
            );
        }
    }
    Ok(())
}

/// Returns the results of probes that started after the call.
pub(super) async fn probe_all_links(admin: &Admin, voters: &Voters) -> Result<FailedTargets> {
    let start_time = Instant::now();
    loop {
        let request = CheckLinks { max_age: start_time.elapsed() };
        let links = admin.cluster().call_controller(&request).await??;
        let status = admin.fetch_leader_status().await?;
        let mut gateways = admin.fetch_expected_processes().await?;
        // A gateway can run with an administrator's certificate.
        gateways.retain(|it| it.role == Role::Gateway || it.report.gateway.is_some());
        let controllers = (voters.remaining_names.iter())
            .filter(|_| voters.may_stop_any)
            .map(|name| (Role::Controller, name.clone()));
        let running = (gateways.iter())
            .filter(|it| it.is_running && !status.down_gateways.contains(&it.name))
            .map(|it| (it.role, it.name.clone()));
        let pending = controllers.chain(running).find(|it| !links.failed_targets.contains_key(it));
        let Some((role, name)) = pending else {
            check_silent_gateways(&links, &gateways)?;
            return Ok(links.failed_targets);
        };
        ensure!(
            start_time.elapsed() < RESULT_TIMEOUT,
            "{role} {name:?} has not probed its links within {RESULT_TIMEOUT:?}; repeat the command"
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// A gateway that is cut off from the leader still serves its guests, over unknown links.
fn check_silent_gateways(links: &LinkStatus, gateways: &[ProcessStatus]) -> Result<()> {
    // The leader keeps one result per certificate, so it covers at most one gateway name.
    let reporting_names: BTreeSet<_> = (links.failed_targets.keys())
        .filter_map(|(role, name)| match role {
            Role::Gateway => Some(name.clone()),
            _ => (gateways.iter().find(|it| (it.role, &it.name) == (*role, name)))
                .map(|it| format_admin_gateway_name(name, &it.report.host)),
        })
        .collect();
    if let Some(name) = links.serving_gateway_names.difference(&reporting_names).next() {
        bail!(
            "gateway {name:?} has open volumes and does not report which nodes it reaches; start or \
             reconnect it with a certificate that no other gateway uses, or run `qblock volume detach`, \
             `qblock volume unlock` or `qblock gateway remove` if its guests have ended"
        );
    }
    Ok(())
}
