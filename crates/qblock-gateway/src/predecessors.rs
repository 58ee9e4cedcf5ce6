//! Whether an NBD client can be the guest of an earlier gateway process, from which another gateway
//! has taken the volume. Such a guest reconnects with the same bytes as a new one.
//!
//! A local process that started after the earlier gateway had ended was never connected to it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use qblock_protocol::{AttachEpoch, Holder, VolumeEntry};
use qblock_rpc::write_private_file;

use crate::client_files::TaskSender;

/// Time since the boot, in the ticks of `/proc/PID/stat`: 10 ms.
pub type BootTicks = u64;

/// The kernel's flag for a process that has not called `exec` since its `fork`.
const PF_FORKNOEXEC: u32 = 0x40;

/// The command names, of at most 15 bytes, of programs that forward connections.
const PROXY_COMMAND_NAMES: [&str; 15] = [
    "haproxy",
    "nc",
    "nc.openbsd",
    "nc.traditional",
    "ncat",
    "netcat",
    "nginx",
    "socat",
    "ssh",
    "sshd",
    "sshd-session",
    "stunnel",
    "stunnel4",
    "systemd-socket-",
    "virt-ssh-helper",
];

pub struct Predecessors {
    /// Without this file, every session counts as having ended when this process started.
    path: PathBuf,
    /// `None` if `/proc` is unreadable, so that no client can be identified.
    start_time: Option<(String, BootTicks)>,
    /// The sessions of this process's workers, none of which has ended.
    own_session_ids: Mutex<BTreeSet<u64>>,
    /// For each displaced session, a boot ID and a time in that boot by which it had ended.
    end_times: Mutex<BTreeMap<u64, (String, BootTicks)>>,
    /// Runs the writes of `path`, so that a hung disk blocks no worker.
    file_tasks: TaskSender,
}

impl Predecessors {
    /// `start_time` must be read directly before the listeners are bound, which shows that the
    /// previous process has ended.
    pub fn load(
        path: PathBuf,
        start_time: Option<(String, BootTicks)>,
        file_tasks: TaskSender,
    ) -> Self {
        let text = fs::read_to_string(&path).unwrap_or_default();
        let end_times = text.lines().filter_map(|line| {
            let [session_id, boot_id, ticks] = Vec::from_iter(line.split(' '))[..] else {
                return None;
            };
            Some((session_id.parse().ok()?, (boot_id.to_owned(), ticks.parse().ok()?)))
        });
        Self {
            path,
            start_time,
            own_session_ids: Mutex::default(),
            end_times: Mutex::new(end_times.collect()),
            file_tasks,
        }
    }

    pub fn lock_own_sessions(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.own_session_ids.lock().expect("no holder of the lock panics")
    }

    pub fn add_own_session(&self, session: &Holder) {
        self.lock_own_sessions().insert(session.session_id);
    }

    pub fn is_own_session(&self, session: &Holder) -> bool {
        self.lock_own_sessions().contains(&session.session_id)
    }

    /// Returns whether a client whose process started at `client_start_ticks` can have been connected
    /// to an earlier process's displaced session that has the name of `own`, and was displaced after
    /// the result of `get_admitted_epoch` for that session.
    pub fn may_be_stale(
        &self,
        entry: &VolumeEntry,
        own: &Holder,
        client_start_ticks: Option<BootTicks>,
        get_admitted_epoch: impl Fn(&Holder) -> AttachEpoch,
    ) -> bool {
        let sessions = (entry.displaced_sessions.iter()).filter_map(|(session, &epoch)| {
            (epoch > get_admitted_epoch(session)).then_some(session)
        });
        let end_ticks = (sessions
            .filter(|&session| session.name == own.name && !self.is_own_session(session)))
        .map(|session| self.record_end(session.session_id))
        .max();
        end_ticks.is_some_and(|end_ticks| client_start_ticks.is_none_or(|ticks| ticks < end_ticks))
    }

    /// Returns a time in this boot by which the session had ended. The file keeps the first one, so
    /// that a guest which has moved back here still counts as new after the next restart.
    pub fn record_end(&self, session_id: u64) -> BootTicks {
        let Some(start_time) = &self.start_time else { return BootTicks::MAX };
        let mut end_times = self.end_times.lock().expect("no holder of the lock panics");
        if let Some((boot_id, ticks)) = end_times.get(&session_id) {
            return if *boot_id == start_time.0 { *ticks } else { 0 };
        }
        end_times.insert(session_id, start_time.clone());
        let text: String = (end_times.iter())
            .map(|(session_id, (boot_id, ticks))| format!("{session_id} {boot_id} {ticks}\n"))
            .collect();
        let path = self.path.clone();
        _ = self.file_tasks.send(Box::new(move || {
            if let Err(error) = write_private_file(&path, text.as_bytes()) {
                tracing::warn!(?path, %error, "cannot record the end of a displaced session");
            }
        }));
        start_time.1
    }
}

