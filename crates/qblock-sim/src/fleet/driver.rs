//! Runs the steps of a random schedule, within the conditions of the guarantee.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_nbd::ListenerKind;
use qblock_protocol::message::control::{PollSession, VolumeCommand};
use qblock_protocol::{ClaimState, ClusterState, Revision};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use super::faults::RECOVERY_DURATION;
use super::operator::IMAGE_COUNT;
use super::schedule::{Action, Step};
use super::{
    BLOCK_COUNT, ClientKind, Connection, DEAD_CLIENT_TIMEOUT, Fleet, GATEWAY_COUNT, Guest,
    NODE_COUNT, Naming, StreamEnd, VOLUME_NAME, format_gateway_name,
};
use crate::{Message, NetworkConditions, RuleAction, wait_until};

/// The number of guests that can run at once.
pub(super) const SLOT_COUNT: usize = 3;
const SNAPSHOT_NAME: &str = "daily";
/// Time in which every request and command ends once the faults have.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone)]
struct Slot {
    guest: Guest,
    /// The catalog's revision at the guest's start.
    start_revision: Revision,
    /// Whether the incoming QEMU of its migration has connected.
    is_destination_ready: Rc<Cell<bool>>,
    /// Whether the libvirt hook has requested its latest transfer.
    is_requested: Rc<Cell<bool>>,
}

pub(super) struct Driver {
    fleet: Fleet,
    slots: RefCell<[Option<Slot>; SLOT_COUNT]>,
    /// The one operator runs one command at a time, and starts no guest meanwhile.
    is_operator_busy: Cell<bool>,
    is_unlocking: Cell<bool>,
    is_rebuilding: Cell<bool>,
}

impl Step {
    fn has_bit(&self, bit_index: u8) -> bool {
        self.variant >> bit_index & 1 != 0
    }

    /// Three of four requests go to one block, so that guests collide.
    fn get_block(&self) -> usize {
        usize::from(self.variant % 4 == 3)
    }

    fn get_rule_action(&self) -> RuleAction {
        if self.has_bit(2) { RuleAction::Hold } else { RuleAction::Drop }
    }
}

impl Driver {
    pub fn new(fleet: &Fleet) -> Rc<Self> {
        let driver = Rc::new(Self {
            fleet: fleet.clone(),
            slots: RefCell::default(),
            is_operator_busy: Cell::new(false),
            is_unlocking: Cell::new(false),
            is_rebuilding: Cell::new(false),
        });
        let (weak_driver, mut claims) = (Rc::downgrade(&driver), BTreeSet::new());
        fleet.cluster().controller_log().add_state_observer(move |state| {
            let previous_claims = std::mem::replace(&mut claims, list_claims(state));
            if let Some(driver) = weak_driver.upgrade().filter(|driver| driver.is_unlocking.get()) {
                previous_claims.difference(&claims).for_each(|(gateway_name, export_name)| {
                    driver.kill_unlocked_guests(gateway_name, export_name);
                });
            }
        });
        driver
    }

    /// The operator stops the guests of each claim that an unlock ends. Their writes stay in proxies.
    fn kill_unlocked_guests(&self, gateway_name: &str, export_name: &str) {
        for guest in
            self.fleet.0.guests.borrow().iter().filter(|it| it.export_name() == export_name)
        {
            if (0..GATEWAY_COUNT).any(|index| {
                guest.uses_gateway(index) && format_gateway_name(index) == gateway_name
            }) {
                guest.kill();
            }
        }
    }

    fn is_fault_free(&self) -> bool {
        self.fleet.0.options.is_fault_free
    }

    fn find_slot(&self, step: &Step) -> Option<Slot> {
        self.slots.borrow()[step.slot_index].clone().filter(|slot| slot.guest.is_running())
    }

    fn list_guests(&self) -> Vec<Guest> {
        let slots = self.slots.borrow();
        slots.iter().flatten().map(|slot| slot.guest.clone()).filter(Guest::is_running).collect()
    }

