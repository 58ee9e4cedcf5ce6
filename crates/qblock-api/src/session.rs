//! Who sends a request, and the [`Admin`] that acts for it.

use std::rc::Rc;
use std::time::SystemTime;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use qblock_audit::{Event, Outcome};
use qblock_client::admin::{Admin, AdminProvider};
use qblock_protocol::Role;
use qblock_protocol::message::control::Caller;
use send_wrapper::SendWrapper;

use crate::error::{ApiResult, ErrorCode, Failure};

/// The client of one connection.
pub struct Client {
    pub provider: Rc<AdminProvider>,
    pub caller: Caller,
    /// That of its certificate. A connection can outlast it.
    pub expiry_time: Option<SystemTime>,
}

/// One request of a client. axum requires `Send`, although the server has one thread.
pub struct Session {
    client: SendWrapper<Rc<Client>>,
    is_change: bool,
    /// The method and the path.
    description: String,
}

impl FromRequestParts<()> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &()) -> ApiResult<Self> {
        let session = Self {
            client: parts.extensions.remove().expect("the server adds the client"),
            is_change: !parts.method.is_safe(),
            description: format!("{} {}", parts.method, parts.uri.path()),
        };
        let Client { caller, expiry_time, .. } = &**session.client;
        let obstacle = match caller.role {
            _ if expiry_time.is_some_and(|time| time < SystemTime::now()) => "has expired",
            Role::Admin | Role::Operator => return Ok(session),
            Role::Monitor if !session.is_change => return Ok(session),
            Role::Monitor => "may only read",
            _ => "may not use the API",
        };
        Err(session.deny_request(obstacle))
    }
}

impl Session {
    /// Runs `handler` with the latest state, and with the client's rights.
    ///
    /// Without a leader, a request that changes nothing gets the nodes' copy of the state.
    pub fn run_handler<T>(
        self,
        handler: impl AsyncFnOnce(Admin) -> ApiResult<T>,
    ) -> impl Future<Output = ApiResult<T>> + Send {
        SendWrapper::new(async move {
            let Client { provider, caller, .. } = &**self.client;
            let admin = provider.fetch_admin(!self.is_change).await?;
            if admin.cluster().state().revocations().contains(caller.role, &caller.name) {
                return Err(self.deny_request("has been revoked"));
            }
            let result = handler(admin.for_caller(caller.clone())).await;
            // A client takes these for the success of its earlier attempt, so a rebuild must keep that.
            if let Err(failure) = &result
                && self.is_change
                && matches!(
                    failure.code(),
                    ErrorCode::NotFound | ErrorCode::AlreadyExists | ErrorCode::PreconditionFailed
                )
            {
                admin.store_leader_state().await?;
            }
            result
        })
    }

    fn deny_request(&self, obstacle: &str) -> Failure {
        let caller = &self.client.caller;
        let message = format!("the certificate of {} {:?} {obstacle}", caller.role, caller.name);
        let event = Event::new("api.request", Some(&self.description)).with_caller(caller);
        event.record_error(Outcome::Denied, &message);
        Failure::new(ErrorCode::PermissionDenied, message)
    }
}
