//! Lets the instances start each phase together and exchange their results.
//!
//! The first instance on the coordinator's host leads, and the others connect to it. The exchange
//! bypasses the cluster, so it neither loads it nor depends on its version.

use std::io::{BufRead, BufReader, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const TIMEOUT: Duration = Duration::from_mins(10);
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Instances {
    pub is_leader: bool,
    /// The address at which the other instances reach this machine.
    pub local_ip: IpAddr,
    /// The leader's connections to all others, or another's connection to the leader.
    peers: Vec<BufReader<TcpStream>>,
}

impl Instances {
    pub fn connect(coordinator: &str, instance_count: usize) -> Result<Self> {
        let deadline = Instant::now() + TIMEOUT;
        let (is_leader, local_ip, streams) = match TcpListener::bind(coordinator) {
            Ok(listener) => {
                let streams = listener.incoming().take(instance_count - 1);
                (true, listener.local_addr()?.ip(), streams.collect::<Result<_, _>>()?)
            }
            Err(_) => loop {
                match TcpStream::connect(coordinator) {
                    Ok(stream) => break (false, stream.local_addr()?.ip(), vec![stream]),
                    Err(_) if Instant::now() < deadline => thread::sleep(CONNECT_INTERVAL),
                    Err(error) => {
                        return Err(error).context(format!("no instance listens on {coordinator}"));
                    }
                }
            },
        };
        for stream in &streams {
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(TIMEOUT))?;
        }
        Ok(Self { is_leader, local_ip, peers: streams.into_iter().map(BufReader::new).collect() })
    }

    /// Waits for the `value` of every instance. Returns what the leader's `combine` makes of them.
    pub fn combine_values<T: Serialize + DeserializeOwned, U: Serialize + DeserializeOwned>(
        &mut self,
        value: T,
        combine: impl FnOnce(Vec<T>) -> Result<U>,
    ) -> Result<U> {
        if !self.is_leader {
            send_value(&mut self.peers[0], &value)?;
            return receive_value(&mut self.peers[0]);
        }
        let values = [Ok(value)].into_iter().chain(self.peers.iter_mut().map(receive_value));
        let result = combine(values.collect::<Result<_>>()?)?;
        self.peers.iter_mut().try_for_each(|peer| send_value(peer, &result))?;
        Ok(result)
    }

    pub fn wait_for_all(&mut self) -> Result<()> {
        self.run_on_leader(|| Ok(()))
    }

    /// Waits for every instance, and returns the result of `task` on the leader.
    pub fn run_on_leader<T: Serialize + DeserializeOwned>(
        &mut self,
        task: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.combine_values((), |_| task())
    }
}

fn send_value(peer: &mut BufReader<TcpStream>, value: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(value)? + "\n";
    peer.get_mut().write_all(line.as_bytes()).context("another instance has failed")
}

fn receive_value<T: DeserializeOwned>(peer: &mut BufReader<TcpStream>) -> Result<T> {
    let (mut line, address) = (String::new(), peer.get_ref().peer_addr()?);
    peer.read_line(&mut line)
        .with_context(|| format!("no reply from the instance at {address}"))?;
    serde_json::from_str(&line).with_context(|| format!("the instance at {address} has failed"))
}
