//! Writes the directories of a local cluster's processes and chooses their addresses.
//!
//! Addresses never change, so that processes find each other without the controllers. Each cluster
//! has its own random address in 127.0.0.0/8, so no other cluster takes a stopped process's port.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use qblock_protocol::{REPLICA_COUNT, Role};
use tokio::net::TcpSocket;
use toml::{Table, Value, toml};

use super::process::ADMIN_SERVICES;
use super::{LocalCluster, LocalProcess};
use crate::provisioning::{MAX_CERTIFICATE_LIFETIME, Provisioner, create_private_directory};

const CONTROLLER_COUNT: usize = 3;
/// Below the range from which Linux assigns ephemeral ports.
const FIRST_AUTOMATIC_PORT: u16 = 20_000;
/// Each process directory takes several syncs, which the filesystem combines across threads.
const PROVISIONING_THREAD_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub struct ClusterLayout {
    pub node_count: u32,
    pub quota_bytes: u64,
    pub rack_count: u32,
    pub gateway_count: u32,
    /// Gateway `i` listens on this port plus `i` of 127.0.0.1. Zero chooses addresses automatically.
    pub nbd_port: u16,
    /// `None` derives it from `node_count`.
    pub group_count: Option<u32>,
}

impl Default for ClusterLayout {
    fn default() -> Self {
        Self {
            node_count: 6,
            quota_bytes: 1 << 30,
            rack_count: 6,
            gateway_count: 1,
            nbd_port: 10809,
            group_count: None,
        }
    }
}

impl LocalCluster {
    /// Creates a cluster in `path`, which must be empty or absent. Starts no process.
    pub fn create(path: &Path, layout: &ClusterLayout) -> Result<Self> {
        ensure!(
            layout.node_count as usize >= REPLICA_COUNT && layout.rack_count > 0,
            "a cluster needs at least {REPLICA_COUNT} nodes and one rack"
        );
        let ip = IpAddr::from([127, rand::random_range(1..255), rand::random(), rand::random()]);
        let mut free_addresses = FreeAddresses { ip, ports: FIRST_AUTOMATIC_PORT..=u16::MAX };
        let controller_addresses = free_addresses.take_addresses(CONTROLLER_COUNT)?;
        let node_addresses = free_addresses.take_addresses(layout.node_count as usize)?;
        let gateway_addresses: Vec<_> = (0..layout.gateway_count)
            .map(|index| free_addresses.take_nbd_address(layout.nbd_port, index))
            .collect::<Result<_>>()?;

        let path = &std::path::absolute(path)?;
        let provisioner = Provisioner::initialize(
            path,
            &controller_addresses,
            layout.node_count,
            layout.group_count,
            None,
        )?;
        provisioner.directory().write_node_addresses(&node_addresses)?;
        let get_rack = |index: u32| Value::from(format!("rack-{}", index % layout.rack_count));
        let quota = Value::try_from(layout.quota_bytes)?;
        let nodes = (0..).zip(node_addresses).map(|(index, address)| {
            describe_node(path, index, address, get_rack(index), quota.clone())
        });
        let gateways = (0..)
            .zip(gateway_addresses)
            .map(|(index, address)| describe_gateway(path, index, address, get_rack(index)));
        write_process_directories(&provisioner, nodes.chain(gateways).collect())?;
        // The controllers come last, because `open` refuses a cluster without them.
        let controllers = (0..).zip(controller_addresses).map(|(index, address)| {
            let process = LocalProcess::new(path, Role::Controller, index);
            let name = process.name();
            let config =
                toml! { cluster = "." data = "data" listen = address host = name rack = name };
            (process, config)
        });
        write_process_directories(&provisioner, controllers.collect())?;
        Self::from_directory(provisioner.directory().clone())
    }

