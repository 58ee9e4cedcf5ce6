//! `/v1/volumes/NAME/snapshots`, and reverts.

use axum::Json;
use axum::http::{HeaderName, StatusCode, header};
use qblock_client::admin::Admin;
use qblock_protocol::message::control::{ControlError, TargetIdentity, VolumeCommand};
use qblock_protocol::{Snapshot, VolumeEntry};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::volumes::{create_report, select_volume};
use super::{NamePath, create_once};
use crate::error::ApiResult;
use crate::extract::{Body, IfMatch, Name, Path, Query};
use crate::page::{Page, PageQuery};
use crate::report::{SnapshotReport, VolumeReport};
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(list_snapshots))
        .routes(routes!(get_snapshot, create_snapshot, delete_snapshot))
        .routes(routes!(revert_volume))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct SnapshotPath {
    name: Name,
    snapshot: Name,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Revert {
    snapshot: Name,
    /// Reverts it even if it is attached or open, and locks the gateways of its clients.
    #[serde(default)]
    force: bool,
}

fn find_snapshot<'a>(volume: &'a VolumeEntry, name: &str) -> Result<&'a Snapshot, ControlError> {
    let create_error =
        || ControlError::SnapshotNotFound { name: volume.name.clone(), snapshot_name: name.into() };
    volume.find_snapshot(name).ok_or_else(create_error)
}

/// List a volume's snapshots.
#[utoipa::path(
    get, path = "/v1/volumes/{name}/snapshots", params(NamePath, PageQuery),
    responses((status = OK, description = "One page", body = Page<SnapshotReport>)),
)]
async fn list_snapshots(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Json<Page<SnapshotReport>>> {
    let handler = async move |admin: Admin| {
        let volume = admin.find_cached_volume(&name).await?;
        let page = query.select_page(volume.iter_live_snapshots().collect(), |it| &it.name)?;
        Ok(page.map_items(|snapshot| SnapshotReport::new(&admin, &volume, snapshot)).into())
    };
    session.run_handler(handler).await
}

/// Get a snapshot.
#[utoipa::path(
    get, path = "/v1/volumes/{name}/snapshots/{snapshot}", params(SnapshotPath),
    responses((status = OK, description = "The snapshot", body = SnapshotReport, headers(("ETag" = String)))),
)]
async fn get_snapshot(
    session: Session,
    Path(SnapshotPath { name, snapshot }): Path<SnapshotPath>,
) -> ApiResult<([(HeaderName, String); 1], Json<SnapshotReport>)> {
    let handler = async move |admin: Admin| {
        let volume = admin.find_cached_volume(&name.0).await?;
        let report = SnapshotReport::new(&admin, &volume, find_snapshot(&volume, &snapshot.0)?);
        Ok(([(header::ETAG, report.etag.clone())], report.into()))
    };
    session.run_handler(handler).await
}

/// Take a crash-consistent snapshot, unless it exists.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/snapshots/{snapshot}", params(SnapshotPath),
    responses(
        (status = CREATED, description = "Created", body = SnapshotReport),
        (status = OK, description = "It exists", body = SnapshotReport),
    ),
)]
async fn create_snapshot(
    session: Session,
    Path(SnapshotPath { name: Name(name), snapshot: Name(snapshot_name) }): Path<SnapshotPath>,
) -> ApiResult<(StatusCode, Json<SnapshotReport>)> {
    let handler = async move |admin: Admin| {
        let find_equal = async || {
            let volume = admin.find_cached_volume(&name).await?;
            Ok(volume
                .find_snapshot(&snapshot_name)
                .map(|it| SnapshotReport::new(&admin, &volume, it)))
        };
        let command = VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.clone() };
        create_once(&admin, Some(&name), find_equal, admin.change_volume(&name, command)).await
    };
    session.run_handler(handler).await
}

/// Delete a snapshot that has no clones.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/snapshots/{snapshot}", params(SnapshotPath, IfMatch),
    responses((status = NO_CONTENT, description = "Deleted")),
)]
async fn delete_snapshot(
    session: Session,
    Path(SnapshotPath { name: Name(name), snapshot: Name(snapshot_name) }): Path<SnapshotPath>,
    condition: IfMatch,
) -> ApiResult<StatusCode> {
    let handler = async move |admin: Admin| {
        let volume = admin.find_cached_volume(&name).await?;
        let target = TargetIdentity::new(&volume, Some(find_snapshot(&volume, &snapshot_name)?));
        let admin = admin.with_expected_target(condition.check_target(target)?);
        admin.change_volume(&name, VolumeCommand::DeleteSnapshot { snapshot_name }).await?;
        Ok(StatusCode::NO_CONTENT)
    };
    session.run_handler(handler).await
}

/// Reset a volume's content to a snapshot.
///
/// A repetition also discards what was written since the first request.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/revert", params(NamePath, IfMatch), request_body = Revert,
    responses((status = OK, description = "The reverted volume", body = VolumeReport)),
)]
async fn revert_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    condition: IfMatch,
    Body(Revert { snapshot: Name(snapshot_name), force }): Body<Revert>,
) -> ApiResult<Json<VolumeReport>> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        admin
            .change_volume(&name, VolumeCommand::Revert { snapshot_name, is_forced: force })
            .await?;
        create_report(&admin, &name).await
    };
    session.run_handler(handler).await
}