pub fn read_current_time() -> Option<(String, BootTicks)> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    // The first field has seconds with two decimals.
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    Some((boot_id.trim().to_owned(), uptime.split(' ').next()?.replace('.', "").parse().ok()?))
}

pub fn read_process_start(process_id: i32) -> Option<BootTicks> {
    Some(read_process_status(process_id)?.start_ticks)
}

pub fn is_known_proxy(process_id: i32) -> bool {
    read_process_status(process_id)
        .is_some_and(|status| PROXY_COMMAND_NAMES.contains(&&*status.name))
}

/// Returns the process that has executed the program of `process_id`. A proxy forks for each
/// connection, so only that process lasts as long as its guests can reconnect.
pub fn find_program_process(mut process_id: i32) -> i32 {
    while let Some(status) = read_process_status(process_id)
        && status.flags & PF_FORKNOEXEC != 0
        // A daemon's parent is another program.
        && read_process_status(status.parent_id).is_some_and(|parent| parent.name == status.name)
    {
        process_id = status.parent_id;
    }
    process_id
}

struct ProcessStatus {
    name: String,
    parent_id: i32,
    flags: u32,
    start_ticks: BootTicks,
}

fn read_process_status(process_id: i32) -> Option<ProcessStatus> {
    let bytes = fs::read(format!("/proc/{process_id}/stat")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    // The command name can contain any byte. proc_pid_stat(5) lists the fields after it.
    let (name, fields) = text.split_once(" (")?.1.rsplit_once(") ")?;
    let get_field = |index| fields.split(' ').nth(index);
    Some(ProcessStatus {
        name: name.into(),
        parent_id: get_field(1)?.parse().ok()?,
        flags: get_field(6)?.parse().ok()?,
        start_ticks: get_field(19)?.parse().ok()?,
    })
}

/// Another failure to read `/proc`, such as `EMFILE`, is no evidence of an exit.
pub fn has_process_exited(process_id: i32, start_ticks: BootTicks) -> bool {
    match read_process_start(process_id) {
        Some(ticks) => ticks != start_ticks,
        None => matches!(fs::exists(format!("/proc/{process_id}")), Ok(false)),
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::AttachEpoch;

    use super::{Holder, Predecessors, VolumeEntry, read_current_time, read_process_start};

    #[test]
    fn dates_end_of_displaced_session_by_first_later_start() {
        let directory = tempfile::tempdir().unwrap();
        let create_session = |name: &str, session_id| Holder { name: name.into(), session_id };
        let own = create_session("gateway-0", 3);
        let sessions = [
            create_session("gateway-0", 1),
            create_session("gateway-1", 2),
            own.clone(),
            create_session("gateway-0", 4),
        ];
        let may_be_stale = |sessions: &[Holder], boot_id: &str, start_ticks, client_start_ticks| {
            let displaced_sessions =
                sessions.iter().map(|session| (session.clone(), AttachEpoch::new(1))).collect();
            let entry = VolumeEntry { displaced_sessions, ..VolumeEntry::default() };
            let start_time = Some((boot_id.to_owned(), start_ticks));
            let (file_tasks, receiver) = std::sync::mpsc::channel();
            let predecessors =
                Predecessors::load(directory.path().join("file"), start_time, file_tasks);
            predecessors.add_own_session(&own);
            predecessors.add_own_session(&create_session("gateway-0", 4));
            let may_be_stale =
                predecessors.may_be_stale(&entry, &own, client_start_ticks, |_| AttachEpoch::ZERO);
            receiver.try_iter().for_each(|task| task());
            may_be_stale
        };

        assert!(!may_be_stale(&sessions[1..], "first", 50, None));
        assert!(may_be_stale(&sessions, "first", 100, Some(99)));
        assert!(may_be_stale(&sessions, "first", 200, Some(99)));
        assert!(!may_be_stale(&sessions, "first", 200, Some(100)));
        assert!(!may_be_stale(&sessions, "second", 200, Some(1)));
        assert!(may_be_stale(&sessions, "second", 200, None));
    }

    #[test]
    fn reads_process_start_in_unit_of_current_time() {
        let (_, earliest_ticks) = read_current_time().unwrap();

        // A thread has its own start time. A child process would inherit other tests' descriptors.
        let thread = std::thread::spawn(|| {
            let path = std::fs::read_link("/proc/thread-self").unwrap();
            read_process_start(path.file_name()?.to_str()?.parse().ok()?)
        });
        let ticks = thread.join().unwrap().unwrap();

        let (_, latest_ticks) = read_current_time().unwrap();
        assert!((earliest_ticks..=latest_ticks).contains(&ticks), "ticks={ticks}");
    }
}
