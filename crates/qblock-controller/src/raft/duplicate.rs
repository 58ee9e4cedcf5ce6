//! Detection of a second process that runs with a controller's certificate.
//!
//! Each of the two would take the other's disk positions as proof of a rollback, or replace the
//! other in the Raft group without end.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::{Role, define_methods};
use qblock_rpc::{Connection, Network};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Random value that distinguishes two processes with one certificate.
pub(super) type ProcessId = u64;

define_methods! {
    162: GetProcessId => ProcessId, [Controller];
}

/// Carries no disk position, so it is safe before the check for a duplicate has ended.
#[derive(Serialize, Deserialize)]
pub(super) struct GetProcessId;

/// Returns one of `addresses` at which a process other than `process_id` answers as `name`.
pub(super) async fn find_duplicate(
    network: &Rc<dyn Network>,
    name: &str,
    process_id: ProcessId,
    addresses: impl IntoIterator<Item = String>,
) -> Option<String> {
    let probes = addresses.into_iter().map(async |address| {
        let connection = Connection::connect(network, &address, Role::Controller);
        let probe = async {
            connection.wait_until_connected().await.ok().filter(|peer| peer.name == name)?;
            connection.call(&GetProcessId).await.ok()
        };
        let other_id = timeout(REPLY_TIMEOUT, probe).await.ok()??;
        (other_id != process_id).then_some(address)
    });
    join_all(probes).await.into_iter().flatten().next()
}