    pub async fn run_steps(self: &Rc<Self>, steps: &[Step]) {
        for step in steps {
            tracing::info!(?step);
            if self.run_step(*step).await.is_some() {
                self.fleet.cluster().increment_counter(&format!("steps.{:?}", step.action));
            }
            let trigger = step.trigger;
            let is_trigger =
                move |message: &Message| trigger.is_some() && message.get_kind() == trigger;
            let _ =
                timeout(step.delay, self.fleet.cluster().network().wait_for_message(is_trigger))
                    .await;
        }
        self.check_recovery().await;
    }

    /// Returns `None` if the action is disabled.
    async fn run_step(self: &Rc<Self>, step: Step) -> Option<()> {
        let (fleet, gateway_index) = (&self.fleet, step.gateway_index);
        let get_guest = || self.find_slot(&step).map(|slot| slot.guest);
        let get_qemu = || get_guest().filter(|guest| guest.kind() == ClientKind::Qemu);
        match step.action {
            Action::StartQemu => self.start_bare_client(step, ClientKind::Qemu).await?,
            Action::StartLibnbdClient => self.start_bare_client(step, ClientKind::Libnbd).await?,
            Action::AttachAndStartQemu => self.attach_and_start_qemu(step).await?,
            Action::StartQemuWithSameId => self.start_qemu_with_same_id(step)?,
            Action::StartSnapshotReader => {
                self.check_start(&step)?;
                self.start_guest(
                    step,
                    &format!("{VOLUME_NAME}@{SNAPSHOT_NAME}"),
                    ClientKind::Qemu,
                )?;
            }
            Action::InspectExport if self.is_fault_free() => {
                drop(fleet.inspect_export(gateway_index).await)
            }
            Action::InspectExport => {
                let fleet = fleet.clone();
                spawn_local(async move { fleet.inspect_export(gateway_index).await });
            }
            Action::ReloadGateway => {
                let (cluster, name) = (fleet.cluster().clone(), format_gateway_name(gateway_index));
                spawn_local(async move { cluster.reload_nbd_gateway(&name).await });
            }
            Action::Read => {
                drop(get_guest().filter(|guest| !guest.is_waiting())?.read(step.get_block()))
            }
            Action::Write => start_write(&get_guest()?, step.get_block())?,
            Action::WriteIntoStall => {
                let guest = get_qemu()?;
                let connection = guest.find_connection()?;
                start_write(&guest, step.get_block())?;
                if step.has_bit(2) && step.has_bit(3) {
                    sleep(Duration::from_millis(1)).await;
                }
                connection.stall();
            }
            Action::ShutDownGuest => {
                get_guest()
                    .filter(|it| it.is_idle() && it.get_destination_index().is_none())?
                    .shut_down();
            }
            Action::KillGuest => {
                let guest = get_guest()?;
                if step.has_bit(0) {
                    if guest.kind() == ClientKind::Qemu && step.has_bit(2) {
                        guest.find_connection().iter().for_each(Connection::hide_client_close);
                    }
                    self.hide_close(&guest, &step);
                }
                guest.kill();
            }
            Action::AbandonConnection => self.hide_close(&get_qemu()?, &step)?,
            Action::ResumeConnection => {
                self.pick_connection(&step, Connection::is_stalled)?.resume()
            }
            Action::CloseAtProxy => {
                let end = if step.has_bit(7) { StreamEnd::Reset } else { StreamEnd::Close };
                self.pick_connection(&step, Connection::is_open_at_gateway)?.close_at_proxy(end);
            }
            Action::StartMigration | Action::RequestMigration | Action::AbandonMigration => {
                self.start_migration(step).await?
            }
            Action::FinishMigration => self.finish_migration(step).await?,
            Action::AbortMigration => self.abort_migration(step).await?,
            Action::Revert
            | Action::ReplaceVolume
            | Action::ReplaceSnapshot
            | Action::Resize
            | Action::LimitRequestRate
            | Action::DetachByForce
            | Action::Unlock
            | Action::RebuildControllers => self.change_volume(step).await?,
            _ => self.inject_fault(step).await?,
        }
        Some(())
    }

