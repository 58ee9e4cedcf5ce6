//! Totals since the gateway started.

use qblock_client::ClientCounters;
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct GatewayCounters {
    pub accepted_connection_count: u64,
    /// Includes the clients that TLS refused.
    pub failed_negotiation_count: u64,
    pub workers: Vec<WorkerCounters>,
}

#[derive(Clone, Debug, Serialize)]
pub struct WorkerCounters {
    pub nbd: NbdCounters,
    pub client: ClientCounters,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct NbdCounters {
    pub open_connection_count: u64,
    pub out_of_space_error_count: u64,
    pub permission_error_count: u64,
    pub other_error_count: u64,
}
