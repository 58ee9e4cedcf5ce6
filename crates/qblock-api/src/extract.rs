//! The parts of a request, with a [`Failure`] for each one that is malformed.

use std::convert::Infallible;

use axum::body::Bytes;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri, header};
use qblock_protocol::BLOCK_BYTES;
use qblock_protocol::message::control::TargetIdentity;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::schema::{AnyOfBuilder, KnownFormat, ObjectBuilder, SchemaFormat, Type};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use crate::error::{ApiResult, ErrorCode, Failure};
use crate::report::format_entity_tag;

pub const MAX_BODY_BYTES: usize = 64 << 10;

/// Has at most 128 bytes in UTF-8, no `@`, `/` or control character, and no outer white space.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(transparent)]
#[schema(
    min_length = 1,
    max_length = 128,
    pattern = r"^[^@/\s\x00-\x1f\x7f-\x9f]([^@/\x00-\x1f\x7f-\x9f]*[^@/\s\x00-\x1f\x7f-\x9f])?$"
)]
pub struct Name(pub String);

pub fn create_argument_failure(message: impl std::fmt::Display) -> Failure {
    Failure::new(ErrorCode::InvalidArgument, message)
}

pub fn create_size_failure() -> Failure {
    Failure::new(
        ErrorCode::RequestTooLarge,
        format_args!("the body exceeds {MAX_BODY_BYTES} bytes"),
    )
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequestParts<()> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &()) -> ApiResult<Self> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| create_argument_failure(error.body_text()))
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<()> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &()) -> ApiResult<Self> {
        Self::parse_uri(&parts.uri)
    }
}

impl<T: DeserializeOwned> Query<T> {
    pub fn parse_uri(uri: &Uri) -> ApiResult<Self> {
        let query = extract::Query::try_from_uri(uri);
        query.map(|query| Self(query.0)).map_err(|error| create_argument_failure(error.body_text()))
    }
}

/// A JSON object, whatever the `Content-Type`. An empty body stands for `null`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned> FromRequest<()> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &()) -> ApiResult<Self> {
        match Bytes::from_request(request, state).await {
            Ok(bytes) => parse_body(&bytes).map(Self),
            Err(error) if error.status() == StatusCode::PAYLOAD_TOO_LARGE => {
                Err(create_size_failure())
            }
            Err(error) => Err(create_argument_failure(error.body_text())),
        }
    }
}

fn parse_body<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
    let parse_text = || {
        // A derived `Deserialize` would also accept an array.
        let mut object: Option<Map<String, Value>> =
            serde_json::from_slice(if text.is_empty() { b"null" } else { text })?;
        object.iter_mut().flat_map(Map::values_mut).try_for_each(normalize_number)?;
        serde_json::from_value(object.into())
    };
    parse_text().map_err(|error| create_argument_failure(format_args!("invalid body: {error}")))
}

/// In JSON Schema, `1e9` and `512.0` are integers too. The document's format `int64` is signed.
fn normalize_number(value: &mut Value) -> serde_json::Result<()> {
    let Some(number) = value.as_f64().filter(|_| !value.is_i64()) else { return Ok(()) };
    if number >= i64::MAX as f64 {
        return Err(de::Error::custom(format_args!("{value} exceeds {}", i64::MAX)));
    }
    if number.fract() == 0.0 {
        *value = (number as i64).into();
    }
    Ok(())
}

/// With `#[serde(default)]`, tells a field that is `null` from an absent one.
pub fn deserialize_nullable<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

/// The elements of all `If-Match` headers, if there is one.
pub struct IfMatch(Option<Vec<String>>);

impl FromRequestParts<()> for IfMatch {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &()) -> Result<Self, Infallible> {
        let values = parts.headers.get_all(header::IF_MATCH);
        let elements = values.iter().flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
        let tags =
            Vec::from_iter(elements.map(|it| String::from_utf8_lossy(it.trim_ascii()).into()));
        Ok(Self((!tags.is_empty()).then_some(tags)))
    }
}

impl IfMatch {
    /// Returns the identity that the leader must still find when it runs the command.
    pub fn check_target(&self, actual: TargetIdentity) -> ApiResult<Option<TargetIdentity>> {
        let actual_tag = format_entity_tag(actual);
        match &self.0 {
            None => Ok(None),
            Some(tags) if tags.iter().any(|tag| tag == "*") => Ok(None),
            Some(tags) if tags.contains(&actual_tag) => Ok(Some(actual)),
            Some(_) => Err(Failure::new(
                ErrorCode::PreconditionFailed,
                format_args!("If-Match lacks {actual_tag}, to which the name belongs now"),
            )),
        }
    }
}

impl IntoParams for IfMatch {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let description = "The `etag` of the object that the name must still belong to";
        let parameter = ParameterBuilder::new().name("If-Match").parameter_in(ParameterIn::Header);
        vec![parameter.description(Some(description)).schema(Some(String::schema())).build()]
    }
}

/// Describes a number of bytes that is at least one block, 0 for no limit, or null.
pub fn create_byte_limit_schema() -> AnyOfBuilder {
    let create_integer = || ObjectBuilder::new().schema_type(Type::Integer);
    AnyOfBuilder::new()
        .item(
            create_integer()
                .minimum(Some(BLOCK_BYTES))
                .format(Some(SchemaFormat::KnownFormat(KnownFormat::Int64))),
        )
        .item(create_integer().enum_values(Some([0])))
        .item(ObjectBuilder::new().schema_type(Type::Null))
        .description(Some("At least 65536, or 0 for no limit"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use serde::Deserialize;

    use super::{ErrorCode, parse_body};

    #[derive(Debug, PartialEq, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Request {
        size: u64,
    }

    #[test]
    fn reads_same_size_from_each_spelling() {
        for seed in 0..500 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let size = rng.random_range(0..1 << 47);
            let [start, suffix, end] =
                [&["", "\u{feff}", " \r\n"], &["", ".0", "e0"], &["", "\n", "\r\n"]]
                    .map(|choices| choices.choose(&mut rng).unwrap());
            let text = format!(r#"{start}{{"size": {size}{suffix}}}{end}"#);

            assert_eq!(parse_body(text.as_bytes()).ok(), Some(Request { size }), "seed={seed}");
        }
    }

    #[test]
    fn refuses_body_that_is_not_such_an_object() {
        let nested = format!(r#"{{"size": {}}}"#, "[".repeat(30_000));
        for text in [
            "",
            "[1]",
            r#"{"size": 1.5}"#,
            r#"{"size": -1.0}"#,
            r#"{"size": 9223372036854775808}"#,
            &nested,
        ] {
            let code = parse_body::<Request>(text.as_bytes()).map_err(|failure| failure.code());

            assert_eq!(code, Err(ErrorCode::InvalidArgument), "text={text:.20}");
        }
    }
}
