//! `/v1/volumes`.

use axum::Json;
use axum::http::{HeaderName, StatusCode, header};
use qblock_client::admin::Admin;
use qblock_console::units::SnapshotName;
use qblock_protocol::message::control::{
    AdminCommand, ControlError, TargetIdentity, VolumeCommand,
};
use serde::Deserialize;
use serde_json::{Map, Value};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{NamePath, check_equal_values, create_once};
use crate::error::ApiResult;
use crate::extract::{
    Body, IfMatch, Name, Path, Query, create_argument_failure, deserialize_nullable,
};
use crate::page::{Page, PoolPageQuery};
use crate::report::VolumeReport;
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_volumes)).routes(routes!(
        get_volume,
        create_volume,
        change_volume,
        delete_volume
    ))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct EmptyVolume {
    #[schema(minimum = 1, maximum = 140737488355328_u64)]
    size_bytes: u64,
    /// An operator of one pool can omit it.
    pool: Option<Name>,
    #[serde(default)]
    multi_attach: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ClonedVolume {
    /// `NAME@SNAPSHOT`.
    #[schema(pattern = r"^[^@\s][^@]*@[^@\s][^@]*$")]
    parent: String,
    /// If absent, the parent's pool. If null, none.
    #[serde(default, deserialize_with = "deserialize_nullable")]
    #[schema(value_type = Option<Name>)]
    pool: Option<Option<Name>>,
    #[serde(default)]
    multi_attach: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(untagged, try_from = "Map<String, Value>")]
enum NewVolume {
    Empty(EmptyVolume),
    Clone(ClonedVolume),
}

/// Unlike the derived implementation, this names the invalid field.
impl TryFrom<Map<String, Value>> for NewVolume {
    type Error = serde_json::Error;

    fn try_from(fields: Map<String, Value>) -> Result<Self, Self::Error> {
        match fields.contains_key("parent") {
            true => serde_json::from_value(fields.into()).map(Self::Clone),
            false => serde_json::from_value(fields.into()).map(Self::Empty),
        }
    }
}

/// Absent values stay as they are.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct VolumeChange {
    /// A volume can only grow.
    #[schema(minimum = 1, maximum = 140737488355328_u64)]
    size_bytes: Option<u64>,
    /// Closes the NBD connections that were told an earlier size.
    #[serde(default)]
    reconnect: bool,
    /// 0 removes the limit.
    max_iops: Option<u64>,
    /// Bytes per second, at least 65536. 0 removes the limit.
    #[schema(schema_with = crate::extract::create_byte_limit_schema)]
    max_bandwidth: Option<u64>,
    /// Null takes the volume out of its pool.
    #[serde(default, deserialize_with = "deserialize_nullable")]
    #[schema(value_type = Option<Name>)]
    pool: Option<Option<Name>>,
    /// A protected volume refuses every deletion.
    protected: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct DeletionQuery {
    /// Deletes it even if it is attached or open.
    #[serde(default)]
    force: bool,
    /// Bypasses the pool's trash.
    #[serde(default)]
    permanent: bool,
}

/// Returns an `Admin` whose commands fail unless `name` still belongs to the volume that `condition` names.
pub async fn select_volume(admin: &Admin, name: &str, condition: &IfMatch) -> ApiResult<Admin> {
    let volume = admin.find_cached_volume(name).await?;
    Ok(admin.with_expected_target(condition.check_target(TargetIdentity::new(&volume, None))?))
}

pub async fn create_report(admin: &Admin, name: &str) -> ApiResult<Json<VolumeReport>> {
    let volume = admin.find_cached_volume(name).await?;
    Ok(VolumeReport::new(&admin.cluster().state(), &volume).into())
}

/// List the volumes.
#[utoipa::path(
    get, path = "/v1/volumes", params(PoolPageQuery),
    responses((status = OK, description = "One page", body = Page<VolumeReport>)),
)]
async fn list_volumes(
    session: Session,
    Query(query): Query<PoolPageQuery>,
) -> ApiResult<Json<Page<VolumeReport>>> {
    let handler = async move |admin: Admin| {
        admin.check_pool_access(query.pool.as_deref()).await?;
        let page =
            query.select_page(admin.list_cached_volumes(), |it| &it.name, |it| it.pool.as_ref())?;
        Ok(page.map_items(|volume| VolumeReport::new(&admin.cluster().state(), &volume)).into())
    };
    session.run_handler(handler).await
}

/// Get a volume.
#[utoipa::path(
    get, path = "/v1/volumes/{name}", params(NamePath),
    responses((status = OK, description = "The volume", body = VolumeReport, headers(("ETag" = String)))),
)]
async fn get_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
) -> ApiResult<([(HeaderName, String); 1], Json<VolumeReport>)> {
    let report = session.run_handler(async move |admin| create_report(&admin, &name).await).await?;
    Ok(([(header::ETAG, report.etag.clone())], report))
}

