//! The gateways that reach this node and no leader, which `maintenance check` cannot ask for their links.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::message::link::{AnnounceLeaderlessGateway, ListLeaderlessGateways};
use qblock_rpc::{Router, ServerConnection};

use super::Session;

pub(super) fn add_routes(router: Router<Session>) -> Router<Session> {
    let announcements = Rc::<RefCell<Vec<(ServerConnection, String)>>>::default();
    let listed = Rc::clone(&announcements);
    router
        .route(async move |session: Rc<Session>, AnnounceLeaderlessGateway { name }| {
            let mut announcements = announcements.borrow_mut();
            announcements.retain(|(other, _)| !other.is_closed() && *other != session.connection);
            announcements.push((session.connection.clone(), name));
        })
        .route(async move |_, ListLeaderlessGateways| {
            (listed.borrow().iter())
                .filter(|(connection, _)| !connection.is_closed())
                .map(|(_, name)| name.clone())
                .collect::<BTreeSet<_>>()
        })
}
