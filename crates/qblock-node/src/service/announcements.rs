//! The open volumes of clients that cannot report them to the controllers. They are kept in memory,
//! so a full disk accepts them, and the clients repeat them.

use std::cell::RefCell;
use std::collections::BTreeMap;

use qblock_protocol::Holder;
use qblock_protocol::message::session::{AnnounceOpenVolumes, ListAnnouncedClients};
use qblock_rpc::ServerConnection;

#[derive(Default)]
pub(super) struct Announcements {
    by_session: RefCell<BTreeMap<Holder, (ServerConnection, AnnounceOpenVolumes)>>,
}

impl Announcements {
    pub fn record_announcement(&self, connection: &ServerConnection, request: AnnounceOpenVolumes) {
        let mut by_session = self.by_session.borrow_mut();
        match by_session.get(&request.holder) {
            Some((_, previous)) if previous.sequence >= request.sequence => return,
            Some(_) => {}
            None => by_session.retain(|_, (connection, _)| !connection.is_closed()),
        }
        by_session.insert(request.holder.clone(), (connection.clone(), request));
    }

    pub async fn list_clients(&self, request: ListAnnouncedClients) -> Vec<String> {
        (self.by_session.borrow().values())
            .filter(|(connection, announcement)| {
                !connection.is_closed()
                    && announcement.targets.get(&request.volume_id) >= Some(&request.target)
            })
            .map(|(_, announcement)| announcement.holder.name.clone())
            .collect()
    }
}
