//! Production gateways with NBD guests on one volume name, and the checks of W1 to W8.
//!
//! ```
//! use qblock_sim::fleet::{Fleet, FleetOptions, Naming};
//!
//! Fleet::run(FleetOptions::new(Naming::Id), async |fleet| {
//!     let old_guest = fleet.start_writer(0).await;
//!     fleet.pause_gateway(0);
//!     let new_guest = fleet.start_writer(1).await;
//!     fleet.remove_faults();
//!     old_guest.write(0).await.unwrap_err();
//!     new_guest.write(0).await.unwrap();
//! });
//! ```

mod connection;
mod driver;
mod faults;
mod guest;
mod history;
mod nbd;
mod operator;
mod schedule;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

pub use qblock_nbd::ListenerKind;
use qblock_protocol::{Claim, ClaimState, Revision, VolumeEntry};
use tokio::time::Instant;

pub(crate) use self::connection::GatewayStream;
pub use self::connection::{Connection, DEAD_CLIENT_TIMEOUT, StreamEnd};
use self::faults::Faults;
pub use self::guest::{ClientKind, Guest, RECONNECT_DELAY};
use self::history::{GuestIndex, History};
pub use self::nbd::GuestError;
pub use self::operator::MigrationError;
pub use self::schedule::{FIRST_FLEET_SEED, FIRST_HOOK_SEED, FleetSchedule};
use crate::{Cluster, ClusterOptions, Failure, Report};

pub const VOLUME_NAME: &str = "disk";
pub const GATEWAY_COUNT: usize = 3;
pub const NODE_COUNT: usize = 5;
/// A guest uses the blocks below this number.
pub const BLOCK_COUNT: usize = 2;

/// The export name that [`Fleet::start_guest`] gives a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    /// `NAME/ID`, from `volume attach --force`.
    Id,
    BareName,
}

#[derive(Clone, Copy, Debug)]
pub struct FleetOptions {
    pub seed: u64,
    pub naming: Naming,
    pub listener_kind: ListenerKind,
    pub is_multi_attach: bool,
    /// Raft is several times slower to simulate. A rebuild of the controllers needs it.
    pub uses_raft: bool,
    /// Whether any error that a guest receives fails the run.
    pub is_fault_free: bool,
}

impl FleetOptions {
    pub fn new(naming: Naming) -> Self {
        Self {
            seed: 0,
            naming,
            listener_kind: ListenerKind::Loopback,
            is_multi_attach: false,
            uses_raft: false,
            is_fault_free: false,
        }
    }
}

/// A cluster whose gateways serve NBD. Clones refer to the same one.
#[derive(Clone)]
pub struct Fleet(Rc<Shared>);

struct Shared {
    cluster: Rc<Cluster>,
    options: FleetOptions,
    history: Rc<RefCell<History>>,
    faults: RefCell<Faults>,
    guests: RefCell<Vec<Guest>>,
    /// The guests for which the operator has issued their ID.
    rightful_guests: RefCell<BTreeSet<GuestIndex>>,
    /// Every connection so far, with its gateway and guest.
    connections: RefCell<Vec<(usize, GuestIndex, Connection)>>,
    /// The number of volumes that have had the name.
    volume_count: Cell<usize>,
}

pub fn format_gateway_name(gateway_index: usize) -> String {
    format!("gateway-{gateway_index}")
}

impl Fleet {
    /// Runs `scenario` once the volume exists, and checks that no guest has overwritten a later writer,
    /// a revert or another volume, or has read another volume or an outdated value.
    ///
    /// Panics if a check fails. `RUST_LOG=info` prints each request and command.
    pub fn run(options: FleetOptions, scenario: impl AsyncFnOnce(&Self)) -> Report {
        Self::try_run(options, scenario)
            .unwrap_or_else(|failure| panic!("{failure}\nwith {options:?}"))
    }

