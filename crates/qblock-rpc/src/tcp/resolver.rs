//! Name lookups that outlast the connection attempt that started them.
//!
//! The latest addresses of each host are stored, because the DNS server can be a guest of the
//! cluster. The TLS handshake detects an outdated address.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use std::{fs, io, thread};

use tokio::sync::watch;
use tokio::time::timeout;

use crate::write_private_file;

/// Time after which a host's earlier addresses are used.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
/// One line per host: its name and its IP addresses, separated by spaces.
const ADDRESS_FILE: &str = "resolved-hosts.txt";

static LOOKUPS: Mutex<BTreeMap<String, watch::Sender<Lookup>>> = Mutex::new(BTreeMap::new());
/// The lock orders the writes of the file.
static ADDRESS_PATH: OnceLock<Mutex<PathBuf>> = OnceLock::new();

#[derive(Default)]
struct Lookup {
    is_running: bool,
    /// The latest successful result.
    addresses: Vec<IpAddr>,
    /// Of the latest completed lookup.
    error: Option<io::Error>,
}

/// Loads the stored addresses from `directory`, and stores later results there. Only the first call
/// of a process has an effect.
pub(super) fn open_address_file(directory: &Path) {
    ADDRESS_PATH.get_or_init(|| {
        let path = directory.join(ADDRESS_FILE);
        for line in fs::read_to_string(&path).unwrap_or_default().lines() {
            let mut words = line.split_whitespace();
            let Some(host) = words.next() else { continue };
            let addresses = words.filter_map(|word| word.parse().ok()).collect();
            get_lookup(host).send_modify(|lookup| lookup.addresses = addresses);
        }
        Mutex::new(path)
    });
}

/// Returns the hosts whose latest lookup in this process has failed.
pub fn list_failed_lookups() -> Vec<String> {
    let lookups = lock_lookups();
    let failed = lookups.iter().filter(|(_, lookup)| lookup.borrow().error.is_some());
    failed.map(|(host, _)| host.clone()).collect()
}

/// Looks up `address` (`host:port`). If that is slow or fails, returns its previous result.
pub(super) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let (host, port) = split_address(address)?;
    let mut receiver = start_lookup(host);
    if timeout(LOOKUP_TIMEOUT, receiver.wait_for(|lookup| !lookup.is_running)).await.is_err() {
        let has_result = |lookup: &Lookup| {
            !lookup.is_running || !lookup.addresses.is_empty() || lookup.error.is_some()
        };
        receiver.wait_for(has_result).await.expect("senders are never dropped");
    }
    receiver.borrow().to_socket_addresses(port)
}

/// Like [`resolve_address`], but blocks until the lookup has ended.
pub(super) fn resolve_listen_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let (host, port) = split_address(address)?;
    run_lookup(host);
    get_lookup(host).borrow().to_socket_addresses(port)
}

impl Lookup {
    fn to_socket_addresses(&self, port: u16) -> io::Result<Vec<SocketAddr>> {
        match &self.error {
            Some(error) if self.addresses.is_empty() => {
                Err(io::Error::new(error.kind(), error.to_string()))
            }
            _ => Ok(self.addresses.iter().map(|&address| (address, port).into()).collect()),
        }
    }
}

fn split_address(address: &str) -> io::Result<(&str, u16)> {
    (address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)))).ok_or_else(
        || io::Error::new(io::ErrorKind::InvalidInput, format!("{address:?} is not HOST:PORT")),
    )
}

fn lock_lookups() -> MutexGuard<'static, BTreeMap<String, watch::Sender<Lookup>>> {
    LOOKUPS.lock().expect("no holder panics")
}

fn get_lookup(host: &str) -> watch::Sender<Lookup> {
    lock_lookups().entry(host.into()).or_default().clone()
}

/// Has no effect while a lookup of `host` is running.
fn start_lookup(host: &str) -> watch::Receiver<Lookup> {
    let sender = get_lookup(host);
    let receiver = sender.subscribe();
    if sender.send_if_modified(|lookup| !std::mem::replace(&mut lookup.is_running, true)) {
        let host = host.to_owned();
        // A task would end with the caller's runtime, and leave the lookup running for good.
        thread::spawn(move || run_lookup(&host));
    }
    receiver
}

fn run_lookup(host: &str) {
    let result = (host, 0).to_socket_addrs();
    let mut has_changed = false;
    get_lookup(host).send_modify(|lookup| {
        lookup.is_running = false;
        let store_addresses = |found: std::vec::IntoIter<SocketAddr>| {
            let addresses = Vec::from_iter(found.map(|address| address.ip()));
            // A DNS server can rotate the addresses in each reply.
            has_changed = addresses.len() != lookup.addresses.len()
                || addresses.iter().any(|address| !lookup.addresses.contains(address));
            lookup.addresses = addresses;
        };
        lookup.error = result.map(store_addresses).err();
    });
    if has_changed && let Err(error) = write_address_file() {
        tracing::debug!(%error, "cannot store the resolved addresses");
    }
}

fn write_address_file() -> io::Result<()> {
    let Some(path) = ADDRESS_PATH.get() else { return Ok(()) };
    let path = path.lock().expect("no holder panics");
    let mut text = String::new();
    for (host, lookup) in lock_lookups().iter() {
        let addresses = Vec::from_iter(lookup.borrow().addresses.iter().map(IpAddr::to_string));
        text += &format!("{host} {}\n", addresses.join(" "));
    }
    if fs::read_to_string(&*path).is_ok_and(|stored| stored == text) {
        return Ok(());
    }
    write_private_file(&path, text.as_bytes())
}
