//! Keeps a row of the record table free for every key of this node's groups that it lacks (R16).
//!
//! `grantor` promises rows to the partners, and `holder` spends the rows that they have promised to
//! this node. A spent row stays free as an unconfirmed one until `confirmation` has counted the keys
//! that are still missing. `ledger` is the durable state. See `journal/row-grants.md`.

mod balance;
mod confirmation;
mod grantor;
mod holder;
mod ledger;

use qblock_rpc::Router;

pub(crate) use self::balance::RowClaim;
use self::confirmation::Confirmation;
pub(crate) use self::confirmation::run_row_confirmation;
use self::grantor::Grantor;
pub(crate) use self::grantor::run_row_grants;
use self::holder::Holder;
pub(crate) use self::holder::run_row_requests;
#[cfg(test)]
pub(crate) use self::ledger::HeldGrant;
pub(crate) use self::ledger::{LedgerChange, RowLedger};
use crate::context::NodeContext;
use crate::journal::Change;
use crate::service::Session;

#[derive(Default)]
pub(crate) struct Rows {
    grantor: Grantor,
    holder: Holder,
    confirmation: Confirmation,
}

impl NodeContext {
    /// Applies the recovered ledger. Call it before the node serves a request.
    pub fn restore_row_ledger(&self) {
        self.store.set_promised_rows(self.journal.row_ledger().count_promised_rows());
        self.restore_row_balances();
    }

    fn append_ledger_change(&self, change: LedgerChange) {
        self.journal.append(Change::Rows(change));
        self.store.set_promised_rows(self.journal.row_ledger().count_promised_rows());
    }
}

pub(crate) fn add_routes(router: Router<Session>) -> Router<Session> {
    router.route(holder::handle_grant_rows).route(grantor::handle_request_rows)
}
