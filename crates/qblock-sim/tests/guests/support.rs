use std::time::Duration;

use qblock_client::admin::AdminError;
use qblock_sim::fleet::{
    ClientKind, Fleet, FleetOptions, Guest, GuestError, ListenerKind, Naming, VOLUME_NAME,
};
use tokio::time::sleep;

pub const NAMINGS: &[Naming] = &[Naming::Id, Naming::BareName];
pub const LISTENER_KINDS: &[ListenerKind] =
    &[ListenerKind::Unix, ListenerKind::Loopback, ListenerKind::Remote];
/// Time in which a request or report completes without a fault.
pub const SHORT_DELAY: Duration = Duration::from_millis(500);
/// Time in which every process notices a fault, or its end.
pub const LONG_DELAY: Duration = Duration::from_secs(20);

/// Runs `scenario` for each naming on each kind of listener.
pub fn run_with(
    namings: &[Naming],
    listener_kinds: &[ListenerKind],
    scenario: impl AsyncFn(&Fleet),
) {
    for &naming in namings {
        for (seed, &listener_kind) in (0..).zip(listener_kinds) {
            Fleet::run(
                FleetOptions { seed, listener_kind, ..FleetOptions::new(naming) },
                &scenario,
            );
        }
    }
}

pub fn run_on_raft(scenario: impl AsyncFn(&Fleet)) {
    for &naming in NAMINGS {
        Fleet::run(FleetOptions { uses_raft: true, ..FleetOptions::new(naming) }, &scenario);
    }
}

pub fn run_by_id_and_name(scenario: impl AsyncFn(&Fleet)) {
    run_with(NAMINGS, LISTENER_KINDS, scenario);
}

pub fn run_by_id(scenario: impl AsyncFn(&Fleet)) {
    run_with(&[Naming::Id], LISTENER_KINDS, scenario);
}

pub fn run_by_name(scenario: impl AsyncFn(&Fleet)) {
    run_with(&[Naming::BareName], LISTENER_KINDS, scenario);
}

pub fn is_by_id(fleet: &Fleet) -> bool {
    fleet.naming() == Naming::Id
}

/// Starts QEMU with the bare name, whatever the fleet's naming.
pub async fn start_bare_guest(fleet: &Fleet, gateway_index: usize) -> Guest {
    fleet.start_client(gateway_index, VOLUME_NAME, ClientKind::Qemu).await.unwrap()
}

/// Returns a writer on gateway 0 whose requests may fail, and a reader on gateway 1.
pub async fn start_multi_attach_guests(fleet: &Fleet) -> (Guest, Guest) {
    let other_guest = fleet.start_guest(1).await.unwrap();
    let export_name = fleet.issue_export_name(0).await;
    let guest = fleet.start_client(0, &export_name, ClientKind::Qemu).await.unwrap();
    guest.write(0).await.unwrap();
    (guest, other_guest)
}

/// A failover, whose guest writes and stops, so that only the catalog can refuse the old one.
pub async fn run_replacement(fleet: &Fleet, gateway_index: usize) {
    fleet.start_writer(gateway_index).await.shut_down();
    sleep(SHORT_DELAY).await;
}

pub async fn recover(fleet: &Fleet) {
    fleet.remove_faults();
    sleep(LONG_DELAY).await;
}

/// The first attempt can get `EIO`, if the gateway learns of its fence during the write.
pub async fn assert_write_refused(guest: &Guest) {
    guest.write(0).await.unwrap_err();
    let error = guest.write(0).await.unwrap_err();
    assert!(
        matches!(error, GuestError::NotPermitted(_) | GuestError::HandshakeRefused(_)),
        "error={error:?}"
    );
}

pub fn assert_command_refused<T: std::fmt::Debug>(result: Result<T, AdminError>) {
    assert!(matches!(result, Err(AdminError::Refused(_))), "result={result:?}");
}

/// Checks that a new guest works on the gateway after the documented steps: the old guest stops,
/// and a bare name is unlocked.
pub async fn assert_gateway_usable(fleet: &Fleet, old_guest: &Guest) {
    old_guest.kill();
    sleep(SHORT_DELAY).await;
    if !is_by_id(fleet) {
        fleet.unlock_volume().await.unwrap();
    }
    fleet.start_writer(old_guest.gateway_index()).await;
}

/// Ends the guest, and its attachment if it has one.
pub async fn close_volume(fleet: &Fleet, guest: &Guest) {
    guest.shut_down();
    if is_by_id(fleet) {
        fleet.detach_volume(None, false).await.unwrap();
    }
}
