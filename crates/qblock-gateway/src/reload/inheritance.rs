//! The state and the sockets that pass from one executable to the next.
//!
//! They are in an anonymous file, whose descriptor [`DESCRIPTOR_VARIABLE`] names. It has a [`SavedGateway`] and
//! then the changes of each worker's cached cluster state, both in the encoding of stored metadata. The
//! checkpoints are in further files.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::{env, iter};

use qblock_encoding::{decode_value, encode_value, is_default, take_value};
use qblock_nbd::{Address, Listener, Socket};
use qblock_protocol::{ClusterVersion, SignedUpdate, VersionRange};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use super::checkpoint::{WrittenCheckpoint, create_loaders};
use crate::worker::{SavedWorker, WorkerSnapshot};
use crate::{Gateway, GatewayConfig, GatewayError};

pub(super) const DESCRIPTOR_VARIABLE: &str = "QBLOCK_RELOAD_DESCRIPTOR";

#[derive(Serialize, Deserialize)]
pub struct SavedGateway {
    name: String,
    cluster_version: ClusterVersion,
    reload_count: u64,
    listeners: Vec<(String, SavedSocket)>,
    workers: Vec<(SavedWorker, Vec<SavedSocket>)>,
    /// One for each worker, from cluster version 5 on.
    #[serde(default, skip_serializing_if = "is_default")]
    checkpoint_descriptors: Vec<RawFd>,
    /// The parts of the volumes that the checkpoints share.
    #[serde(default, skip_serializing_if = "is_default")]
    volume_descriptors: Vec<RawFd>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum SavedSocket {
    Tcp(RawFd),
    Unix(RawFd),
}

pub(super) struct EncodedGateway {
    gateway_bytes: Vec<u8>,
    /// `gateway_bytes` without the connections' buffered data, which can be 64 MiB for each. The check
    /// does not interpret that data, and copying it would exceed its timeout on a busy machine.
    pub check_bytes: Vec<u8>,
    cluster_states: Vec<Vec<SignedUpdate>>,
    /// Those of the saved sockets and the checkpoints.
    pub descriptors: Vec<OwnedFd>,
}

/// What the previous executable of this process has left.
pub struct Inheritance {
    pub(crate) reload_count: u64,
    pub(crate) listeners: Vec<Listener>,
    pub(crate) workers: Vec<WorkerSnapshot<Socket>>,
}

impl Gateway {
    pub(super) fn encode_state(
        &self,
        snapshots: Vec<WorkerSnapshot<Socket>>,
        checkpoints: &[WrittenCheckpoint],
    ) -> io::Result<EncodedGateway> {
        let (mut descriptors, mut cluster_states) = (Vec::new(), Vec::new());
        let (mut listeners, mut workers) = (Vec::new(), Vec::new());
        let mut add_socket = |descriptor: OwnedFd, create_socket: fn(RawFd) -> SavedSocket| {
            create_socket(descriptors.push_mut(descriptor).as_raw_fd())
        };
        for (address, listener) in iter::zip(&self.config.addresses, &self.listeners) {
            let socket = match listener {
                Listener::Tcp(it) => add_socket(it.as_fd().try_clone_to_owned()?, SavedSocket::Tcp),
                Listener::Unix(it) => {
                    add_socket(it.as_fd().try_clone_to_owned()?, SavedSocket::Unix)
                }
            };
            listeners.push((address.to_string(), socket));
        }
        let cluster_version = snapshots.iter().map(|snapshot| snapshot.cluster_version).max();
        for WorkerSnapshot { saved, streams, cluster_state, .. } in snapshots {
            let sockets = streams.into_iter().map(|stream| match stream {
                Socket::Left(it) => Ok(add_socket(it.into_std()?.into(), SavedSocket::Tcp)),
                Socket::Right(it) => Ok(add_socket(it.into_std()?.into(), SavedSocket::Unix)),
            });
            workers.push((saved, sockets.collect::<io::Result<_>>()?));
            cluster_states.push(cluster_state);
        }
        let (mut checkpoint_descriptors, mut volume_descriptors) = (Vec::new(), Vec::new());
        for WrittenCheckpoint { file, volume_file, .. } in checkpoints {
            checkpoint_descriptors.push(descriptors.push_mut(file.try_clone()?.into()).as_raw_fd());
            volume_descriptors
                .push(descriptors.push_mut(volume_file.try_clone()?.into()).as_raw_fd());
        }
        let mut saved = SavedGateway {
            name: self.config.client.name.clone(),
            cluster_version: cluster_version.expect("worker_count is positive"),
            reload_count: self.reload_count + 1,
            listeners,
            workers,
            checkpoint_descriptors,
            volume_descriptors,
        };
        let gateway_bytes = encode_value(&saved);
        saved.workers.iter_mut().for_each(|(worker, _)| worker.truncate_buffers());
        let check_bytes = encode_value(&saved);
        Ok(EncodedGateway { gateway_bytes, check_bytes, cluster_states, descriptors })
    }
}

pub(super) fn create_anonymous_file() -> io::Result<File> {
    Ok(memfd_create("qblock-reload", MemfdFlags::CLOEXEC)?.into())
}

impl EncodedGateway {
    pub fn write_file(&self) -> io::Result<File> {
        let mut file = create_anonymous_file()?;
        file.write_all(&self.gateway_bytes)?;
        file.write_all(&encode_value(&self.cluster_states))?;
        file.rewind()?;
        Ok(file)
    }
}

impl SavedGateway {
    /// Fails unless this build can continue the gateway in `bytes` with `config`. Returns the remaining bytes too.
    pub(super) fn decode<'a>(
        bytes: &'a [u8],
        config: &GatewayConfig,
    ) -> Result<(Self, &'a [u8]), GatewayError> {
        let refuse = |reason| Err(GatewayError::Inheritance { reason });
        let (saved, remainder) =
            take_value::<Self>(bytes).map_err(GatewayError::from_inheritance)?;
        let (cluster_version, supported) = (saved.cluster_version, VersionRange::get_supported());
        if !supported.contains(cluster_version) {
            return refuse(format!(
                "cluster_version={cluster_version} is active, and this release supports {supported}"
            ));
        }
        let addresses = Vec::from_iter(saved.listeners.iter().map(|(address, _)| address.clone()));
        let expected = (saved.name.clone(), addresses, saved.workers.len());
        let addresses = Vec::from_iter(config.addresses.iter().map(Address::to_string));
        let configured = (config.client.name.clone(), addresses, config.worker_count.get());
        if configured != expected {
            return refuse(format!(
                "only a restart can change the name, listeners and threads from {expected:?} to \
                 {configured:?}"
            ));
        }
        Ok((saved, remainder))
    }
}