    /// Creates the directory of another node. By default it has the first node's quota and joins
    /// the rack with the fewest nodes.
    pub fn create_node(
        &self,
        quota_bytes: Option<u64>,
        rack: Option<&str>,
    ) -> Result<LocalProcess> {
        let _lock = self.lock_layout()?;
        let nodes = self.list_processes(Role::Node)?;
        let quota = match quota_bytes {
            Some(quota_bytes) => Value::try_from(quota_bytes)?,
            None => read_setting(nodes.first(), "quota")?,
        };
        let rack = rack.map_or_else(|| find_smallest_rack(&nodes), |rack| Ok(rack.into()))?;
        let address = self.find_free_addresses()?.take_address()?;
        let index = nodes.last().map_or(0, |node| node.index() + 1);
        self.create_process(describe_node(self.directory.path(), index, address, rack, quota))
    }

    /// Creates the directory of another gateway, in the next rack. See [`ClusterLayout::nbd_port`].
    pub fn create_gateway(&self, nbd_port: u16) -> Result<LocalProcess> {
        let _lock = self.lock_layout()?;
        let gateways = self.list_processes(Role::Gateway)?;
        let index = gateways.last().map_or(0, |gateway| gateway.index() + 1);
        let nodes = self.list_processes(Role::Node)?;
        let rack = read_setting(nodes.iter().cycle().nth(index as usize), "rack")?;
        let address = self.find_free_addresses()?.take_nbd_address(nbd_port, index)?;
        self.create_process(describe_gateway(self.directory.path(), index, address, rack))
    }

    /// Returns the monitor, and creates its directory if the cluster has none.
    pub fn find_or_create_monitor(&self) -> Result<LocalProcess> {
        let _lock = self.lock_layout()?;
        if let Some(monitor) = self.list_processes(Role::Monitor)?.pop() {
            return Ok(monitor);
        }
        let address = self.find_free_addresses()?.take_address()?;
        let monitor = LocalProcess::new(self.directory.path(), Role::Monitor, 0);
        self.create_process((monitor, toml! { cluster = "." listen = address }))
    }

    /// Creates the directory of each service with an admin certificate that the cluster lacks.
    pub fn create_admin_services(&self) -> Result<()> {
        let _lock = self.lock_layout()?;
        for (noun, config) in ADMIN_SERVICES {
            let process = LocalProcess::with_noun(self.directory.path(), Role::Admin, noun, 0);
            if !process.get_config_path().exists() {
                self.create_process((process, config.parse()?))?;
            }
        }
        Ok(())
    }

    /// Returns the [`ClusterLayout::nbd_port`] that gives the first gateway its address.
    pub fn read_nbd_port(&self) -> Result<Option<u16>> {
        let addresses = self.list_gateway_addresses()?;
        let is_automatic = |address: &SocketAddr| address.ip() != Ipv4Addr::LOCALHOST;
        Ok(addresses.first().map(|address| if is_automatic(address) { 0 } else { address.port() }))
    }

    /// Changes the addresses of all gateways, which must be stopped.
    pub fn change_nbd_port(&self, nbd_port: u16) -> Result<()> {
        let _lock = self.lock_layout()?;
        let mut free_addresses = self.find_free_addresses()?;
        let gateways = self.list_processes(Role::Gateway)?;
        let mut configs = Vec::new();
        for gateway in &gateways {
            ensure!(!gateway.is_running(), "run `qblock cluster down` before changing --nbd-port");
            let address = free_addresses.take_nbd_address(nbd_port, gateway.index())?;
            let mut config = gateway.read_config()?;
            config.insert("listen".into(), address.into());
            configs.push(config);
        }
        gateways.iter().zip(&configs).try_for_each(|(gateway, config)| gateway.write_config(config))
    }

    /// Keeps concurrent commands from choosing the same name or port.
    fn lock_layout(&self) -> Result<File> {
        let directory = File::open(self.directory.path())?;
        directory.lock()?;
        Ok(directory)
    }

    fn create_process(&self, description: (LocalProcess, Table)) -> Result<LocalProcess> {
        write_process_directory(&Provisioner::open(self.directory.path())?, &description)?;
        Ok(description.0)
    }

    /// Returns the ports of the cluster's own address above those of all its processes.
    fn find_free_addresses(&self) -> Result<FreeAddresses> {
        let mut addresses = Vec::new();
        for role in [Role::Controller, Role::Node, Role::Gateway, Role::Monitor] {
            for process in self.list_processes(role)? {
                addresses.push(process.read_address()?);
            }
        }
        let ip = addresses.first().context("the cluster has no processes")?.ip();
        let ports = addresses.iter().filter(|address| address.ip() == ip).map(SocketAddr::port);
        let first_port = ports.max().map_or(FIRST_AUTOMATIC_PORT, |port| port.saturating_add(1));
        Ok(FreeAddresses { ip, ports: first_port..=u16::MAX })
    }
}

