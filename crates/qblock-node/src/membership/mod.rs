//! The node's incarnation, and the detection of a rolled-back or duplicated disk (R9).

mod adoption;
mod adoption_source;
mod config;
mod confirmation;
mod history;
mod identity;
mod leader_position;
mod metadata;
mod partial_copies;
mod positions;
mod probe;
mod removal;
mod reports;
mod source_positions;
mod uncompared_reboot;
mod unverified_copies;

use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_rpc::Router;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use self::adoption::{BootEntries, prepare_adoption};
pub use self::config::MembershipConfig;
pub(crate) use self::confirmation::{
    check_position_files, confirm_for_operator, handle_leader_state, report_confirmation,
};
pub(crate) use self::history::EarlyCallers;
pub(crate) use self::identity::{
    check_first_map, check_group_count, check_incarnation, check_store_owner, check_witness,
    record_boot, request_incarnation,
};
#[cfg(test)]
pub(crate) use self::metadata::AdoptionProgress;
pub(crate) use self::metadata::{Decision, Metadata, MetadataChange, Registration};
pub(crate) use self::positions::store_position;
pub(crate) use self::probe::check_for_duplicate;
pub(crate) use self::removal::wait_for_removal;
pub(crate) use self::reports::{get_position_for, report_position, run_position_reports};
pub(crate) use self::source_positions::store_source_positions;
pub(crate) use self::uncompared_reboot::extend_reboot_epoch;
pub(crate) use self::unverified_copies::{drop_cached_copies, is_copy_trusted};
use crate::partners::list_partners;
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::service::Session;

/// Number of times that [`retry_on_timeout`] sends a request.
const CALL_ATTEMPT_COUNT: usize = 3;

pub(crate) fn spawn_tasks(replica: &Rc<Replica>, tasks: &mut JoinSet<()>) {
    tasks.spawn_local(reports::run_witness_file_syncs(Rc::clone(replica)));
    tasks.spawn_local(removal::inform_removed_nodes(Rc::clone(replica)));
    let replica = Rc::clone(replica);
    tasks.spawn_local(async move {
        probe::run_partner_probes(&replica, || list_partners(&replica)).await;
    });
}

pub(crate) fn add_routes(router: Router<Session>, replica: &Rc<Replica>) -> Router<Session> {
    let owner = Rc::clone(replica);
    router
        .route(async move |session: Rc<Session>, request| {
            identity::handle_hello(&owner, &session.connection, request).await
        })
        .route(bind_handler(replica, adoption_source::handle_list_different_entries))
        .route(bind_handler(replica, adoption_source::handle_list_recent_entries))
        .route(bind_handler(replica, partial_copies::handle_read_partial_copy))
        .route(bind_handler(replica, positions::handle_store_positions))
        .route(bind_handler(replica, positions::handle_report_position))
        .route(bind_handler(replica, positions::handle_forward_positions))
        .route(bind_handler(replica, source_positions::handle_fetch_position))
        .route(bind_handler(replica, confirmation::handle_confirm_start))
        .route(bind_handler(replica, leader_position::handle_store_on_leader))
        .route(bind_handler(replica, uncompared_reboot::handle_check_reboot))
}

/// Repeats a call whose request or reply may have been lost. Returns `None` if the call fails.
pub(crate) async fn retry_on_timeout<T, E, F: Future<Output = Result<T, E>>>(
    replica: &Replica,
    call: impl Fn() -> F,
) -> Option<T> {
    let mut calls = FuturesUnordered::new();
    for _ in 0..CALL_ATTEMPT_COUNT {
        calls.push(call());
        if let Ok(reply) = timeout(replica.config.membership.reply_timeout, calls.next()).await {
            return reply?.ok();
        }
    }
    None
}
