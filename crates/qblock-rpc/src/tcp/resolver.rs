//! Name lookups that outlast the connection attempt that started them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::Duration;
use std::{io, thread};

use tokio::sync::watch;

use tokio::time::timeout;

/// Time after which a name's earlier addresses are used. The handshake detects an outdated one.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

static LOOKUPS: Mutex<BTreeMap<String, watch::Sender<Lookup>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// The latest successful result.
    addresses: Vec<SocketAddr>,
    error: Option<io::Error>,
}

/// Looks up `address` (`host:port`). If that is slow or fails, returns its previous result.
pub(super) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let mut receiver = start_lookup(address);
    if timeout(LOOKUP_TIMEOUT, receiver.wait_for(|lookup| !lookup.is_running)).await.is_err() {
        let has_result = |lookup: &Lookup| {
            !lookup.is_running || !lookup.addresses.is_empty() || lookup.error.is_some()
        };
        receiver.wait_for(has_result).await.expect("senders are never dropped");
    }
    let lookup = receiver.borrow();
    match &lookup.error {
        Some(error) if lookup.addresses.is_empty() => {
            Err(io::Error::new(error.kind(), error.to_string()))
        }
        _ => Ok(lookup.addresses.clone()),
    }
}

/// Has no effect while a lookup of `address` is running.
fn start_lookup(address: &str) -> watch::Receiver<Lookup> {
    let sender =
        LOOKUPS.lock().expect("no holder panics").entry(address.into()).or_default().clone();
    let receiver = sender.subscribe();
    if sender.send_if_modified(|lookup| !std::mem::replace(&mut lookup.is_running, true)) {
        let address = address.to_owned();
        // A task would end with the caller's runtime, and leave the lookup running for good.
        thread::spawn(move || {
            let result = address.to_socket_addrs();
            sender.send_modify(|lookup| {
                lookup.is_running = false;
                lookup.error = result.map(|found| lookup.addresses = found.collect()).err();
            });
        });
    }
    receiver
}