    async fn inject_fault(&self, step: Step) -> Option<()> {
        let (fleet, gateway_index) = (&self.fleet, step.gateway_index);
        match step.action {
            Action::PauseGateway => fleet.pause_gateway(gateway_index),
            Action::BlockControllers if step.variant.is_multiple_of(4) => {
                fleet.isolate_gateway(gateway_index, step.get_rule_action());
            }
            Action::BlockControllers => {
                fleet.block_controllers(gateway_index, step.get_rule_action())
            }
            Action::BlockGroup => {
                fleet.block_group(gateway_index, step.get_block(), step.get_rule_action())
            }
            // The gateway's calls take effect, and it can keep polling.
            Action::BlockControlReplies => {
                fleet.block_messages(gateway_index, step.get_rule_action(), move |message| {
                    message.sender.starts_with("controller")
                        && message.frame.is_some()
                        && match step.variant % 3 {
                            0 => message.is_reply::<PollSession>(),
                            _ => !message.is_reply::<PollSession>(),
                        }
                })
            }
            Action::RestoreGateway => {
                let mut indexes =
                    (gateway_index..).take(GATEWAY_COUNT).map(|index| index % GATEWAY_COUNT);
                let index = indexes.find(|&index| fleet.0.faults.borrow().is_active(index))?;
                fleet.restore_gateway(index);
            }
            Action::RestartGateway | Action::StopGateway | Action::RebootHost => {
                match step.action {
                    Action::StopGateway => fleet.stop_gateway(gateway_index).await,
                    Action::RebootHost => fleet.cut_host_power(gateway_index),
                    _ => fleet.kill_gateway(gateway_index),
                }
                if !step.variant.is_multiple_of(4) {
                    fleet.start_gateway(gateway_index);
                }
            }
            Action::ToggleControllers if fleet.0.faults.borrow().has_controller_outage() => {
                fleet.restore_cluster();
            }
            Action::ToggleControllers
            | Action::ChangeLeader
            | Action::DegradeNetwork
            | Action::StopNode
                if self.is_rebuilding.get() =>
            {
                return None;
            }
            Action::ToggleControllers => fleet.stop_controllers(),
            Action::ChangeLeader if fleet.0.options.uses_raft && step.has_bit(0) => {
                fleet.isolate_leader()
            }
            Action::ChangeLeader => fleet.restart_leader(),
            Action::DegradeNetwork => fleet.degrade_network(NetworkConditions {
                latency_milliseconds: 1..=if step.has_bit(0) { 30 } else { 2 },
                loss_probability: if step.has_bit(1) { 0.03 } else { 0.0 },
                duplication_probability: 0.1,
                delay_probability: if step.has_bit(2) { 0.2 } else { 0.03 },
                max_delay: Duration::from_millis(if step.has_bit(3) { 6000 } else { 100 }),
            }),
            Action::StopNode => fleet.stop_node(usize::from(step.variant) % NODE_COUNT),
            Action::RemoveFaults => fleet.remove_faults(),
            action => unreachable!("action={action:?} is no fault"),
        }
        Some(())
    }

    /// Ends the guest's connection at its own side only. Only QEMU may be behind a stalled proxy.
    fn hide_close(&self, guest: &Guest, step: &Step) -> Option<()> {
        let connection = guest.find_connection()?;
        if self.fleet.0.options.listener_kind == ListenerKind::Remote
            && step.has_bit(1)
            && !connection.is_stalled()
        {
            connection.make_half_open();
        } else if guest.kind() == ClientKind::Qemu {
            connection.close_client_side();
        }
        Some(())
    }

