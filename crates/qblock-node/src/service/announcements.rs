//! The open volumes of clients that cannot report them to the controllers. They are kept in memory,
//! so a full disk accepts them, and the clients repeat them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::session::{
    AnnounceOpenVolumes, CloseLostAnnouncements, ListAnnouncedClients,
};
use qblock_protocol::{Holder, Role};
use qblock_rpc::ServerConnection;

use crate::replica::Replica;

type AnnouncementTable = RefCell<BTreeMap<Holder, (ServerConnection, AnnounceOpenVolumes)>>;

pub(super) struct Announcements {
    replica: Rc<Replica>,
    by_session: Rc<AnnouncementTable>,
}

impl Announcements {
    pub fn new(replica: &Rc<Replica>) -> Self {
        let by_session = Rc::<AnnouncementTable>::default();
        let observed = (Rc::downgrade(replica), Rc::clone(&by_session));
        // An announcement that a gateway's return has ended must not count again after its next stop.
        replica.cluster.add_state_observer(move |update| {
            if let Some(replica) = observed.0.upgrade().filter(|_| update.gateways.is_some()) {
                Self { replica, by_session: Rc::clone(&observed.1) }.remove_invalid_announcements();
            }
        });
        Self { replica: Rc::clone(replica), by_session }
    }

    fn remove_invalid_announcements(&self) {
        self.by_session
            .borrow_mut()
            .retain(|_, (connection, other)| self.is_valid(connection, other));
    }

    pub fn record_announcement(&self, connection: &ServerConnection, request: AnnounceOpenVolumes) {
        let mut by_session = self.by_session.borrow_mut();
        match by_session.get(&request.holder) {
            Some((_, previous)) if previous.sequence >= request.sequence => return,
            Some(_) => {}
            None => by_session.retain(|_, (connection, other)| self.is_valid(connection, other)),
        }
        by_session.insert(request.holder.clone(), (connection.clone(), request));
    }

    pub async fn list_clients(&self, request: ListAnnouncedClients) -> Vec<String> {
        (self.by_session.borrow().values())
            .filter(|(connection, announcement)| {
                announcement.targets.get(&request.volume_id) >= Some(&request.target)
                    && self.is_valid(connection, announcement)
            })
            .map(|(_, announcement)| announcement.holder.name.clone())
            .collect()
    }

    pub async fn close_lost_announcements(&self, request: CloseLostAnnouncements) {
        for (connection, announcement) in self.by_session.borrow_mut().values_mut() {
            if connection.is_closed() {
                announcement.targets.remove(&request.volume_id);
            }
        }
    }

    /// The end of a connection is no evidence that a client has exited, and a gateway's guests outlive its process.
    /// The controllers themselves await a gateway that they know, unless it has recorded its stop.
    fn is_valid(&self, connection: &ServerConnection, announcement: &AnnounceOpenVolumes) -> bool {
        if !connection.is_closed() {
            return true;
        }
        let (state, peer) = (self.replica.cluster.state(), connection.peer());
        let table = &state.gateways().value;
        let is_awaited =
            table.names.contains(&peer.name) && !table.stopped_names.contains(&peer.name);
        announcement.is_unreported
            && announcement.targets.keys().any(|&volume_id| !state.is_volume_deleted(volume_id))
            && !state.revocations().contains(peer.role, &peer.name)
            && !(peer.role == Role::Gateway && is_awaited)
    }
}