/// Create a volume or a clone, unless it exists with these values.
#[utoipa::path(
    put, path = "/v1/volumes/{name}", params(NamePath), request_body = NewVolume,
    responses(
        (status = CREATED, description = "Created", body = VolumeReport),
        (status = OK, description = "It exists", body = VolumeReport),
    ),
)]
async fn create_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Body(request): Body<NewVolume>,
) -> ApiResult<(StatusCode, [(HeaderName, String); 1], Json<VolumeReport>)> {
    let (size_bytes, parent, pool, is_multi_attach) = match request {
        NewVolume::Empty(it) => (Some(it.size_bytes), None, it.pool.map(Some), it.multi_attach),
        NewVolume::Clone(it) => {
            let parent: SnapshotName = it.parent.parse().map_err(create_argument_failure)?;
            (None, Some(parent), it.pool, it.multi_attach)
        }
    };
    let pool = pool.map(|pool| pool.map(|Name(name)| name));
    let handler = async move |admin: Admin| {
        let parent_name = parent.as_ref().map(|it| format!("{}@{}", it.volume, it.snapshot));
        let find_equal = async || {
            let volume = admin.cluster().state().find_volume(&name).cloned();
            let volume = volume.filter(|it| {
                admin.can_access_volume(it) && !it.is_deleting() && it.trash.is_none()
            });
            let Some(volume) = volume else { return Ok(None) };
            if volume.is_incomplete {
                return Err(ControlError::VolumeIncomplete { name: name.clone() }.into());
            }
            let report = VolumeReport::new(&admin.cluster().state(), &volume);
            let fields = [
                ("parent", report.parent == parent_name),
                ("size_bytes", size_bytes.is_none_or(|it| it == volume.size_bytes)),
                ("pool", pool.as_ref().is_none_or(|it| *it == volume.pool)),
                ("multi_attach", is_multi_attach == volume.is_multi_attach),
            ];
            check_equal_values("volume", &name, &fields).map(|()| Some(report))
        };
        let create = async {
            let Some(SnapshotName { volume, snapshot }) = &parent else {
                let (name, size_bytes) = (name.clone(), size_bytes.unwrap_or(0));
                let command = AdminCommand::CreateVolume {
                    name,
                    size_bytes,
                    is_multi_attach,
                    is_incomplete: false,
                };
                return admin.run_command_in_pool(command, pool.clone().flatten()).await.map(drop);
            };
            admin.clone_snapshot(volume, snapshot, &name, is_multi_attach, pool.clone()).await
        };
        let (status, report) = create_once(&admin, Some(&name), find_equal, create).await?;
        Ok((status, [(header::ETAG, report.etag.clone())], report))
    };
    session.run_handler(handler).await
}

/// Grow a volume, or change its limits, pool or protection.
///
/// These are separate changes. After a failure, repeat the request.
#[utoipa::path(
    patch, path = "/v1/volumes/{name}", params(NamePath, IfMatch), request_body = VolumeChange,
    responses((status = OK, description = "The changed volume", body = VolumeReport)),
)]
async fn change_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    condition: IfMatch,
    Body(change): Body<VolumeChange>,
) -> ApiResult<Json<VolumeReport>> {
    let VolumeChange { size_bytes, reconnect, max_iops, max_bandwidth, pool, protected } = change;
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        let has_setting = max_iops.or(max_bandwidth).is_some() || pool.is_some();
        let pool = pool.map(|pool| pool.map(|Name(name)| name));
        let commands = [
            has_setting.then_some(VolumeCommand::Set { max_iops, max_bandwidth, pool }),
            size_bytes.map(|size_bytes| VolumeCommand::Resize { size_bytes }),
            reconnect.then_some(VolumeCommand::RequestReconnection),
        ];
        for command in commands.into_iter().flatten() {
            admin.change_volume(&name, command).await?;
        }
        if let Some(is_protected) = protected {
            admin.set_protected(&name, is_protected).await?;
        }
        create_report(&admin, &name).await
    };
    session.run_handler(handler).await
}

/// Delete a volume and its snapshots, or move it to its pool's trash.
#[utoipa::path(
    delete, path = "/v1/volumes/{name}", params(NamePath, DeletionQuery, IfMatch),
    responses((status = NO_CONTENT, description = "Deleted")),
)]
async fn delete_volume(
    session: Session,
    Path(NamePath { name: Name(name) }): Path<NamePath>,
    Query(query): Query<DeletionQuery>,
    condition: IfMatch,
) -> ApiResult<StatusCode> {
    let handler = async move |admin: Admin| {
        let admin = select_volume(&admin, &name, &condition).await?;
        admin.delete_volume(&name, query.force, query.permanent).await?;
        Ok(StatusCode::NO_CONTENT)
    };
    session.run_handler(handler).await
}
