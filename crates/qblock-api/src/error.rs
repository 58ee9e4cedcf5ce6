//! The error codes of the API and of `--json`.

use std::error::Error;
use std::fmt::Display;
use std::io;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use qblock_client::admin::AdminError;
use qblock_client::{DirectoryError, ErrorKind, VolumeError};
use qblock_protocol::AccessRefusal;
use qblock_protocol::message::control::ControlError;
use qblock_quorum::{ControllersUnavailable, QuorumError};
use serde::Serialize;
use utoipa::ToSchema;

/// The class of a failure. Later releases can add codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is invalid in every state of the cluster.
    InvalidArgument,
    /// The present state forbids the request.
    InvalidState,
    NotFound,
    AlreadyExists,
    PermissionDenied,
    /// A client, clone or volume still uses the object.
    InUse,
    PreconditionFailed,
    OutOfSpace,
    /// Nothing has changed.
    Unavailable,
    /// The change may have taken effect.
    OutcomeUnknown,
    MethodNotAllowed,
    RequestTooLarge,
    /// Any other failure.
    Failed,
}

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidArgument => StatusCode::BAD_REQUEST,
            Self::PermissionDenied => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::InvalidState | Self::AlreadyExists | Self::InUse => StatusCode::CONFLICT,
            Self::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Self::RequestTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Failed => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable | Self::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            Self::OutOfSpace => StatusCode::INSUFFICIENT_STORAGE,
        }
    }
}

/// The body of a failed request, and what a failed command prints with `--json`.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Failure {
    #[schema(inline)]
    error: FailureDetails,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
struct FailureDetails {
    code: ErrorCode,
    /// Names the cause and the next step. Its wording can change.
    message: String,
    /// Whether the same request can succeed once the cluster has recovered.
    retryable: bool,
}

pub(crate) type ApiResult<T> = Result<T, Failure>;

impl Failure {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        let retryable = matches!(code, ErrorCode::Unavailable | ErrorCode::OutcomeUnknown);
        Self { error: FailureDetails { code, message: format!("{message:#}"), retryable } }
    }

    /// Takes the code from the outermost cause that has one.
    pub fn from_chain(error: &anyhow::Error) -> Self {
        Self::new(error.chain().find_map(classify_cause).unwrap_or(ErrorCode::Failed), error)
    }

    pub fn code(&self) -> ErrorCode {
        self.error.code
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every key is a string")
    }
}

impl From<AdminError> for Failure {
    fn from(error: AdminError) -> Self {
        Self::new(classify_admin_error(&error), error)
    }
}

impl From<ControlError> for Failure {
    fn from(error: ControlError) -> Self {
        AdminError::Refused(error).into()
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.code().get_status(), Json(self)).into_response()
    }
}

