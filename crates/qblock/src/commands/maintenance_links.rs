//! The part of `maintenance check` that examines the links between the remaining processes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use qblock_client::admin::{Admin, Status};
use qblock_protocol::message::control::HoldScope;
use qblock_protocol::message::link::{
    CheckLinks, LinkStatus, ListConnectedGateways, ListLeaderlessGateways, ProcessName,
};
use qblock_protocol::{Method, Role};
use tokio::time::{Instant, sleep};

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

pub(super) type FailedTargets = BTreeMap<ProcessName, BTreeSet<ProcessName>>;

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
        let processes = admin.fetch_expected_processes().await?;
        let controllers = (voters.remaining_names.iter())
            .filter(|_| voters.may_stop_any)
            .map(|name| (Role::Controller, name.clone()));
        let gateways = (processes.iter().filter(|it| it.role == Role::Gateway))
            .filter(|it| it.is_running && !status.down_gateways.contains(&it.name))
            .map(|it| (it.role, it.name.clone()));
        // The list of processes has one entry for all gateways that share an administrator's certificate.
        let admin_gateways =
            status.links.failed_targets.keys().filter(|(role, _)| *role == Role::Admin).cloned();
        let pending = (controllers.chain(gateways).chain(admin_gateways))
            .find(|it| !links.failed_targets.contains_key(it));
        let Some((role, name)) = pending else {
            check_silent_gateways(admin, &links, &status).await?;
            return Ok(links.failed_targets);
        };
        ensure!(
            start_time.elapsed() < RESULT_TIMEOUT,
            "{role} {name:?} has not probed its links within {RESULT_TIMEOUT:?}; repeat the command"
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// A gateway that is cut off from the leader still serves its guests, over unknown links. One that has
/// recorded its stop can have restarted since, which only its connections to the nodes show.
async fn check_silent_gateways(admin: &Admin, links: &LinkStatus, status: &Status) -> Result<()> {
    let mut silent_names = links.serving_gateway_names.clone();
    for (_, name) in links.failed_targets.keys().filter(|(role, _)| *role != Role::Controller) {
        silent_names.remove(name);
    }
    let stopped_names = &silent_names & &admin.cluster().state().gateways().value.stopped_names;
    if !stopped_names.is_empty()
        && let (connected_names, true) = query_nodes(admin, status, &ListConnectedGateways).await
    {
        silent_names.retain(|name| !stopped_names.contains(name) || connected_names.contains(name));
    }
    if let Some(name) = silent_names.first() {
        bail!(
            "gateway {name:?} has open volumes and does not report which nodes it reaches; start or \
             reconnect it, or run `qblock volume detach`, `qblock volume unlock` or `qblock gateway \
             remove` if its guests have ended"
        );
    }
    // A node of an earlier build refuses the request, and a gateway informs several nodes.
    if let Some(name) = query_nodes(admin, status, &ListLeaderlessGateways).await.0.first() {
        bail!(
            "a process of gateway {name:?} reaches no leader, and does not report which nodes it reaches; \
             reconnect it to the controllers, or stop it"
        );
    }
    Ok(())
}

/// Returns the names that the running nodes list, and whether all of them have replied.
async fn query_nodes(
    admin: &Admin,
    status: &Status,
    request: &impl Method<Reply = BTreeSet<String>>,
) -> (BTreeSet<String>, bool) {
    let calls = (status.nodes.iter().filter(|node| node.state.is_running()))
        .map(|node| admin.cluster().call_node(node.node_id, request));
    let results = join_all(calls).await;
    let is_complete = results.iter().all(Result::is_ok);
    (results.into_iter().flatten().flatten().collect(), is_complete)
}
