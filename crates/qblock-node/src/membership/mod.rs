//! Registration, rollback detection and replica set changes.

#![allow(unused, clippy::todo)]

use std::rc::Rc;

use qblock_protocol::message::session::LogPosition;
use qblock_protocol::{GroupEntry, Member};
use qblock_rpc::Router;
use qblock_store::Recovery;
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::context::NodeContext;
use crate::service::Session;

#[derive(Clone, Debug, Default)]
pub struct MembershipConfig {}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Metadata {}

#[derive(Serialize, Deserialize)]
pub(crate) struct MetadataChange {}

impl Metadata {
    pub fn apply(&mut self, change: MetadataChange) {
        todo!()
    }
}

#[derive(Default)]
pub(crate) struct Membership {}

impl Membership {
    pub fn may_vote(&self, group: &GroupEntry) -> bool {
        todo!()
    }

    pub fn get_member(&self) -> Option<Member> {
        todo!()
    }

    pub fn get_position(&self) -> LogPosition {
        todo!()
    }

    pub fn is_relief_expected(&self) -> bool {
        todo!()
    }
}

pub(crate) async fn start(node: &Rc<NodeContext>, recovery: &Recovery) -> Result<(), NodeError> {
    todo!()
}

pub(crate) async fn run(node: Rc<NodeContext>) -> NodeError {
    todo!()
}

pub(crate) fn add_routes(router: Router<Session>) -> Router<Session> {
    todo!()
}