impl Inheritance {
    /// Returns `None` unless a reload has started this executable. It may be called once.
    pub fn take(config: &GatewayConfig) -> Result<Option<Self>, GatewayError> {
        let Ok(descriptor) = env::var(DESCRIPTOR_VARIABLE) else { return Ok(None) };
        let descriptor = descriptor.parse().map_err(GatewayError::from_inheritance)?;
        let mut bytes = Vec::new();
        adopt_descriptor(descriptor)
            .and_then(|descriptor| File::from(descriptor).read_to_end(&mut bytes))
            .map_err(GatewayError::from_inheritance)?;
        let (saved, remainder) = SavedGateway::decode(&bytes, config)?;
        let cluster_states = decode_value(remainder).map_err(GatewayError::from_inheritance)?;
        Self::adopt_sockets(saved, cluster_states).map(Some).map_err(GatewayError::from_inheritance)
    }

    fn adopt_sockets(
        saved: SavedGateway,
        cluster_states: Vec<Vec<SignedUpdate>>,
    ) -> io::Result<Self> {
        let adopt_files = |descriptors: &[RawFd]| {
            descriptors
                .iter()
                .map(|&it| Ok(adopt_descriptor(it)?.into()))
                .collect::<io::Result<_>>()
        };
        let (files, volume_files) =
            (adopt_files(&saved.checkpoint_descriptors)?, adopt_files(&saved.volume_descriptors)?);
        let mut loaders = create_loaders(files, volume_files).into_iter();
        let SavedGateway { cluster_version, reload_count, listeners, workers, .. } = saved;
        let listeners = listeners.into_iter().map(|(_, socket)| match socket {
            SavedSocket::Tcp(it) => {
                TcpListener::from_std(adopt_descriptor(it)?.into()).map(Listener::Tcp)
            }
            SavedSocket::Unix(it) => {
                UnixListener::from_std(adopt_descriptor(it)?.into()).map(Listener::Unix)
            }
        });
        let adopt_stream = |socket| match socket {
            SavedSocket::Tcp(it) => {
                TcpStream::from_std(adopt_descriptor(it)?.into()).map(Socket::Left)
            }
            SavedSocket::Unix(it) => {
                UnixStream::from_std(adopt_descriptor(it)?.into()).map(Socket::Right)
            }
        };
        let workers =
            iter::zip(workers, cluster_states).map(|((saved, sockets), cluster_state)| {
                let streams = sockets.into_iter().map(adopt_stream).collect::<io::Result<_>>()?;
                let checkpoint = loaders.next();
                Ok(WorkerSnapshot { saved, streams, cluster_state, checkpoint, cluster_version })
            });
        Ok(Self {
            reload_count,
            listeners: listeners.collect::<io::Result<_>>()?,
            workers: workers.collect::<io::Result<_>>()?,
        })
    }
}

#[allow(unsafe_code)]
fn adopt_descriptor(descriptor: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: The previous executable has left each saved descriptor open, and has listed it once. Nothing
    // else in this process knows its number.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}