fn classify_cause(cause: &(dyn Error + 'static)) -> Option<ErrorCode> {
    (cause.downcast_ref().map(classify_admin_error))
        .or_else(|| cause.downcast_ref().map(classify_refusal))
        .or_else(|| cause.downcast_ref().map(classify_volume_error))
        .or_else(|| cause.downcast_ref().map(classify_unanswered_call))
        .or_else(|| cause.downcast_ref().and_then(classify_io_error))
        .or_else(|| cause.downcast_ref().map(|_: &DirectoryError| ErrorCode::InvalidArgument))
}

fn classify_admin_error(error: &AdminError) -> ErrorCode {
    use AdminError as E;
    match error {
        E::Refused(error) => classify_refusal(error),
        E::Volume(error) => classify_volume_error(error),
        E::PermissionDenied(_) => ErrorCode::PermissionDenied,
        E::OutcomeUnknown { .. }
        | E::ChangeNotStored { .. }
        | E::DeletionPending
        | E::FenceFailed { is_committed: true, .. }
        | E::FenceFailed { revert_progress: Some(_), .. }
        | E::RevertUnfinished { .. }
        | E::NodesNotConfirmed { .. }
        | E::RebuildFailed { .. } => ErrorCode::OutcomeUnknown,
        E::FenceFailed { .. }
        | E::ControllersUnavailable { .. }
        | E::BlockUnknown { .. }
        | E::SourcesMissing { .. }
        | E::ClientsSilent { .. } => ErrorCode::Unavailable,
        E::BlockOutOfRange { .. } => ErrorCode::InvalidArgument,
        E::ZerosNeedNoSnapshots { .. } | E::ZerosNeedOneWriter { .. } => ErrorCode::InvalidState,
    }
}

fn classify_refusal(error: &ControlError) -> ErrorCode {
    use ControlError as E;
    match error {
        E::InvalidValue(_) => ErrorCode::InvalidArgument,
        E::PermissionDenied { .. } | E::NotAuthorized(_) => ErrorCode::PermissionDenied,
        E::NodeNotFound { .. }
        | E::VolumeNotFound { .. }
        | E::VolumeDeleted { .. }
        | E::SnapshotNotFound { .. }
        | E::GatewayNotFound { .. }
        | E::PoolNotFound { .. }
        | E::NotInTrash { .. }
        | E::ScheduleNotFound { .. }
        | E::AccessRefused(AccessRefusal::AttachmentRevoked { .. }) => ErrorCode::NotFound,
        E::VolumeExists { .. }
        | E::SnapshotExists { .. }
        | E::PoolExists { .. }
        | E::ScheduleExists { .. } => ErrorCode::AlreadyExists,
        E::AccessRefused(AccessRefusal::Replica { .. })
        | E::InvalidArgument(_)
        | E::NodeRemoved { .. }
        | E::IncarnationMismatch { .. }
        | E::VolumeIncomplete { .. }
        | E::VolumeProtected { .. }
        | E::OtherHistory { .. }
        | E::InvalidSource { .. }
        | E::AmbiguousSource { .. } => ErrorCode::InvalidState,
        E::NodeRequired { .. }
        | E::VolumeInUse { .. }
        | E::HasClones { .. }
        | E::VolumeOpen { .. }
        | E::VolumeAttached { .. }
        | E::VolumeReceiving { .. }
        | E::ClientsUnknown { .. }
        | E::PoolInUse { .. }
        | E::AccessRefused(_) => ErrorCode::InUse,
        E::TargetReplaced { .. } => ErrorCode::PreconditionFailed,
        E::CatalogFull(_) => ErrorCode::OutOfSpace,
        E::NotReady { .. }
        | E::StateLost { .. }
        | E::BeingDeleted { .. }
        | E::GatewaysSilent { .. }
        | E::DiscardRunning { .. }
        | E::WritesStalled { .. } => ErrorCode::Unavailable,
    }
}

fn classify_volume_error(error: &VolumeError) -> ErrorCode {
    use VolumeError as E;
    match error {
        E::Refused(error) => classify_refusal(error),
        E::ControllersUnavailable(error) => classify_unanswered_call(error),
        E::Quorum(QuorumError::Denied(_)) => ErrorCode::PermissionDenied,
        E::Quorum(QuorumError::BlockLost { .. }) | E::Fenced { .. } => ErrorCode::InvalidState,
        E::Indeterminate(_) => ErrorCode::OutcomeUnknown,
        _ => match error.kind() {
            ErrorKind::NotFound => ErrorCode::NotFound,
            ErrorKind::InvalidArgument => ErrorCode::InvalidArgument,
            ErrorKind::NotPermitted => ErrorCode::InvalidState,
            ErrorKind::OutOfSpace => ErrorCode::OutOfSpace,
            ErrorKind::Io => ErrorCode::Unavailable,
        },
    }
}

fn classify_unanswered_call(error: &ControllersUnavailable) -> ErrorCode {
    error.refusal.as_ref().map_or(ErrorCode::OutcomeUnknown, |_| ErrorCode::PermissionDenied)
}

fn classify_io_error(error: &io::Error) -> Option<ErrorCode> {
    match error.kind() {
        io::ErrorKind::NotFound => Some(ErrorCode::NotFound),
        io::ErrorKind::AlreadyExists => Some(ErrorCode::AlreadyExists),
        io::ErrorKind::PermissionDenied => Some(ErrorCode::PermissionDenied),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Some(ErrorCode::OutOfSpace),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use anyhow::{Error, anyhow};

    use super::{AdminError, ControlError, ErrorCode, Failure, VolumeError};

    #[test]
    fn finds_code_below_context_and_keeps_whole_message() {
        let error = AdminError::Refused(ControlError::VolumeExists { name: "a".into() });

        let failure = Failure::from_chain(&Error::from(error).context("cannot import"));

        let expected = r#"{"error":{"code":"already_exists","message":"cannot import: volume \"a\" already exists","retryable":false}}"#;
        assert_eq!(failure.to_json(), expected);
    }

    #[test]
    fn tells_unchanged_state_from_unknown_outcome() {
        let full = VolumeError::PoolFull { pool_name: "a".into(), used_bytes: 1, quota_bytes: 1 };
        let reason = String::new;
        for (error, code, is_retryable) in [
            (
                anyhow!(AdminError::ControllersUnavailable { reason: reason() }),
                ErrorCode::Unavailable,
                true,
            ),
            (
                anyhow!(AdminError::OutcomeUnknown { reason: reason() }),
                ErrorCode::OutcomeUnknown,
                true,
            ),
            (anyhow!(full.clone()), ErrorCode::OutOfSpace, false),
            (anyhow!(VolumeError::Indeterminate(full.into())), ErrorCode::OutcomeUnknown, true),
            (anyhow!("text"), ErrorCode::Failed, false),
        ] {
            let details = Failure::from_chain(&error).error;

            assert_eq!((details.code, details.retryable), (code, is_retryable), "error={error}");
        }
    }
}
