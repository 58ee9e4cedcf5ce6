//! `/v1/pools`.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use qblock_client::admin::{Admin, AdminError, PoolSummary};
use qblock_protocol::message::control::{AdminCommand, ControlError, PoolCommand};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{NamePath, check_equal_values, create_once};
use crate::error::ApiResult;
use crate::extract::{Body, Name, Path, Query, create_byte_limit_schema};
use crate::page::{Page, PageQuery};
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_pools)).routes(routes!(
        get_pool,
        create_pool,
        change_pool,
        delete_pool
    ))
}

/// Sizes count one copy of each block.
#[derive(Serialize, ToSchema)]
struct PoolReport {
    name: String,
    quota_bytes: Option<u64>,
    /// Null until a node has reported to the present leader.
    used_bytes: Option<u64>,
    /// Whether the gateways refuse new blocks.
    is_full: bool,
    volume_count: u64,
    /// Null if the pool has no trash.
    trash_retention_seconds: Option<u64>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPool {
    #[schema(schema_with = create_byte_limit_schema)]
    #[serde(default)]
    quota_bytes: Option<u64>,
}

/// Absent values stay as they are.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PoolChange {
    #[schema(schema_with = create_byte_limit_schema)]
    #[serde(default)]
    quota_bytes: Option<u64>,
    /// Time for which a deleted volume can be restored. 0 makes deletions permanent.
    #[schema(maximum = 316224000)]
    trash_retention_seconds: Option<u64>,
}

async fn fetch_reports(admin: &Admin) -> ApiResult<Vec<PoolReport>> {
    let pools = admin.list_pools().await?.into_iter();
    let reports = pools.map(|PoolSummary { status: pool, trash_retention_seconds }| PoolReport {
        trash_retention_seconds,
        name: pool.name,
        quota_bytes: pool.quota_bytes,
        used_bytes: pool.used_bytes,
        is_full: pool.is_full,
        volume_count: pool.volume_count,
    });
    Ok(reports.collect())
}

async fn find_report(admin: &Admin, name: &str) -> ApiResult<Option<PoolReport>> {
    Ok(fetch_reports(admin).await?.into_iter().find(|pool| pool.name == name))
}

async fn fetch_report(admin: &Admin, name: String) -> ApiResult<Json<PoolReport>> {
    admin.check_pool_access(Some(&name)).await?;
    Ok(find_report(admin, &name).await?.ok_or(ControlError::PoolNotFound { name })?.into())
}

async fn run_command(admin: &Admin, name: &str, command: PoolCommand) -> Result<(), AdminError> {
    admin.run_command(AdminCommand::Pool { name: name.into(), command }).await.map(drop)
}

/// List the pools.
#[utoipa::path(
    get, path = "/v1/pools", params(PageQuery),
    responses((status = OK, description = "One page", body = Page<PoolReport>)),
)]
async fn list_pools(
    session: Session,
    Query(query): Query<PageQuery>,
) -> ApiResult<Json<Page<PoolReport>>> {
    let pools = session.run_handler(async |admin| fetch_reports(&admin).await).await?;
    query.select_page(pools, |pool| &pool.name).map(Json)
}

/// Get a pool.
#[utoipa::path(
    get, path = "/v1/pools/{name}", params(NamePath),
    responses((status = OK, description = "The pool", body = PoolReport)),
)]
async fn get_pool(session: Session, Path(path): Path<NamePath>) -> ApiResult<Json<PoolReport>> {
    session.run_handler(async move |admin| fetch_report(&admin, path.name.0).await).await
}

/// Create a pool, unless it exists with this quota.
#[utoipa::path(
    put, path = "/v1/pools/{name}", params(NamePath), request_body(content = Option<NewPool>),
    responses(
        (status = CREATED, description = "Created", body = PoolReport),
        (status = OK, description = "It exists", body = PoolReport),
    ),
)]
async fn create_pool(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Body(request): Body<Option<NewPool>>,
) -> ApiResult<(StatusCode, Json<PoolReport>)> {
    let quota_bytes = request.and_then(|pool| pool.quota_bytes).unwrap_or(0);
    let handler = async move |admin: Admin| {
        let find_equal = async || {
            let report = find_report(&admin, &name).await?;
            let is_equal =
                report.as_ref().is_none_or(|it| it.quota_bytes.unwrap_or(0) == quota_bytes);
            check_equal_values("pool", &name, &[("quota_bytes", is_equal)]).map(|()| report)
        };
        let create = run_command(&admin, &name, PoolCommand::Create { quota_bytes });
        create_once(&admin, None, find_equal, create).await
    };
    session.run_handler(handler).await
}

/// Change a pool's quota or trash retention.
#[utoipa::path(
    patch, path = "/v1/pools/{name}", params(NamePath), request_body = PoolChange,
    responses((status = OK, description = "The changed pool", body = PoolReport)),
)]
async fn change_pool(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Body(change): Body<PoolChange>,
) -> ApiResult<Json<PoolReport>> {
    let retention = change.trash_retention_seconds.map(Duration::from_secs);
    let commands = [
        change.quota_bytes.map(|quota_bytes| PoolCommand::SetQuota { quota_bytes }),
        retention.map(|retention| PoolCommand::SetTrashRetention { retention }),
    ];
    let handler = async move |admin: Admin| {
        for command in commands.into_iter().flatten() {
            run_command(&admin, &name, command).await?;
        }
        fetch_report(&admin, name).await
    };
    session.run_handler(handler).await
}

/// Delete a pool that has no volumes.
#[utoipa::path(
    delete, path = "/v1/pools/{name}", params(NamePath),
    responses((status = NO_CONTENT, description = "Deleted")),
)]
async fn delete_pool(session: Session, Path(path): Path<NamePath>) -> ApiResult<StatusCode> {
    let handler =
        async move |admin: Admin| Ok(run_command(&admin, &path.name.0, PoolCommand::Delete).await?);
    session.run_handler(handler).await.map(|()| StatusCode::NO_CONTENT)
}
