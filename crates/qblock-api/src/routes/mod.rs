//! The routes, and the OpenAPI document that utoipa derives from them.

mod attachments;
mod pools;
mod schedules;
mod snapshots;
mod status;
mod trash;
mod volumes;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::IntoResponse;
use axum::{Extension, Json, Router};
use qblock_client::admin::{Admin, AdminError};
use serde::Deserialize;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::{ApiResult, ErrorCode, Failure};
use crate::extract::{MAX_BODY_BYTES, Name};
use crate::undeclared::refuse_undeclared_parts;

#[derive(OpenApi)]
#[openapi(info(title = "qblock", description = "Manages a qblock cluster."))]
#[openapi(components(schemas(Failure, Name)))]
struct Document;

#[derive(Clone)]
struct DocumentJson(Bytes);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct NamePath {
    name: Name,
}

pub fn create_router() -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(get_document))
        .merge(status::create_routes())
        .merge(volumes::create_routes())
        .merge(snapshots::create_routes())
        .merge(attachments::create_routes())
        .merge(pools::create_routes())
        .merge(schedules::create_routes())
        .merge(trash::create_routes())
        .split_for_parts();
    let content = Content::new(Some(Ref::from_schema_name("Failure")));
    let failure =
        ResponseBuilder::new().description("A failure").content("application/json", content);
    let failure = failure.build();
    for item in document.paths.paths.values_mut() {
        let operations =
            [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            let responses = ["4XX", "5XX"].map(|status| (status.into(), failure.clone().into()));
            operation.responses.responses.extend(responses);
        }
    }
    let json = Bytes::from(document.to_json().expect("every key is a string"));
    router
        .route_layer(from_fn_with_state(Arc::new(document.paths), refuse_undeclared_parts))
        .fallback(async || Failure::new(ErrorCode::NotFound, "no such route; see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            Failure::new(ErrorCode::MethodNotAllowed, "the Allow header lists this route's methods")
        })
        .layer(Extension(DocumentJson(json)))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}

/// Get this document.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, description = "The document", body = Object)))]
async fn get_document(Extension(DocumentJson(json)): Extension<DocumentJson>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], json)
}

/// Implements a `PUT`: runs `create` unless `find_equal` finds the object in the cached state with the
/// requested values. `find_equal` fails if it has others. `volume_name` is the entry that holds the object,
/// and `None` stands for the pools.
///
/// A request that is repeated after any failure thus has one effect, without a key that could expire.
async fn create_once<T>(
    admin: &Admin,
    volume_name: Option<&str>,
    find_equal: impl AsyncFn() -> ApiResult<Option<T>>,
    create: impl Future<Output = Result<(), AdminError>>,
) -> ApiResult<(StatusCode, Json<T>)> {
    let report = match find_equal().await? {
        Some(report) => report,
        None => match create.await.map_err(Failure::from) {
            Ok(()) => {
                let message = "it was created, and has been deleted since";
                let report =
                    find_equal().await?.ok_or(Failure::new(ErrorCode::NotFound, message))?;
                return Ok((StatusCode::CREATED, report.into()));
            }
            // A concurrent request can have created it.
            Err(failure) if failure.code() == ErrorCode::AlreadyExists => {
                admin.merge_leader_state().await?;
                find_equal().await?.ok_or(failure)?
            }
            Err(failure) => return Err(failure),
        },
    };
    let volume_id =
        volume_name.and_then(|name| Some(admin.cluster().state().find_volume(name)?.volume_id));
    admin.store_cached_entries(volume_id).await?;
    Ok((StatusCode::OK, report.into()))
}

/// Fails with the name of the first field for which `is_equal` is false.
fn check_equal_values(kind: &str, name: &str, fields: &[(&str, bool)]) -> ApiResult<()> {
    match fields.iter().find(|(_, is_equal)| !is_equal) {
        Some((field, _)) => Err(Failure::new(
            ErrorCode::AlreadyExists,
            format_args!("{kind} {name:?} already exists, with another value of {field}"),
        )),
        None => Ok(()),
    }
}
