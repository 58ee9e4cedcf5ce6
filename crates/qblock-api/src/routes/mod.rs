//! The routes, and the OpenAPI document that utoipa derives from them.

mod attachments;
mod pools;
mod schedules;
mod snapshots;
mod status;
mod trash;
mod volumes;

use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
use axum::http::{StatusCode, header};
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
/// requested values. `find_equal` fails if it has others.
///
/// A request that is repeated after any failure thus has one effect, without a key that could expire.
async fn create_once<T>(
    admin: &Admin,
    find_equal: impl AsyncFn() -> ApiResult<Option<T>>,
    create: impl Future<Output = Result<(), AdminError>>,
) -> ApiResult<(StatusCode, Json<T>)> {
    if let Some(report) = find_equal().await? {
        return Ok((StatusCode::OK, report.into()));
    }
    let failure = create.await.err().map(Failure::from);
    match &failure {
        // A concurrent request has created it.
        Some(failure) if failure.code() == ErrorCode::AlreadyExists => {
            admin.merge_leader_state().await?
        }
        Some(failure) => return Err(failure.clone()),
        None => {}
    }
    match (find_equal().await?, failure) {
        (Some(report), None) => Ok((StatusCode::CREATED, report.into())),
        (Some(report), Some(_)) => Ok((StatusCode::OK, report.into())),
        (None, Some(failure)) => Err(failure),
        (None, None) => {
            Err(Failure::new(ErrorCode::NotFound, "it was created, and has been deleted since"))
        }
    }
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
