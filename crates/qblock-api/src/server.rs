//! Accepts connections, and identifies their clients.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use axum::Router;
use axum::response::IntoResponse;
use hyper::Request;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use qblock_client::ClusterDirectory;
use qblock_client::admin::AdminProvider;
use qblock_nbd::{ByteStream, Listener, Socket};
use qblock_protocol::message::control::Caller;
use send_wrapper::SendWrapper;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tower_service::Service;

use crate::error::{ErrorCode, Failure};
use crate::extract::{MAX_BODY_BYTES, create_size_failure};
use crate::routes::create_router;
use crate::session::Client;
use crate::tls::TlsSettings;

const MAX_CONNECTION_COUNT: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time in which the headers of a connection's next request must arrive.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Ends a request whose body does not arrive. It is above the timeouts of every command.
const REQUEST_TIMEOUT: Duration = Duration::from_mins(3);

pub struct ApiServer {
    provider: Rc<AdminProvider>,
    /// The process's certificate, whose rights a client without TLS has.
    own_caller: Caller,
    tls: Option<TlsSettings>,
    router: Router,
}

impl ApiServer {
    /// `directory` must have an admin certificate. Without `tls`, whoever can connect has its rights.
    pub fn new(directory: &ClusterDirectory, tls: Option<TlsSettings>) -> Result<Rc<Self>> {
        tls.as_ref().map(TlsSettings::load_acceptor).transpose()?;
        Ok(Rc::new(Self {
            provider: AdminProvider::new(directory.clone()),
            own_caller: directory.certificate().identity.to_caller(),
            tls,
            router: create_router(),
        }))
    }

    pub async fn serve(self: Rc<Self>, listener: Listener) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(result) = connections.join_next() => {
                    tracing::debug!(?result, "an HTTP connection has ended");
                }
                result = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => match result {
                    Ok(socket) => _ = connections.spawn_local(self.clone().serve_connection(socket)),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        }
    }

    async fn serve_connection(self: Rc<Self>, socket: Socket) -> Result<()> {
        let origin = socket.describe_peer();
        let Some(tls) = &self.tls else {
            let caller = Caller { origin, ..self.own_caller.clone() };
            return self.serve_requests(socket, caller, None).await;
        };
        match timeout(HANDSHAKE_TIMEOUT, tls.accept_client(socket)).await? {
            Ok((stream, certificate)) => {
                let caller = Caller { origin, ..certificate.identity.to_caller() };
                self.serve_requests(stream, caller, Some(certificate.expiry_time)).await
            }
            Err(error) => {
                // Anyone can cause this, so it goes to the log, whose rate is limited.
                tracing::warn!(origin, error = format!("{error:#}"), "a TLS handshake has failed");
                Err(error)
            }
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        caller: Caller,
        expiry_time: Option<SystemTime>,
    ) -> Result<()> {
        let client = Rc::new(Client { provider: self.provider.clone(), caller, expiry_time });
        let service = service_fn(|mut request: Request<Incoming>| {
            let mut router = self.router.clone();
            request.extensions_mut().insert(SendWrapper::new(client.clone()));
            async move {
                if request.body().size_hint().lower() > MAX_BODY_BYTES as u64 {
                    return Ok(create_size_failure().into_response());
                }
                timeout(REQUEST_TIMEOUT, router.call(request)).await.unwrap_or_else(|_| {
                    let message = format!("the request has not ended within {REQUEST_TIMEOUT:?}");
                    Ok(Failure::new(ErrorCode::OutcomeUnknown, message).into_response())
                })
            }
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        // A command runs to its end, and so reaches the nodes, even if its client has left.
        builder.half_close(true);
        Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
    }
}
