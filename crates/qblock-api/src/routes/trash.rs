//! `/v1/trash`. A volume in the trash is named by its identifier, which is never reused.

use axum::Json;
use axum::http::StatusCode;
use qblock_client::admin::{Admin, AdminError, TrashedVolume};
use qblock_protocol::VolumeId;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::volumes::create_report;
use crate::error::ApiResult;
use crate::extract::{Body, Name, Path, Query};
use crate::page::{Page, PoolPageQuery};
use crate::report::VolumeReport;
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(list_trash))
        .routes(routes!(purge_volume))
        .routes(routes!(restore_volume))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct TrashPath {
    #[param(value_type = u32, maximum = 4294967295_u32)]
    volume_id: VolumeId,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Restoration {
    /// The volume's new name, which can be its former one.
    name: Name,
}

/// List the deleted volumes that can be restored.
#[utoipa::path(
    get, path = "/v1/trash", params(PoolPageQuery),
    responses((status = OK, description = "One page", body = Page<TrashedVolume>)),
)]
async fn list_trash(
    session: Session,
    Query(query): Query<PoolPageQuery>,
) -> ApiResult<Json<Page<TrashedVolume>>> {
    let handler = async move |admin: Admin| {
        admin.check_pool_access(query.pool.as_deref()).await?;
        query.select_page(admin.list_trash().await?, |it| &it.trash_name, |it| it.pool.as_ref())
    };
    session.run_handler(handler).await.map(Json)
}

/// Delete a volume in the trash for good.
#[utoipa::path(
    delete, path = "/v1/trash/{volume_id}", params(TrashPath),
    responses((status = NO_CONTENT, description = "Purged")),
)]
async fn purge_volume(session: Session, Path(path): Path<TrashPath>) -> ApiResult<StatusCode> {
    let handler = async move |admin: Admin| Ok(admin.purge_volume(path.volume_id).await?);
    session.run_handler(handler).await.map(|()| StatusCode::NO_CONTENT)
}

/// Take a volume out of the trash, unless it already has this name.
#[utoipa::path(
    post, path = "/v1/trash/{volume_id}/restore", params(TrashPath), request_body = Restoration,
    responses((status = OK, description = "The restored volume", body = VolumeReport)),
)]
async fn restore_volume(
    session: Session,
    Path(TrashPath { volume_id }): Path<TrashPath>,
    Body(Restoration { name: Name(name) }): Body<Restoration>,
) -> ApiResult<Json<VolumeReport>> {
    let handler = async move |admin: Admin| {
        let is_restored = || {
            (admin.cluster().state().get_volume(volume_id))
                .is_some_and(|volume| volume.name == name && volume.trash.is_none())
        };
        if !is_restored() {
            match admin.restore_volume(volume_id, &name).await {
                Ok(()) => return create_report(&admin, &name).await,
                // A concurrent request can have restored it.
                Err(AdminError::Refused(refusal)) => {
                    admin.merge_leader_state().await?;
                    if !is_restored() {
                        return Err(refusal.into());
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        admin.store_cached_entries(Some(volume_id)).await?;
        create_report(&admin, &name).await
    };
    session.run_handler(handler).await
}
