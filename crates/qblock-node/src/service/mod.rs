//! Request handlers, and the state that belongs to one connection.

mod accept;
mod admission;
mod copies;
mod credits;
mod inspect;
mod new_keys;
mod patches;
mod read;
mod reserve;
mod session;
mod snapshot_usage;
mod space_queue;
mod stage;
mod state;
mod validation;

use std::rc::Rc;

use qblock_protocol::message::inspect::GetNodeReport;
use qblock_protocol::message::pending_limit::{
    RenewPendingLimit, SetPendingLimit, SuspendPendingLimit,
};
use qblock_rpc::Router;

pub(crate) use self::admission::WriteAdmission;
use self::copies::CopyServer;
pub(crate) use self::session::Session;
use crate::context::NodeContext;
use crate::report::create_report;
use crate::route::bind_handler;
use crate::{floor_votes, membership, repair, repair_debt};

pub(crate) fn create_router(node: &Rc<NodeContext>) -> Router<Session> {
    let replica = &node.replica;
    let (owner, cluster, grantor) = (node.clone(), node.cluster.clone(), node.grantor.clone());
    let router = Router::with_grantor(grantor, move |connection| Session::new(&owner, connection))
        .refuse_revoked_peers(move |peer| {
            cluster.state().revocations().contains(peer.role, &peer.name)
        })
        .route(state::handle_fetch_state)
        .route(state::handle_fetch_entries)
        .route(state::handle_push_state)
        .route(bind_handler(replica, read::handle_read))
        .route(bind_handler(replica, read::handle_list_stripes))
        .route(accept::handle_prepare)
        .route(accept::handle_accept)
        .route(accept::handle_commit)
        .route(stage::handle_stage)
        .route(stage::handle_release)
        .route(async |session: Rc<Session>, request: SetPendingLimit| {
            session.node.pending_limits.handle_set_limit(request).await
        })
        .route(async |session: Rc<Session>, request: SuspendPendingLimit| {
            session.node.pending_limits.handle_suspend(request).await
        })
        .route(async |session: Rc<Session>, request: RenewPendingLimit| {
            session.node.pending_limits.handle_renewal_request(request);
        })
        .route(stage::handle_update_credits)
        .route(stage::handle_poll_credit_recall)
        .route(repair_debt::handle_request_skips)
        .route(bind_handler(replica, floor_votes::handle_raise_floor))
        .route(async |session: Rc<Session>, request| {
            copies::handle_read_copy(&session.node, session.connection.peer().role, request).await
        })
        .route(bind_handler(replica, copies::handle_cache_copy))
        .route(bind_handler(&CopyServer::new(replica.clone()), copies::handle_read_through))
        .route(bind_handler(replica, inspect::handle_list_copies))
        .route(bind_handler(replica, inspect::handle_locate_block))
        .route(async |session: Rc<Session>, _: GetNodeReport| create_report(&session.node))
        .route(snapshot_usage::handle_measure_snapshots)
        .route(bind_handler(replica, inspect::handle_get_volume_usage));
    let router = membership::add_routes(repair::add_routes(router, replica), replica);
    node.changes.add_routes(node.purger.add_routes(node.rows.add_routes(router)))
}
