//! `/v1/schedules`.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use qblock_client::admin::{Admin, ScheduleStatus};
use qblock_protocol::message::control::ControlError;
use serde::Deserialize;
use utoipa::openapi::{AllOfBuilder, ObjectBuilder, Ref, Type};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{check_equal_values, create_once};
use crate::error::ApiResult;
use crate::extract::{Body, Name, Path, Query};
use crate::page::{Page, PoolPageQuery};
use crate::session::Session;

pub fn create_routes() -> OpenApiRouter {
    OpenApiRouter::new().routes(routes!(list_schedules)).routes(routes!(
        get_schedule,
        create_schedule,
        delete_schedule
    ))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct SchedulePath {
    #[param(schema_with = create_name_schema)]
    name: Name,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewSchedule {
    pool: Name,
    #[schema(minimum = 10, maximum = 316224000)]
    period_seconds: u64,
    /// Snapshots that each volume keeps.
    #[schema(minimum = 1, maximum = 1000)]
    keep_count: u32,
}

/// The names of its snapshots add a time to it.
fn create_name_schema() -> AllOfBuilder {
    let length_limit = ObjectBuilder::new().schema_type(Type::String).max_length(Some(100));
    AllOfBuilder::new().item(Ref::from_schema_name("Name")).item(length_limit)
}

async fn find_schedule(admin: &Admin, name: &str) -> ApiResult<Option<ScheduleStatus>> {
    Ok(admin.list_schedules().await?.into_iter().find(|schedule| schedule.name == name))
}

/// List the snapshot schedules.
#[utoipa::path(
    get, path = "/v1/schedules", params(PoolPageQuery),
    responses((status = OK, description = "One page", body = Page<ScheduleStatus>)),
)]
async fn list_schedules(
    session: Session,
    Query(query): Query<PoolPageQuery>,
) -> ApiResult<Json<Page<ScheduleStatus>>> {
    let handler = async move |admin: Admin| {
        admin.check_pool_access(query.pool.as_deref()).await?;
        query.select_page(admin.list_schedules().await?, |it| &it.name, |it| Some(&it.pool))
    };
    session.run_handler(handler).await.map(Json)
}

/// Get a schedule.
#[utoipa::path(
    get, path = "/v1/schedules/{name}", params(SchedulePath),
    responses((status = OK, description = "The schedule", body = ScheduleStatus)),
)]
async fn get_schedule(
    session: Session,
    Path(SchedulePath { name: Name(name) }): Path<SchedulePath>,
) -> ApiResult<Json<ScheduleStatus>> {
    let handler = async move |admin: Admin| {
        Ok(find_schedule(&admin, &name)
            .await?
            .ok_or(ControlError::ScheduleNotFound { name })?
            .into())
    };
    session.run_handler(handler).await
}

/// Create a schedule, unless it exists with these values.
#[utoipa::path(
    put, path = "/v1/schedules/{name}", params(SchedulePath), request_body = NewSchedule,
    responses(
        (status = CREATED, description = "Created", body = ScheduleStatus),
        (status = OK, description = "It exists", body = ScheduleStatus),
    ),
)]
async fn create_schedule(
    session: Session,
    Path(SchedulePath { name: Name(name) }): Path<SchedulePath>,
    Body(NewSchedule { pool: Name(pool), period_seconds, keep_count }): Body<NewSchedule>,
) -> ApiResult<(StatusCode, Json<ScheduleStatus>)> {
    let handler = async move |admin: Admin| {
        let find_equal = async || {
            let Some(schedule) = find_schedule(&admin, &name).await? else { return Ok(None) };
            let fields = [
                ("pool", schedule.pool == pool),
                ("period_seconds", schedule.period_seconds == period_seconds),
                ("keep_count", schedule.keep_count == keep_count),
            ];
            check_equal_values("schedule", &name, &fields).map(|()| Some(schedule))
        };
        let create =
            admin.create_schedule(&name, &pool, Duration::from_secs(period_seconds), keep_count);
        create_once(&admin, None, find_equal, create).await
    };
    session.run_handler(handler).await
}

/// Delete a schedule, and keep its snapshots.
#[utoipa::path(
    delete, path = "/v1/schedules/{name}", params(SchedulePath),
    responses((status = NO_CONTENT, description = "Deleted")),
)]
async fn delete_schedule(
    session: Session,
    Path(path): Path<SchedulePath>,
) -> ApiResult<StatusCode> {
    let handler = async move |admin: Admin| Ok(admin.delete_schedule(&path.name.0).await?);
    session.run_handler(handler).await.map(|()| StatusCode::NO_CONTENT)
}