    fn pick_connection(
        &self,
        step: &Step,
        is_selected: fn(&Connection) -> bool,
    ) -> Option<Connection> {
        let connections = self.fleet.0.connections.borrow();
        let selected =
            Vec::from_iter(connections.iter().map(|(_, _, it)| it).filter(|it| is_selected(it)));
        Some(selected[usize::from(step.variant).checked_rem(selected.len())?].clone())
    }

    /// Runs `command` in the background. Without faults it must succeed, and the next step waits for it.
    async fn run_operator<F>(self: &Rc<Self>, command: F) -> Option<()>
    where
        F: AsyncFnOnce(&Rc<Self>) -> Result<(), AdminError> + 'static,
    {
        if self.is_operator_busy.replace(true) {
            return None;
        }
        let driver = self.clone();
        let task = spawn_local(async move {
            let result = command(&driver).await;
            assert!(
                result.is_ok() || !driver.is_fault_free(),
                "a command failed without a fault: {result:?}"
            );
            driver.is_operator_busy.set(false);
        });
        if self.is_fault_free() {
            task.await.expect("a panic ends the run");
        }
        Some(())
    }

    /// Without faults, one guest runs at a time.
    fn check_start(&self, step: &Step) -> Option<()> {
        let is_free = self.find_slot(step).is_none()
            && (!self.is_fault_free() || self.list_guests().is_empty());
        (is_free && !self.is_operator_busy.get()).then_some(())
    }

    fn start_guest(&self, step: Step, export_name: &str, kind: ClientKind) -> Option<Guest> {
        let (fleet, gateway_name) = (&self.fleet, Some(format_gateway_name(step.gateway_index)));
        // Two guests do not run with one export name on one gateway.
        let is_rival = |other: &Guest| {
            other.uses_gateway(step.gateway_index) && other.export_name() == export_name
        };
        // No second guest uses a pending transfer, and an ID is valid on both of its gateways.
        let uses_transfer =
            fleet.find_entry().and_then(|entry| entry.transfer.clone()).is_some_and(|transfer| {
                Some(transfer.destination_name) == gateway_name
                    || (export_name.contains('/') && transfer.source_name == gateway_name)
            });
        if self.list_guests().iter().any(is_rival) || uses_transfer {
            return None;
        }
        let guest = fleet.create_client(step.gateway_index, export_name, kind);
        drop(guest.connect());
        if step.has_bit(4) || step.has_bit(5) {
            drop(guest.read(0));
        }
        let start_revision = fleet.cluster().borrow_state().revision();
        let slot = Slot {
            guest: guest.clone(),
            start_revision,
            is_destination_ready: Rc::default(),
            is_requested: Rc::default(),
        };
        self.slots.borrow_mut()[step.slot_index] = Some(slot);
        Some(guest)
    }

    /// Without faults, the operator ends an attachment before any other use of the volume.
    async fn detach_closed_volume(&self) -> Result<(), AdminError> {
        if self.is_fault_free() && !self.fleet.get_entry().attachments.is_empty() {
            self.fleet.detach_volume(None, false).await?;
        }
        Ok(())
    }

    async fn start_bare_client(self: &Rc<Self>, step: Step, kind: ClientKind) -> Option<()> {
        self.check_start(&step)?;
        if self.is_fault_free() {
            self.run_operator(async |driver| driver.detach_closed_volume().await).await?;
        }
        self.start_guest(step, VOLUME_NAME, kind).map(drop)
    }

    async fn attach_and_start_qemu(self: &Rc<Self>, step: Step) -> Option<()> {
        self.check_start(&step)?;
        self.run_operator(async move |driver| {
            driver.detach_closed_volume().await?;
            let export_name =
                driver.fleet.attach_volume(step.gateway_index, !driver.is_fault_free()).await?;
            if let Some(guest) = driver.start_guest(step, &export_name, ClientKind::Qemu) {
                driver.fleet.declare_rightful(&guest);
            }
            Ok(())
        })
        .await
    }

