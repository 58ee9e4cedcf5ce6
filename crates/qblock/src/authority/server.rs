//! Decides who receives a certificate.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use qblock_audit::{Event, Outcome};
use qblock_client::ClusterDirectory;
use qblock_client::admin::{Admin, AdminError};
use qblock_protocol::message::authority::{CertificateGrant, RequestCertificate};
use qblock_protocol::message::control::{ClientAction, ControlError, GetStatus};
use qblock_protocol::{ClusterState, Liveness, NodeId, Revision, Role};
use qblock_rpc::{CertificateInfo, PeerIdentity, Router};
use tokio::time::{Instant, sleep};

use super::client::get_authority_address;
use super::token::{parse_creation_seconds, parse_enrolled_role};
use crate::process_report::ProcessReporter;
use crate::provisioning::Provisioner;
use crate::units::{convert_to_unix_seconds, parse_label};

/// Only the handshake checks a token's expiry time, so an open connection must not outlast it.
const MAX_CONNECTION_AGE: Duration = Duration::from_secs(30);
/// Time for which a request waits for a new cluster's map. It is below the client's timeout.
const MAP_TIMEOUT: Duration = Duration::from_secs(40);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the time between the start of this process and its first reading of the clock.
const START_MARGIN: Duration = Duration::from_secs(1);

struct Authority {
    provisioner: Provisioner,
    admin: Admin,
    lifetime: Duration,
    /// Unix time of the start of this process, less `START_MARGIN`.
    start_seconds: u64,
}

/// A leader that awaits the nodes' confirmation. It updates no liveness, and can lack revocations.
struct UnconfirmedLeader {
    reported_ids: BTreeSet<NodeId>,
    /// Unix time since which it has been the leader. No token was revoked after that.
    start_seconds: u64,
}

/// Serves until the authority's own certificate is revoked. New certificates last for `lifetime`.
pub async fn serve_authority(
    provisioner: Provisioner,
    listen_address: Option<&str>,
    lifetime: Duration,
) -> Result<()> {
    let start_seconds = convert_to_unix_seconds(SystemTime::now() - START_MARGIN);
    let directory = provisioner.directory().clone();
    let default_address = choose_listen_address(get_authority_address(&directory)?);
    let listener = directory.open_network()?.listen(listen_address.unwrap_or(&default_address))?;
    tracing::info!(address = listener.local_address(), "the authority is listening");
    let cluster = directory.connect(None)?;
    let authority =
        Authority { provisioner, admin: Admin::new(cluster.clone()), lifetime, start_seconds };
    let router = Router::new(|connection| (connection.peer().clone(), Instant::now())).route(
        async move |session: Rc<(PeerIdentity, Instant)>, request: RequestCertificate| {
            let (peer, connect_time) = &*session;
            let result = authority.grant_certificate(peer, *connect_time, &request).await;
            let result = result.map_err(|error| format!("{error:#}"));
            record_request(peer, &request, &result);
            result
        },
    );
    tokio::select! {
        () = router.serve(listener) => Ok(()),
        error = ProcessReporter::new(&directory, cluster).run() => Err(error),
    }
}

pub fn describe_certificate(certificate: &CertificateInfo) -> ClientAction {
    let PeerIdentity { role, name, certificate_serial, pools } = certificate.identity.clone();
    let expires_unix_seconds = convert_to_unix_seconds(certificate.expiry_time);
    ClientAction::IssueCertificate {
        role,
        name,
        pools,
        serial: certificate_serial.to_string(),
        expires_unix_seconds,
    }
}

fn record_request(
    peer: &PeerIdentity,
    request: &RequestCertificate,
    result: &Result<CertificateGrant, String>,
) {
    let certificate =
        result.as_ref().ok().and_then(|it| CertificateInfo::from_pem(&it.certificate_pem).ok());
    let event = match certificate {
        Some(certificate) => Event::from_action(&describe_certificate(&certificate)),
        None => Event::new("certificate.issue", Some(&request.name))
            .with_parameter("role", request.role),
    };
    let event = event.with_caller(&peer.to_caller());
    match result {
        Ok(_) => event.record(Outcome::Ok),
        Err(error) => event.record_error(Outcome::Denied, error),
    }
}

/// A machine can resolve its own name to a loopback address, which other machines cannot reach.
fn choose_listen_address(address: &str) -> String {
    let is_host_name = address.parse::<SocketAddr>().is_err() && !address.starts_with("localhost:");
    match address.to_socket_addrs().ok().and_then(|mut addresses| addresses.next()) {
        Some(resolved) if is_host_name && resolved.ip().is_loopback() => {
            format!("0.0.0.0:{}", resolved.port())
        }
        _ => address.into(),
    }
}

impl Authority {
    async fn grant_certificate(
        &self,
        peer: &PeerIdentity,
        connect_time: Instant,
        request: &RequestCertificate,
    ) -> Result<CertificateGrant> {
        let RequestCertificate { role, ref name, ref public_key_pem } = *request;
        ensure!(connect_time.elapsed() < MAX_CONNECTION_AGE, "the connection is too old");
        if role != Role::Node {
            self.wait_for_first_map().await;
        }
        self.check_permission(peer, role, name).await.map_err(|error| {
            // The lost state included the revocations, so only an admin can vouch for a node.
            match error.downcast_ref() {
                Some(AdminError::Refused(ControlError::StateLost { .. })) if role == Role::Node => {
                    anyhow!(
                        "{error}; if that needs this node, use `qblock credentials issue node {name}`"
                    )
                }
                _ => error,
            }
        })?;
        let directory = ClusterDirectory::open(self.provisioner.directory().path())?;
        Ok(CertificateGrant {
            certificate_pem: self.provisioner.sign_key(
                role,
                name,
                // Only a renewal can be for an operator.
                &peer.pools,
                public_key_pem,
                self.lifetime,
            )?,
            description_toml: directory.description().to_toml(),
            node_addresses: ClusterDirectory::list_node_addresses(&self.admin.cluster().state())
                .unwrap_or_default(),
        })
    }

