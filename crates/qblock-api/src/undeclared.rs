//! Refuses the parts of a request that its operation does not declare, and would therefore ignore.

use std::sync::Arc;

use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Operation, ParameterIn, Paths};

use crate::error::ApiResult;
use crate::extract::{Body, Query, create_argument_failure};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

/// An operation's own extractors refuse the unknown fields of the parts that it declares.
pub async fn refuse_undeclared_parts(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let Some(operation) = find_operation(&paths, path.as_str(), request.method()) else {
        return Ok(next.run(request).await);
    };
    let has_parameter = |location| {
        operation
            .parameters
            .iter()
            .flatten()
            .any(|it| matches!(it, RefOr::T(it) if it.parameter_in == location))
    };
    if request.headers().contains_key(header::IF_MATCH)
        && !request.method().is_safe()
        && !has_parameter(ParameterIn::Header)
    {
        return Err(create_argument_failure("this route does not evaluate If-Match; omit it"));
    }
    if !has_parameter(ParameterIn::Query) {
        Query::<NoFields>::parse_uri(request.uri())?;
    }
    if operation.request_body.is_none() {
        let body = std::mem::take(request.body_mut());
        Body::<Option<NoFields>>::from_request(copy_with_body(&request, body), &()).await?;
    }
    Ok(next.run(request).await)
}

/// The extensions have the limit of the body's size.
fn copy_with_body(request: &Request, body: axum::body::Body) -> Request {
    let mut copy = Request::new(body);
    copy.extensions_mut().clone_from(request.extensions());
    copy
}

fn find_operation<'a>(paths: &'a Paths, path: &str, method: &Method) -> Option<&'a Operation> {
    let item = paths.paths.get(path)?;
    match *method {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::PATCH => item.patch.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}