    /// Starts a guest from the definition of another one, on its gateway or elsewhere.
    fn start_qemu_with_same_id(&self, step: Step) -> Option<()> {
        self.check_start(&step)?;
        let attachment = self.fleet.find_entry()?.attachments.last()?.clone();
        let export_name = attachment.attachment_id.format_export_name(VOLUME_NAME);
        let is_only_guest =
            self.list_guests().iter().all(|guest| guest.export_name() != export_name);
        let guest = self.start_guest(step, &export_name, ClientKind::Qemu)?;
        if is_only_guest && attachment.gateway_name == format_gateway_name(step.gateway_index) {
            self.fleet.declare_rightful(&guest);
        }
        Some(())
    }

    /// Returns the slot if its guest is a QEMU with the volume's present kind of export name.
    fn find_migratable_slot(&self, step: &Step) -> Option<Slot> {
        let (slot, entry) = (self.find_slot(step)?, self.fleet.find_entry()?);
        let attachment_id = entry.attachments.first().map(|attachment| attachment.attachment_id);
        let guest = &slot.guest;
        let is_migratable = guest.kind() == ClientKind::Qemu
            && (guest.attachment_id() == attachment_id || step.action == Action::RequestMigration)
            && guest.count_connections() > 0
            && !guest.export_name().contains('@');
        (is_migratable && !entry.is_multi_attach).then_some(slot)
    }

    async fn start_migration(self: &Rc<Self>, step: Step) -> Option<()> {
        let Slot { guest, start_revision, is_destination_ready, is_requested } =
            self.find_migratable_slot(&step)?;
        let (fleet, destination_index) = (&self.fleet, step.gateway_index);
        if guest.get_destination_index().is_some() || guest.gateway_index() == destination_index {
            return None;
        }
        // No second guest uses the transfer. One may remain on the destination if it is older, and its
        // claim shows it.
        let mut others = self.list_guests();
        others.retain(|other| {
            other.uses_gateway(destination_index) && other.export_name() == guest.export_name()
        });
        let gateway_name = format_gateway_name(destination_index);
        let claim = fleet
            .cluster()
            .borrow_state()
            .find_gateway_claim(&gateway_name, VOLUME_NAME, None)
            .cloned();
        let is_detectable = guest.attachment_id().is_none()
            && claim.is_some_and(|claim| match claim.state {
                ClaimState::Reader => claim.revision <= start_revision,
                state => state != ClaimState::Standby,
            });
        let has_later_client = others.iter().any(|other| other.index() > guest.index())
            || fleet.0.connections.borrow().iter().any(
                |(gateway_index, guest_index, connection)| {
                    *gateway_index == destination_index
                        && *guest_index > guest.index()
                        && connection.is_open_at_gateway()
                },
            );
        if has_later_client || !(others.is_empty() || is_detectable) {
            return None;
        }
        self.run_operator(async move |driver| {
            let start_time = Instant::now();
            // An operator omits `--from` if only one guest exists.
            let source_index =
                Some(guest.gateway_index()).filter(|_| !driver.is_fault_free() || step.has_bit(6));
            is_requested.set(step.action != Action::StartMigration);
            let result = match is_requested.get() {
                true => driver.fleet.request_transfer(&guest, destination_index).await,
                false => driver.fleet.transfer_volume(source_index, destination_index).await,
            };
            // After a fault, the hook refuses if it cannot tell the guests apart.
            if let (Err(error @ AdminError::Refused(_)), false) = (&result, is_requested.get()) {
                assert!(
                    !driver.fleet.is_rightful(&guest)
                        || driver
                            .fleet
                            .0
                            .faults
                            .borrow()
                            .has_recent_fault(destination_index, start_time),
                    "W6: the transfer of a valid ID failed: {error}"
                );
            }
            let is_followed = step.action != Action::AbandonMigration;
            if result.is_ok() && others.is_empty() && guest.is_running() && is_followed {
                is_destination_ready.set(false);
                let connect = guest.connect_destination(destination_index);
                spawn_local(async move { is_destination_ready.set(connect.await.is_ok()) });
            }
            result
        })
        .await
    }

