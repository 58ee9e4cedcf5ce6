//! Snapshots under load, reverts, clones and deletions.
//!
//! The first read of a snapshot enters the history of its volume as a read at the seal. Its values
//! are then the initial values of the snapshot, of its clones and of a volume reverted to it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use qblock_history::{Action, Request};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio::try_join;

use super::{MIN_VOLUME_PAGE_COUNT, Workload, format_name_prefix};
use crate::recorder::Device;

/// Number of successive heads of a lineage: its first volume, and then reverts and clones.
const HEAD_COUNT: usize = 4;
const COMMANDS_PER_HEAD: usize = 4;
const MAX_COMMAND_INTERVAL: Duration = Duration::from_secs(1);

struct Snapshot {
    volume_name: String,
    device: Device,
    values: Vec<u64>,
    has_clone: Cell<bool>,
}

/// A volume with its snapshots and their clones.
struct Lineage<'a> {
    workload: &'a Workload<'a>,
    name_prefix: String,
    name_count: Cell<u32>,
    /// Those that are known to exist.
    snapshots: RefCell<Vec<Rc<Snapshot>>>,
}

impl Workload<'_> {
    pub(super) async fn run_lineages(&self) -> Result<()> {
        let rng = &mut self.create_rng();
        for index in (0..).take_while(|_| !self.is_stopping.get()) {
            let lineage = Lineage {
                workload: self,
                name_prefix: format!("{}lineage-{index}-", format_name_prefix(self.options)),
                name_count: Cell::new(0),
                snapshots: RefCell::default(),
            };
            let mut head = lineage.create_volume().await?;
            for _ in (0..HEAD_COUNT).take_while(|_| !self.is_stopping.get()) {
                lineage.change_snapshots_under_load(&head, rng).await?;
                head = lineage.branch_from_snapshot(rng).await?;
                self.open_on_any_gateway(&head).read_device().await?;
                lineage.read_snapshots(rng).await?;
            }
            self.command_line.delete_volumes(&lineage.name_prefix).await?;
        }
        Ok(())
    }
}

impl Lineage<'_> {
    async fn change_snapshots_under_load(&self, head: &Device, rng: &mut SmallRng) -> Result<()> {
        let workload = self.workload;
        let writer = workload.open_on_any_gateway(head).into_only_writer();
        let is_stopping = Cell::new(false);
        let run_commands = async {
            for _ in 0..COMMANDS_PER_HEAD {
                sleep(MAX_COMMAND_INTERVAL.mul_f64(rng.random())).await;
                if rng.random_bool(0.6) {
                    self.create_snapshot(head).await?;
                } else {
                    self.delete_snapshot(rng).await;
                }
                self.read_snapshots(rng).await?;
            }
            is_stopping.set(true);
            Ok(())
        };
        try_join!(
            workload.run_writer(&writer, &is_stopping),
            workload.run_readers(head, &is_stopping),
            run_commands
        )?;
        Ok(())
    }

    async fn create_volume(&self) -> Result<Device> {
        let name = self.generate_name();
        let arguments = format!("volume create {name} --size 2MiB");
        self.workload.command_line.create_volume(&name, &arguments).await?;
        Ok(self.add_device(&name, &[]))
    }

    async fn create_snapshot(&self, head: &Device) -> Result<()> {
        let recorder = &self.workload.recorder;
        let name = format!("{}@{}", head.export_name, self.generate_name());
        let command_start = recorder.take_tick();
        if !self.try_command("snapshots", &format!("snapshot create {name}")).await {
            return Ok(());
        }
        let device = self.add_device(&name, &[]);
        let values = self.workload.open_on_any_gateway(&device).read_device().await?;
        recorder.set_initial_values(&device, &values);
        // The seal follows the start of every write that the snapshot contains. This checks crash
        // consistency across blocks: all writes acknowledged before that start are contained too.
        let seal_start = values.iter().copied().fold(command_start, u64::max);
        let (interval, action) =
            (seal_start..=recorder.take_tick(), Action::Read { values: values.clone() });
        recorder.add_request(Request::new(head.volume_index, 0, interval, action));
        let volume_name = head.export_name.clone();
        let snapshot = Snapshot { volume_name, device, values, has_clone: Cell::new(false) };
        self.snapshots.borrow_mut().push(Rc::new(snapshot));
        Ok(())
    }

    /// The deletion of a snapshot with a clone must be refused, so that snapshot is still read.
    async fn delete_snapshot(&self, rng: &mut SmallRng) {
        let Some(snapshot) = self.snapshots.borrow().choose(rng).cloned() else { return };
        if !snapshot.has_clone.get() {
            self.snapshots.borrow_mut().retain(|other| !Rc::ptr_eq(other, &snapshot));
        }
        let arguments = format!("snapshot delete {} --yes", snapshot.device.export_name);
        self.try_command("snapshot_deletions", &arguments).await;
    }

    /// Returns a reverted volume or a clone, or else an empty volume.
    async fn branch_from_snapshot(&self, rng: &mut SmallRng) -> Result<Device> {
        let Some(snapshot) = self.snapshots.borrow().choose(rng).cloned() else {
            return self.create_volume().await;
        };
        let snapshot_name = &snapshot.device.export_name;
        if rng.random_bool(0.5) {
            let arguments = format!("snapshot revert {snapshot_name} --yes --force");
            let unlock = format!("volume unlock {}", snapshot.volume_name);
            if self.try_command("reverts", &arguments).await
                && self.try_command("unlocks", &unlock).await
            {
                return Ok(self.add_device(&snapshot.volume_name, &snapshot.values));
            }
            // The command may still take effect, so this volume must never become the head again.
            self.snapshots.borrow_mut().retain(|other| other.volume_name != snapshot.volume_name);
        }
        let name = self.generate_name();
        let arguments = format!("volume clone {snapshot_name} {name}");
        self.workload.command_line.create_volume(&name, &arguments).await?;
        self.workload.recorder.count_events("clones", 1);
        snapshot.has_clone.set(true);
        Ok(self.add_device(&name, &snapshot.values))
    }

    /// Reads each snapshot through a random gateway.
    async fn read_snapshots(&self, rng: &mut SmallRng) -> Result<()> {
        let open_session = |snapshot: &Rc<Snapshot>| {
            let mut sessions = self.workload.open_on_each_gateway(&snapshot.device);
            sessions.swap_remove(rng.random_range(0..sessions.len()))
        };
        let sessions: Vec<_> = self.snapshots.borrow().iter().map(open_session).collect();
        try_join_all(sessions.iter().map(|session| session.read_device())).await?;
        self.workload.recorder.count_events("snapshot_comparisons", sessions.len() as u64);
        Ok(())
    }

    /// Returns whether the command succeeded. One that failed may or may not take effect.
    async fn try_command(&self, event_name: &str, arguments: &str) -> bool {
        let is_successful = self.workload.command_line.run_command(arguments).await.is_ok();
        self.workload.recorder.count_events(event_name, is_successful.into());
        is_successful
    }

    fn add_device(&self, export_name: &str, initial_values: &[u64]) -> Device {
        let device = self.workload.recorder.add_device(export_name, MIN_VOLUME_PAGE_COUNT);
        self.workload.recorder.set_initial_values(&device, initial_values);
        Device { has_snapshots: true, ..device }
    }

    fn generate_name(&self) -> String {
        self.name_count.update(|count| count + 1);
        format!("{}{}", self.name_prefix, self.name_count.get())
    }
}
