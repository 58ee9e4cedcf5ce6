//! The routes that decide who may write to a volume.

use axum::Json;
use axum::http::StatusCode;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::VolumeCommand;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::NamePath;
use super::volumes::{create_report, select_volume};
use crate::error::{ApiResult, ErrorCode, Failure};
use crate::extract::{Body, IfMatch, Name, Path, Query};
use crate::page::{Page, PageQuery};
use crate::report::{AccessReport, AttachmentReport, VolumeReport};
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(list_attachments))
        .routes(routes!(get_attachment, attach_volume, detach_volume))
        .routes(routes!(fail_over_volume))
        .routes(routes!(transfer_volume))
        .routes(routes!(unlock_volume))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct AttachmentPath {
    name: Name,
    gateway: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct DetachQuery {
    /// Stops the writer without its gateway's confirmation.
    #[serde(default)]
    force: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Failover {
    /// The gateway of the new guest.
    to: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Transfer {
    /// The gateway that may take over. The source's name withdraws the transfer.
    to: String,
    /// The gateway that runs the guest. If absent, the only one that can.
    from: Option<String>,
}

async fn find_attachment(admin: &Admin, name: &str, gateway: &str) -> ApiResult<AttachmentReport> {
    let attachments = AccessReport::new(&*admin.find_cached_volume(name).await?).attachments;
    attachments.into_iter().find(|attachment| attachment.gateway == gateway).ok_or_else(|| {
        Failure::new(
            ErrorCode::NotFound,
            format_args!("volume {name:?} is not attached to {gateway:?}"),
        )
    })
}

/// List a volume's attachments.
#[utoipa::path(
    get, path = "/v1/volumes/{name}/attachments", params(NamePath, PageQuery),
    responses((status = OK, description = "One page", body = Page<AttachmentReport>)),
)]
async fn list_attachments(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Query(query): Query<PageQuery>,
) -> ApiResult<Json<Page<AttachmentReport>>> {
    let handler = async move |admin: Admin| {
        let attachments = AccessReport::new(&*admin.find_cached_volume(&name).await?).attachments;
        Ok(query.select_page(attachments, |attachment| &attachment.gateway)?.into())
    };
    session.run_handler(handler).await
}

/// Get the export name that a gateway has for a volume.
#[utoipa::path(
    get, path = "/v1/volumes/{name}/attachments/{gateway}", params(AttachmentPath),
    responses((status = OK, description = "The attachment", body = AttachmentReport)),
)]
async fn get_attachment(
    session: Session,
    Path(AttachmentPath { name, gateway }): Path<AttachmentPath>,
) -> ApiResult<Json<AttachmentReport>> {
    let handler = async move |admin: Admin| find_attachment(&admin, &name.0, &gateway).await;
    session.run_handler(handler).await.map(Json)
}

/// Issue an export name to a gateway, unless it has one.
#[utoipa::path(
    put, path = "/v1/volumes/{name}/attachments/{gateway}", params(AttachmentPath, IfMatch),
    responses(
        (status = CREATED, description = "Issued", body = AttachmentReport),
        (status = OK, description = "It exists", body = AttachmentReport),
    ),
)]
async fn attach_volume(
    session: Session,
    Path(AttachmentPath { name: Name(name), gateway }): Path<AttachmentPath>,
    condition: IfMatch,
) -> ApiResult<(StatusCode, Json<AttachmentReport>)> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        let attachments = admin.find_cached_volume(&name).await?.attachments.clone();
        let id = admin.attach_volume(&name, &gateway, false).await?;
        let is_new = attachments.iter().all(|attachment| attachment.attachment_id != id);
        let report = AttachmentReport { export_name: id.format_export_name(&name), gateway };
        Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, report.into()))
    };
    session.run_handler(handler).await
}

/// Revoke a gateway's export name.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}/attachments/{gateway}", params(AttachmentPath, DetachQuery, IfMatch),
    responses((status = NO_CONTENT, description = "Revoked")),
)]
async fn detach_volume(
    session: Session,
    Path(AttachmentPath { name: Name(name), gateway }): Path<AttachmentPath>,
    Query(query): Query<DetachQuery>,
    condition: IfMatch,
) -> ApiResult<StatusCode> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        let volume = admin.find_cached_volume(&name).await?;
        // An ID is also valid on the destination of its transfer.
        let is_destination =
            !volume.attachments.is_empty() && volume.find_transfer_to(&gateway).is_some();
        if !is_destination && let Err(failure) = find_attachment(&admin, &name, &gateway).await {
            // A client that repeats the request takes a 404 for its completion.
            let volume_id = volume.volume_id;
            match query.force {
                true => admin.store_cached_fence(volume_id).await?,
                false => admin.store_cached_entries(Some(volume_id)).await?,
            }
            return Err(failure);
        }
        admin.detach_volume(&name, Some(&gateway), query.force).await?;
        Ok(StatusCode::NO_CONTENT)
    };
    session.run_handler(handler).await
}

/// Issue a new export name, and stop the present writer for good.
///
/// A repetition revokes the name that the first request has issued.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/failover", params(NamePath, IfMatch), request_body = Failover,
    responses((status = OK, description = "The new attachment", body = AttachmentReport)),
)]
async fn fail_over_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    condition: IfMatch,
    Body(Failover { to: gateway }): Body<Failover>,
) -> ApiResult<Json<AttachmentReport>> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        let id = admin.attach_volume(&name, &gateway, true).await?;
        Ok(AttachmentReport { export_name: id.format_export_name(&name), gateway }.into())
    };
    session.run_handler(handler).await
}

/// Permit one hand-over to another gateway, before a live migration.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/transfer", params(NamePath, IfMatch), request_body = Transfer,
    responses((status = OK, description = "The volume", body = VolumeReport)),
)]
async fn transfer_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    condition: IfMatch,
    Body(Transfer { to, from }): Body<Transfer>,
) -> ApiResult<Json<VolumeReport>> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        admin.transfer_volume(&name, from.as_deref(), &to).await?;
        create_report(&admin, &name).await
    };
    session.run_handler(handler).await
}

/// Let gateways write by bare name again, once their old guests are stopped.
#[utoipa::path(
    post, path = "/v1/volumes/{name}/unlock", params(NamePath, IfMatch),
    responses((status = OK, description = "The volume", body = VolumeReport)),
)]
async fn unlock_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    condition: IfMatch,
) -> ApiResult<Json<VolumeReport>> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        admin.change_volume(&name, VolumeCommand::Unlock).await?;
        create_report(&admin, &name).await
    };
    session.run_handler(handler).await
}