    async fn finish_migration(self: &Rc<Self>, step: Step) -> Option<()> {
        let Slot { guest, is_destination_ready, is_requested, .. } = self.find_slot(&step)?;
        let source_index = guest.gateway_index();
        guest.get_destination_index().filter(|_| is_destination_ready.get() && guest.is_idle())?;
        if step.has_bit(0) && !self.is_fault_free() {
            guest.switch_to_destination().close_client_side();
        } else {
            guest.finish_migration();
        }
        // The hook's call can fail.
        if is_requested.get() && (self.is_fault_free() || step.has_bit(1)) {
            self.run_operator(async move |it| {
                it.fleet.decline_transfer(&guest, source_index).await
            })
            .await;
        }
        Some(())
    }

    async fn abort_migration(self: &Rc<Self>, step: Step) -> Option<()> {
        let Slot { guest, is_requested, .. } = self.find_slot(&step)?;
        let destination_index = guest.get_destination_index()?;
        guest.abort_migration();
        if step.has_bit(0) && self.find_migratable_slot(&step).is_some() {
            let index = guest.gateway_index();
            self.run_operator(async move |driver| match is_requested.get() {
                true => driver.fleet.decline_transfer(&guest, destination_index).await,
                false => driver.fleet.transfer_volume(Some(index), index).await,
            })
            .await;
        }
        Some(())
    }

    async fn change_volume(self: &Rc<Self>, step: Step) -> Option<()> {
        let Fleet(shared) = &self.fleet;
        let is_disabled = match step.action {
            Action::ReplaceVolume if shared.volume_count.get() == IMAGE_COUNT - 1 => true,
            Action::Revert | Action::ReplaceVolume => {
                self.is_fault_free() && !self.list_guests().is_empty()
            }
            Action::RebuildControllers => !shared.options.uses_raft,
            _ => false,
        };
        if is_disabled {
            return None;
        }
        let is_forced = !self.is_fault_free() && !step.variant.is_multiple_of(4);
        self.run_operator(async move |driver| {
            let fleet = &driver.fleet;
            match step.action {
                Action::Revert => {
                    driver.detach_closed_volume().await?;
                    fleet.revert_volume(is_forced).await
                }
                Action::ReplaceVolume if fleet.find_entry().is_none() => {
                    fleet.create_volume().await
                }
                Action::ReplaceVolume if is_forced && step.has_bit(2) => {
                    let new_name = format!("former-{}", fleet.0.volume_count.get());
                    fleet.run_command(VolumeCommand::ForceRename { new_name }).await?;
                    fleet.create_volume().await
                }
                Action::ReplaceVolume => {
                    driver.detach_closed_volume().await?;
                    fleet.replace_volume(is_forced).await
                }
                Action::ReplaceSnapshot => {
                    if fleet
                        .find_entry()
                        .is_some_and(|entry| entry.find_snapshot(SNAPSHOT_NAME).is_some())
                    {
                        fleet.delete_snapshot(SNAPSHOT_NAME).await?;
                    }
                    fleet.create_snapshot(SNAPSHOT_NAME).await
                }
                Action::Resize => {
                    let size_bytes =
                        fleet.find_entry().map_or(0, |entry| entry.size_bytes) + (1 << 20);
                    fleet.run_command(VolumeCommand::Resize { size_bytes }).await
                }
                Action::LimitRequestRate => {
                    let max_iops = Some(u64::from(!step.variant.is_multiple_of(4)));
                    fleet
                        .run_command(VolumeCommand::Set {
                            max_iops,
                            max_bandwidth: None,
                            pool: None,
                        })
                        .await
                }
                Action::DetachByForce => {
                    fleet.detach_volume(step.has_bit(0).then_some(step.gateway_index), true).await
                }
                Action::Unlock => {
                    driver.is_unlocking.set(true);
                    let result = fleet.unlock_volume().await;
                    driver.is_unlocking.set(false);
                    result
                }
                _ => {
                    driver.is_rebuilding.set(true);
                    fleet.rebuild_controllers().await;
                    driver.is_rebuilding.set(false);
                    Ok(())
                }
            }
        })
        .await
    }