    /// Like [`Self::run`], but returns the first failure.
    pub fn try_run(
        options: FleetOptions,
        scenario: impl AsyncFnOnce(&Self),
    ) -> Result<Report, Failure> {
        let cluster_options = ClusterOptions {
            seed: options.seed,
            node_slot_counts: vec![200; NODE_COUNT],
            rack_count: NODE_COUNT,
            group_count: 4,
            gateway_count: GATEWAY_COUNT,
            uses_raft: options.uses_raft,
            serves_nbd: true,
            silence_timeout: qblock_controller::ServiceConfig::new(0, 0).holder_timeout,
            check_interval: std::time::Duration::from_secs(1),
            ..ClusterOptions::default()
        };
        Cluster::try_run(cluster_options, async |cluster| {
            let ClearOnDrop(fleet) = &ClearOnDrop(Self::new(cluster, options));
            fleet.create_images().await;
            fleet.create_volume().await.expect("the cluster has no fault");
            scenario(fleet).await;
            let write_count = fleet.0.history.borrow().check_guarantee();
            fleet.0.cluster.add_to_counter("guests.applied_writes", write_count);
        })
    }

    fn new(cluster: Rc<Cluster>, options: FleetOptions) -> Self {
        let history = Rc::new(RefCell::new(History::default()));
        let (for_states, for_messages) = (history.clone(), history.clone());
        cluster
            .controller_log()
            .add_state_observer(move |state| for_states.borrow_mut().observe_state(state));
        cluster
            .network()
            .add_observer(move |message| for_messages.borrow_mut().observe_message(message));
        let mut revision = Revision::ZERO;
        cluster.controller_log().add_state_observer(move |state| {
            let entry = state.find_volume(VOLUME_NAME);
            if let Some(entry) =
                entry.filter(|it| std::mem::replace(&mut revision, it.revision) != it.revision)
            {
                tracing::info!("{}", describe_entry(entry));
            }
        });
        Self(Rc::new(Shared {
            cluster,
            options,
            history,
            faults: RefCell::default(),
            guests: RefCell::default(),
            rightful_guests: RefCell::default(),
            connections: RefCell::default(),
            volume_count: Cell::new(0),
        }))
    }

    pub fn cluster(&self) -> &Rc<Cluster> {
        &self.0.cluster
    }

    pub fn naming(&self) -> Naming {
        self.0.options.naming
    }

    /// Returns the committed entry of the volume that has the name.
    pub fn get_entry(&self) -> Arc<VolumeEntry> {
        self.find_entry().expect("a volume has the name")
    }

    fn find_entry(&self) -> Option<Arc<VolumeEntry>> {
        self.0.cluster.borrow_state().find_volume(VOLUME_NAME).cloned()
    }

    /// Returns the committed state of the gateway's claim on the bare name.
    pub fn get_claim_state(&self, gateway_index: usize) -> Option<ClaimState> {
        let (state, gateway_name) =
            (self.0.cluster.borrow_state(), format_gateway_name(gateway_index));
        state.find_gateway_claim(&gateway_name, VOLUME_NAME, None).map(|claim| claim.state)
    }

    /// Creates a client, which connects for its first request.
    pub fn create_client(
        &self,
        gateway_index: usize,
        export_name: &str,
        kind: ClientKind,
    ) -> Guest {
        let guest = Guest::new(self, gateway_index, export_name, kind);
        self.0.guests.borrow_mut().push(guest.clone());
        guest
    }

    /// Connects a client, and reads its blocks unless that fails.
    pub async fn start_client(
        &self,
        gateway_index: usize,
        export_name: &str,
        kind: ClientKind,
    ) -> Result<Guest, GuestError> {
        let guest = self.create_client(gateway_index, export_name, kind);
        boot_guest(guest).await
    }

    /// Returns the export name that [`FleetOptions::naming`] prescribes for a first use or a failover.
    pub async fn issue_export_name(&self, gateway_index: usize) -> String {
        match self.naming() {
            Naming::Id => {
                self.attach_volume(gateway_index, true).await.expect("`attach --force` succeeds")
            }
            Naming::BareName => VOLUME_NAME.into(),
        }
    }

    /// Starts QEMU with a new export name. If that has an ID, the guest must never be refused.
    pub async fn start_guest(&self, gateway_index: usize) -> Result<Guest, GuestError> {
        let export_name = self.issue_export_name(gateway_index).await;
        let guest = self.create_client(gateway_index, &export_name, ClientKind::Qemu);
        self.declare_rightful(&guest);
        boot_guest(guest).await
    }

    /// Like [`Self::start_guest`], and the guest writes block 0. Panics if either fails.
    pub async fn start_writer(&self, gateway_index: usize) -> Guest {
        let guest = self.start_guest(gateway_index).await.expect("the guest starts");
        guest.write(0).await.expect("the guest's first write succeeds");
        guest
    }

