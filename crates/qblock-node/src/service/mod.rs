//! Request handlers, and the state that belongs to one connection.

mod accept;
mod acceptor;
mod admission;
mod announcements;
mod copies;
mod credits;
mod discard_queue;
mod expired_slots;
mod granted_rows;
mod growth;
mod inspect;
mod key_order;
mod leaderless_gateways;
mod new_keys;
mod patches;
mod predecessor;
mod read;
mod reserve;
mod retention;
mod session;
mod snapshot_usage;
mod space_queue;
mod stage;
mod state;
mod validation;
mod vote_queue;
mod witnesses;

use std::rc::Rc;

use qblock_protocol::message::link::ListConnectedGateways;
use qblock_protocol::message::session::StoreFence;
use qblock_protocol::message::traffic::{ListRepairedBytes, MeasureGrowth};
use qblock_rpc::Router;

pub(crate) use self::acceptor::Acceptor;
use self::announcements::Announcements;
use self::copies::CopyServer;
pub(crate) use self::copies::handle_verify_copy;
pub(crate) use self::expired_slots::{ExpiredSpace, ReservationLedger};
pub(crate) use self::inspect::handle_list_copies;
pub(crate) use self::session::Session;
use self::vote_queue::bind_vote_handler;
use crate::repair::cast_member_vote;
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::voted_sequences::VoteScope;

pub(crate) fn add_routes(router: Router<Session>, replica: &Rc<Replica>) -> Router<Session> {
    let announcements = Rc::new(Announcements::new(replica));
    leaderless_gateways::add_routes(router)
        .route(bind_handler(&announcements, Announcements::list_clients))
        .route(bind_handler(&announcements, Announcements::close_lost_announcements))
        .route(async move |session: Rc<Session>, request| {
            announcements.record_announcement(&session.connection, request)
        })
        .route(async |session: Rc<Session>, ListConnectedGateways| {
            session.acceptor.admission.list_connected_gateways()
        })
        .route(bind_handler(replica, state::handle_fetch_state))
        .route(bind_handler(replica, state::handle_fetch_entries))
        .route(async |session: Rc<Session>, request| {
            state::handle_push_state(&session.acceptor, session.connection.peer(), request).await
        })
        .route(async |session: Rc<Session>, StoreFence(request)| {
            state::handle_push_state(&session.acceptor, session.connection.peer(), request).await;
            cast_member_vote(&session.acceptor, VoteScope::AllPartners).await
        })
        .route(bind_handler(replica, witnesses::handle_store_on_witnesses))
        .route(bind_handler(replica, state::handle_push_signed_state))
        .route(async |session: Rc<Session>, request| {
            let peer = session.connection.peer();
            predecessor::handle_fence_predecessor(&session.acceptor, peer, request).await
        })
        .route(bind_handler(replica, read::handle_list_stripes))
        .route_with_responder(bind_vote_handler(read::handle_read))
        .route_with_responder(bind_vote_handler(read::handle_read_committed))
        .route_with_responder(bind_vote_handler(accept::handle_prepare))
        .route_with_responder(bind_vote_handler(accept::handle_accept))
        .route(accept::handle_commit)
        .route(stage::handle_stage)
        .route(stage::handle_release)
        .route(stage::handle_release_expired_slots)
        .route(stage::handle_update_credits)
        .route(stage::handle_poll_credit_recall)
        .route(stage::handle_poll_discard_queue)
        .route(async |session: Rc<Session>, request| {
            copies::handle_read_copy(&session.acceptor, session.connection.peer().role, request)
                .await
        })
        .route(bind_handler(replica, copies::handle_read_unverified_copy))
        .route(bind_handler(replica, copies::handle_cache_copy))
        .route(bind_handler(replica, copies::handle_verify_copy))
        .route(bind_handler(&CopyServer::new(replica.clone()), copies::handle_read_through))
        .route(bind_handler(replica, inspect::handle_list_copies))
        .route(bind_handler(replica, inspect::handle_locate_block))
        .route(bind_handler(replica, inspect::handle_get_volume_usage))
        .route(bind_handler(replica, async |replica: &Replica, ListRepairedBytes| {
            replica.activity.list_repaired_bytes()
        }))
        .route(async |session: Rc<Session>, MeasureGrowth| {
            session.acceptor.growth.measure_growth(&session.acceptor).await
        })
        .route(bind_handler(replica, snapshot_usage::handle_measure_snapshots))
}