    async fn wait_until_idle(&self) {
        wait_until(COMPLETION_TIMEOUT, || {
            match self.list_guests().iter().find(|guest| guest.is_waiting()) {
                Some(guest) => Err(format!("guest {} waits for a reply", guest.index())),
                None if self.is_operator_busy.get() => Err("a command is unfinished".into()),
                None => Ok(()),
            }
        })
        .await;
    }

    /// Lets every remaining guest write, and then checks that the documented steps admit a new one.
    async fn check_recovery(&self) {
        let fleet = &self.fleet;
        let connections =
            Vec::from_iter(fleet.0.connections.borrow().iter().map(|(_, _, it)| it.clone()));
        fleet.remove_faults();
        connections.iter().for_each(Connection::resume);
        self.wait_until_idle().await;
        if !self.is_fault_free() {
            sleep(RECOVERY_DURATION).await;
        }
        for guest in self.list_guests().iter().rev() {
            for block in 0..BLOCK_COUNT {
                start_write(guest, block);
                self.wait_until_idle().await;
            }
            guest.abort_migration();
            guest.shut_down();
        }
        if self.is_fault_free() {
            return;
        }
        // A proxy's own keepalive ends the connections of a failed host.
        sleep(Duration::from_secs(1)).await;
        connections
            .iter()
            .filter(|it| it.is_close_hidden())
            .for_each(|it| it.close_at_proxy(StreamEnd::Close));
        let is_closed = || match fleet
            .0
            .connections
            .borrow()
            .iter()
            .any(|(_, _, it)| it.is_open_at_gateway())
        {
            true => Err("a gateway keeps the connection of a stopped client".into()),
            false => Ok(()),
        };
        wait_until(DEAD_CLIENT_TIMEOUT * 2, is_closed).await;
        if fleet.find_entry().is_none() {
            fleet.create_volume().await.expect("the name is free");
        }
        if fleet.naming() == Naming::BareName {
            if !fleet.get_entry().attachments.is_empty() {
                fleet.detach_volume(None, false).await.expect("no ID has a connection");
            }
            let was_restricted = fleet.get_entry().is_restricted();
            fleet.unlock_volume().await.expect("the volume exists");
            // An unlock that lifts a restriction keeps the active claims (W3).
            if was_restricted && fleet.get_entry().claims.iter().any(|it| it.overlaps_writer) {
                fleet.unlock_volume().await.expect("the volume exists");
            }
        }
        let guest = fleet.start_writer(fleet.0.options.seed as usize % GATEWAY_COUNT).await;
        guest.write(1).await.expect("the only guest can write");
    }
}

/// Returns the gateway and export name of each claim.
fn list_claims(state: &ClusterState) -> BTreeSet<(String, String)> {
    let claims = state.iter_claims().map(|(volume_name, claim)| {
        let suffix =
            claim.snapshot_name.as_ref().map(|name| format!("@{name}")).unwrap_or_default();
        (claim.owner.name.clone(), format!("{volume_name}{suffix}"))
    });
    claims.collect()
}

/// The reader of a snapshot reads instead.
fn start_write(guest: &Guest, block: usize) -> Option<()> {
    match guest.export_name().contains('@') {
        _ if guest.is_waiting() => return None,
        true => drop(guest.read(block)),
        false => drop(guest.write(block)),
    }
    Some(())
}
