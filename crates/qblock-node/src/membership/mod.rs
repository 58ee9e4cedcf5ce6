//! The node's incarnation, and the detection of a rolled-back or duplicated disk (R9).

mod adoption;
mod config;
mod history;
mod identity;
mod metadata;
mod probe;
mod removal;
mod stored_witness;
mod unverified_copies;
mod witness;
mod witness_file;

use std::rc::Rc;

use qblock_rpc::Router;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use self::adoption::Fences;
pub use self::config::MembershipConfig;
pub(crate) use self::history::EarlyCallers;
pub(crate) use self::identity::{
    check_first_map, check_group_count, check_incarnation, check_store_owner, check_witness,
    check_witness_file, record_boot, request_incarnation,
};
pub(crate) use self::metadata::{Decision, Metadata, MetadataChange, Registration};
pub(crate) use self::probe::check_for_duplicate;
pub(crate) use self::removal::wait_for_removal;
pub(crate) use self::unverified_copies::{drop_cached_copies, is_copy_trusted};
pub(crate) use self::witness::{
    compare_with_partner, get_position_for, load_witnesses, record_witness, run_rollback_check,
    save_witnesses,
};
pub(crate) use self::witness_file::WitnessFile;
use crate::partners::list_partners;
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::service::Session;

/// Number of times that [`retry_on_timeout`] sends a request.
const CALL_ATTEMPT_COUNT: usize = 3;

pub(crate) fn spawn_tasks(replica: &Rc<Replica>, tasks: &mut JoinSet<()>) {
    tasks.spawn_local(witness::save_witnesses_periodically(Rc::clone(replica)));
    tasks.spawn_local(removal::inform_removed_nodes(Rc::clone(replica)));
    let replica = Rc::clone(replica);
    tasks.spawn_local(async move {
        probe::run_partner_probes(&replica, || list_partners(&replica)).await;
    });
}

pub(crate) fn add_routes(router: Router<Session>, replica: &Rc<Replica>) -> Router<Session> {
    let (owner, check_owner) = (Rc::clone(replica), Rc::clone(replica));
    router
        .route(async move |session: Rc<Session>, request| {
            identity::handle_hello(&owner, &session.connection, request).await
        })
        .route(bind_handler(replica, adoption::handle_list_recent_entries))
        .route(bind_handler(replica, witness::handle_compare_witnesses))
        .route(async move |session: Rc<Session>, request| {
            stored_witness::handle_check_stored_witness(&check_owner, &session.connection, request)
                .await
        })
}

/// Repeats a call whose request or reply may have been lost. Returns `None` if the call fails.
pub(crate) async fn retry_on_timeout<T, E, F: Future<Output = Result<T, E>>>(
    replica: &Replica,
    call: impl Fn() -> F,
) -> Option<T> {
    for _ in 0..CALL_ATTEMPT_COUNT {
        if let Ok(reply) = timeout(replica.config.membership.reply_timeout, call()).await {
            return reply.ok();
        }
    }
    None
}