struct FreeAddresses {
    ip: IpAddr,
    ports: RangeInclusive<u16>,
}

impl FreeAddresses {
    fn take_address(&mut self) -> Result<String> {
        let ip = self.ip;
        let port = self.ports.find(|&port| TcpListener::bind((ip, port)).is_ok());
        Ok(SocketAddr::new(ip, port.with_context(|| format!("no free port on {ip}"))?).to_string())
    }

    fn take_addresses(&mut self, count: usize) -> Result<Vec<String>> {
        (0..count).map(|_| self.take_address()).collect()
    }

    fn take_nbd_address(&mut self, nbd_port: u16, gateway_index: u32) -> Result<String> {
        if nbd_port == 0 {
            return self.take_address();
        }
        let port = u16::try_from(u32::from(nbd_port) + gateway_index).ok().with_context(|| {
            format!("--nbd-port {nbd_port} leaves no port for gateway-{gateway_index}")
        })?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        check_nbd_address(address)?;
        Ok(address.to_string())
    }
}

pub(super) fn check_nbd_address(address: SocketAddr) -> Result<()> {
    // This must not listen. A guest that reconnects while a listener closes can be left with a
    // half-open connection, on which it waits for the NBD greeting indefinitely.
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map_err(|error| {
        anyhow!(
            "cannot serve NBD on {address}: {error}; stop the program that uses the port, or \
             choose another with --nbd-port"
        )
    })
}

/// Each local node is its own host, since a replica set needs distinct hosts.
fn describe_node(
    cluster_path: &Path,
    index: u32,
    address: String,
    rack: Value,
    quota: Value,
) -> (LocalProcess, Table) {
    let process = LocalProcess::new(cluster_path, Role::Node, index);
    let host = process.name();
    let config = toml! { cluster = "." data = "data" listen = address host = host rack = rack quota = quota };
    (process, config)
}

fn describe_gateway(
    cluster_path: &Path,
    index: u32,
    address: String,
    rack: Value,
) -> (LocalProcess, Table) {
    let config = toml! { cluster = "." listen = address rack = rack };
    (LocalProcess::new(cluster_path, Role::Gateway, index), config)
}

fn read_setting(node: Option<&LocalProcess>, key: &str) -> Result<Value> {
    let node = node.context("the cluster has no nodes")?;
    let value = node.read_config()?.remove(key);
    value.with_context(|| format!("{:?} has no key {key:?}", node.get_config_path()))
}

fn find_smallest_rack(nodes: &[LocalProcess]) -> Result<Value> {
    let racks: Vec<_> =
        nodes.iter().map(|node| read_setting(Some(node), "rack")).collect::<Result<_>>()?;
    let count_nodes = |rack: &&Value| racks.iter().filter(|other| other == rack).count();
    racks.iter().min_by_key(count_nodes).cloned().context("the cluster has no nodes")
}

fn write_process_directories(
    provisioner: &Provisioner,
    descriptions: Vec<(LocalProcess, Table)>,
) -> Result<()> {
    let chunks = descriptions.chunks(descriptions.len().div_ceil(PROVISIONING_THREAD_COUNT));
    let write_directory = |description| write_process_directory(provisioner, description);
    thread::scope(|scope| {
        let threads: Vec<_> = chunks
            .map(|chunk| scope.spawn(move || chunk.iter().try_for_each(write_directory)))
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("provisioning panicked"))
    })
}

/// Writes `config.toml` last, since it marks the directory as complete.
fn write_process_directory(
    provisioner: &Provisioner,
    (process, config): &(LocalProcess, Table),
) -> Result<()> {
    let path = process.directory();
    provisioner.issue_directory(
        process.role(),
        process.name(),
        &[],
        MAX_CERTIFICATE_LIFETIME,
        path,
    )?;
    create_private_directory(&path.join("data"))?;
    process.write_config(config)
}