    /// Returns whether the map still awaits its first nodes, which need certificates. Controllers
    /// that have lost the map, and the revocations with it, also lack the nodes in `nodes.txt`.
    fn is_cluster_new(&self) -> bool {
        let state = self.admin.cluster().state();
        let is_registered =
            |address: &String| state.iter_nodes().any(|node| node.address == *address);
        state.group_count() == 0
            && self.provisioner.directory().read_node_addresses().iter().all(is_registered)
    }

    /// Returns once the cluster is not new, or after `MAP_TIMEOUT`. The caller reports the errors.
    async fn wait_for_first_map(&self) {
        let deadline = Instant::now() + MAP_TIMEOUT;
        while self.is_cluster_new()
            && self.admin.merge_leader_state().await.is_ok()
            && Instant::now() < deadline
        {
            sleep(MAP_POLL_INTERVAL).await;
        }
    }

    /// Also accepts a leader that awaits the nodes' confirmation, because those nodes can need a
    /// certificate.
    async fn merge_state_of_any_leader(&self) -> Result<Option<UnconfirmedLeader>> {
        match self.admin.merge_leader_state().await {
            Err(AdminError::Refused(ControlError::NotReady { .. })) => {}
            result => return Ok(result.map(|()| None)?),
        }
        let cluster = self.admin.cluster();
        let request = GetStatus { known_revision: cluster.state().revision() };
        let status = cluster.call_controller(&request).await??;
        cluster.merge_state(status.update);
        let reported = status.nodes.iter().filter(|node| node.report.is_some());
        let silent_milliseconds = status.nodes.iter().map(|node| node.silent_milliseconds).max();
        let start_time =
            SystemTime::now() - Duration::from_millis(silent_milliseconds.unwrap_or(0));
        Ok(Some(UnconfirmedLeader {
            reported_ids: reported.map(|node| node.node_id).collect(),
            start_seconds: convert_to_unix_seconds(start_time),
        }))
    }

    /// Returns the leader's state if it has another history, which the cached state never merges.
    async fn fetch_other_history(&self) -> Result<Option<ClusterState>> {
        let cluster = self.admin.cluster();
        let request = GetStatus { known_revision: cluster.state().revision() };
        let history_id = cluster.call_controller(&request).await??.update.history_id;
        if !cluster.state().is_other_history(history_id) {
            return Ok(None);
        }
        let request = GetStatus { known_revision: Revision::ZERO };
        let mut state = ClusterState::default();
        state.merge(cluster.call_controller(&request).await??.update);
        Ok(Some(state))
    }

    /// Fails without a leader, because only the leader knows the latest revocations.
    async fn check_permission(&self, peer: &PeerIdentity, role: Role, name: &str) -> Result<()> {
        let processes = self.admin.fetch_expected_processes().await?;
        let unconfirmed_leader = self.merge_state_of_any_leader().await?;
        if unconfirmed_leader.is_none() && (role != Role::Node || !self.is_cluster_new()) {
            self.admin.fetch_state().await?;
        }
        let other_state = self.fetch_other_history().await?;
        let state = self.admin.cluster().state();
        // Either history can be the one that the operator keeps.
        let iter_states = || other_state.iter().chain([&*state]);
        for (role, name) in [(peer.role, peer.name.as_str()), (role, name)] {
            ensure!(
                !iter_states().any(|state| state.revocations().contains(role, name)),
                "{role} {name:?} has been revoked, and its name cannot be used again"
            );
        }
        if peer.role != Role::Token {
            ensure!((peer.role, &*peer.name) == (role, name), "a process can renew only its own");
            return Ok(());
        }
        ensure!(parse_enrolled_role(&peer.name) == Some(role), "the token is for another role");
        ensure!(
            unconfirmed_leader.is_none() || (role == Role::Node && state.find_node(name).is_some()),
            "until the nodes have confirmed the controllers' state, only those nodes can enroll; see \
             `qblock status`"
        );
        // An older token can be from before a restore that has lost its revocation.
        ensure!(
            state.group_count() > 0
                || parse_creation_seconds(&peer.name) >= Some(self.start_seconds),
            "no node has confirmed a cluster map, and the token is older than the authority's latest \
             start; create a new one with `qblock credentials create-token`"
        );
        ensure!(
            (unconfirmed_leader.as_ref()).is_none_or(
                |leader| parse_creation_seconds(&peer.name) >= Some(leader.start_seconds)
            ),
            "the nodes have not confirmed the controllers' state, and the token is older than their \
             leader's election; create a new one with `qblock credentials create-token`"
        );
        ensure!(parse_label(name).as_deref() == Ok(name), "invalid name {name:?}");
        let is_running = (processes.iter())
            .any(|process| (process.role, &*process.name) == (role, name) && process.is_running);
        let is_node_up = role == Role::Node
            && iter_states().filter_map(|state| state.find_node(name)).any(|node| {
                match &unconfirmed_leader {
                    Some(leader) => leader.reported_ids.contains(&node.node_id),
                    None => node.liveness == Liveness::Up,
                }
            });
        ensure!(
            !is_running && !is_node_up,
            "a {role} named {name:?} is running; choose another name"
        );
        Ok(())
    }
}
