//! Which process of each node sends the heartbeats, to detect a second one and a crash loop.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::NodeId;
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

/// A process that has sent no heartbeat for this long may be succeeded by another one.
pub(super) const PROCESS_TIMEOUT: Duration = Duration::from_millis(2500);
/// The last heartbeat of a crashed process can arrive after the first request of its successor.
const DUPLICATE_HEARTBEAT_COUNT: u64 = 3;
/// A process that has sent heartbeats for this long ends a crash loop.
const STABLE_UPTIME: Duration = Duration::from_secs(10);
const CRASH_LOOP_START_COUNT: u32 = 3;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Succession {
    Permitted,
    /// The previous process may still run.
    Undecided,
    /// The previous process has sent heartbeats since the first request of the new one.
    Duplicate,
}

struct Process {
    connection: ServerConnection,
    boot_id: u32,
    first_time: Instant,
    latest_time: Instant,
    heartbeat_count: u64,
    /// The connection of another process, with `heartbeat_count` at its first request.
    successor: Option<(ServerConnection, u64)>,
    /// The starts since the last stable process, and the time of the first of them.
    unstable_starts: Option<(u32, Instant)>,
}

#[derive(Default)]
pub(super) struct NodeProcesses(BTreeMap<NodeId, Process>);

impl NodeProcesses {
    pub fn has_process(&self, node_id: NodeId) -> bool {
        self.0.contains_key(&node_id)
    }

    /// Decides whether the process behind `connection` may act for the node.
    pub fn check_succession(
        &mut self,
        node_id: NodeId,
        connection: &ServerConnection,
        boot_id: Option<u32>,
    ) -> Succession {
        let Some(process) = self.0.get_mut(&node_id).filter(|process| {
            process.connection != *connection
                && Some(process.boot_id) != boot_id
                && !process.connection.is_closed()
                && process.latest_time.elapsed() < PROCESS_TIMEOUT
        }) else {
            return Succession::Permitted;
        };
        process.successor.take_if(|(other, _)| other.is_closed());
        let (_, earlier_count) =
            process.successor.get_or_insert_with(|| (connection.clone(), process.heartbeat_count));
        if process.heartbeat_count - *earlier_count >= DUPLICATE_HEARTBEAT_COUNT {
            Succession::Duplicate
        } else {
            Succession::Undecided
        }
    }

    pub fn record_heartbeat(
        &mut self,
        node_id: NodeId,
        connection: &ServerConnection,
        boot_id: u32,
    ) {
        let now = Instant::now();
        let create_process = |unstable_starts| Process {
            connection: connection.clone(),
            boot_id,
            first_time: now,
            latest_time: now,
            heartbeat_count: 0,
            successor: None,
            unstable_starts,
        };
        let process = self.0.entry(node_id).or_insert_with(|| create_process(None));
        if process.boot_id != boot_id {
            let (start_count, time) = process.unstable_starts.unwrap_or((0, now));
            *process = create_process(Some((start_count + 1, time)));
        }
        (process.connection, process.latest_time) = (connection.clone(), now);
        process.heartbeat_count += 1;
        process.unstable_starts.take_if(|_| process.first_time.elapsed() >= STABLE_UPTIME);
    }

    pub fn iter_boot_ids(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.0.iter().map(|(&node_id, process)| (node_id, process.boot_id))
    }

    /// Returns whether the node has restarted throughout `duration`, and never run for long.
    pub fn is_in_crash_loop(&self, node_id: NodeId, duration: Duration) -> bool {
        (self.0.get(&node_id).and_then(|process| process.unstable_starts)).is_some_and(
            |(start_count, time)| {
                start_count >= CRASH_LOOP_START_COUNT && time.elapsed() >= duration
            },
        )
    }
}
