//! `/v1/status`.

use axum::Json;
use qblock_client::admin::{Admin, Health, NodeState, Status};
use qblock_protocol::message::control::ClientAction;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::ApiResult;
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(get_status))
}

/// The main fields of `qblock status --json`. Its sizes count each block once, and are null while unknown.
#[derive(Serialize, ToSchema)]
struct StatusReport {
    health: Health,
    /// Why `health` is not ok, most severe first.
    reasons: Vec<String>,
    stored_bytes: Option<u64>,
    free_bytes: Option<u64>,
    usable_bytes: Option<u64>,
    volume_count: usize,
    nodes: Vec<NodeReport>,
    /// The running ones.
    gateways: Vec<String>,
    down_gateways: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct NodeReport {
    name: String,
    state: NodeState,
    host: String,
    rack: String,
    quota_bytes: u64,
    used_bytes: u64,
}

/// Get the cluster's health and space. An operator may not.
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = OK, description = "The status", body = StatusReport)),
)]
async fn get_status(session: Session) -> ApiResult<Json<StatusReport>> {
    let handler = async |admin: Admin| {
        admin.check_action(ClientAction::InspectCluster).await?;
        Ok(admin.fetch_status().await?)
    };
    let Status { health, reasons, capacity, volume_count, nodes, gateways, down_gateways, .. } =
        session.run_handler(handler).await?;
    let nodes = nodes.into_iter().map(|node| NodeReport {
        name: node.name,
        state: node.state,
        host: node.host,
        rack: node.rack,
        quota_bytes: node.quota_bytes,
        used_bytes: node.used_bytes,
    });
    Ok(Json(StatusReport {
        health,
        reasons,
        stored_bytes: capacity.stored_bytes,
        free_bytes: capacity.free_bytes,
        usable_bytes: capacity.usable_bytes,
        volume_count,
        nodes: nodes.collect(),
        gateways,
        down_gateways,
    }))
}