    /// Starts a new QEMU with the gateway and export name of the stopped `guest`.
    pub async fn restart_guest(&self, guest: &Guest) -> Result<Guest, GuestError> {
        assert!(!guest.is_running(), "two guests must not share a gateway and an export name");
        let successor =
            self.create_client(guest.gateway_index(), guest.export_name(), guest.kind());
        if self.is_rightful(guest) {
            self.declare_rightful(&successor);
        }
        boot_guest(successor).await
    }

    /// Opens the bare name, reads and disconnects, as `qemu-img info` does. Returns block 0.
    pub async fn inspect_export(&self, gateway_index: usize) -> Result<u64, GuestError> {
        let reader = self.create_client(gateway_index, VOLUME_NAME, ClientKind::Qemu);
        let result = reader.read(0).await;
        reader.shut_down();
        result
    }

    fn connect_gateway(&self, gateway_index: usize, guest_index: GuestIndex) -> Connection {
        let (connection, stream) = Connection::new(self.0.options.listener_kind);
        self.0.cluster.accept_nbd_connection(&format_gateway_name(gateway_index), stream);
        self.0.connections.borrow_mut().push((gateway_index, guest_index, connection.clone()));
        connection
    }

    fn declare_rightful(&self, guest: &Guest) {
        self.0.rightful_guests.borrow_mut().insert(guest.index());
    }

    /// Returns whether the guest's ID was issued for it, and has not been revoked.
    fn is_rightful(&self, guest: &Guest) -> bool {
        let entry = self.find_entry().filter(|entry| entry.deletion_intents.is_empty());
        self.0.rightful_guests.borrow().contains(&guest.index())
            && entry
                .zip(guest.attachment_id())
                .is_some_and(|(entry, id)| entry.find_attachment(id).is_some())
    }

    /// Checks an error that `guest` has received for a request or handshake that began at `start_time`.
    fn check_error(
        &self,
        guest: &Guest,
        gateway_index: usize,
        start_time: Instant,
        error: &GuestError,
    ) {
        let index = guest.index();
        assert!(
            !self.0.options.is_fault_free,
            "guest {index} was refused without a fault: {error}"
        );
        // A gateway without a leader can lack an ID, and a fenced one fails its writes with `EIO`.
        let is_refusal = matches!(error, GuestError::NotPermitted(_))
            || !self.0.faults.borrow().has_recent_fault(gateway_index, start_time);
        assert!(
            !(is_refusal && guest.is_running() && self.is_rightful(guest)),
            "W1: gateway {gateway_index} refused guest {index}, whose ID is valid: {error}"
        );
    }

    fn count_result(&self, description: &str, error: Option<&GuestError>) {
        let request = description.split(' ').next().unwrap_or_default();
        let outcome = error.map_or("Ok".into(), |error| format!("{error:?}"));
        let outcome = outcome.split(['(', ' ']).next().unwrap_or_default();
        self.0.cluster.increment_counter(&format!("guests.{request}.{outcome}"));
    }
}

fn describe_entry(entry: &VolumeEntry) -> String {
    let VolumeEntry { revision, volume_id, attach_epoch, holder, attachments, transfer, .. } =
        entry;
    let claims =
        entry.claims.iter().map(|Claim { owner, state, revision, snapshot_name, .. }| {
            format!(
                "{}{}={state}/{revision}",
                owner.name,
                snapshot_name.as_ref().map_or("", |_| "@")
            )
        });
    format!(
        "revision={revision} volume_id={volume_id} attach_epoch={attach_epoch} holder={:?} claims={:?} \
         attachments={attachments:?} transfer={transfer:?}",
        holder.as_ref().map(|holder| &holder.name),
        Vec::from_iter(claims)
    )
}

async fn boot_guest(guest: Guest) -> Result<Guest, GuestError> {
    for block in 0..BLOCK_COUNT {
        guest.read(block).await.inspect_err(|_| guest.shut_down())?;
    }
    Ok(guest)
}

/// Breaks the reference cycle between the fleet and its guests, also after a failure.
struct ClearOnDrop(Fleet);

impl Drop for ClearOnDrop {
    fn drop(&mut self) {
        self.0.0.guests.take();
    }
}
