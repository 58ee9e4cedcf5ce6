//! The monitor's HTTP server. No request changes anything.

use std::convert::Infallible;
use std::future::ready;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::body::Incoming;
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use qblock_nbd::load_tls_acceptor;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Monitor;
use super::dashboard::render_dashboard_data;
use super::metrics::render_metrics;

/// A connection serves one request within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONNECTION_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0";

pub struct HttpServer {
    listener: TcpListener,
    tls_directory: Option<PathBuf>,
}

impl HttpServer {
    pub async fn bind(address: SocketAddr, tls_directory: Option<PathBuf>) -> Result<Rc<Self>> {
        let has_tls = tls_directory.as_deref().map(load_tls_acceptor).transpose()?.is_some();
        ensure!(
            has_tls || address.ip().is_loopback(),
            "{address} is not a loopback address, so it requires --tls-directory"
        );
        let listener = (TcpListener::bind(address).await)
            .with_context(|| format!("cannot listen on {address}; change --listen"))?;
        tracing::info!(address = %listener.local_addr()?, has_tls, "serving the dashboard");
        Ok(Rc::new(Self { listener, tls_directory }))
    }

    pub async fn serve(self: Rc<Self>, monitor: Rc<Monitor>) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                Some(result) = connections.join_next() => {
                    tracing::debug!(?result, "an HTTP connection has ended");
                    continue;
                }
                accepted = self.listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => {
                    accepted
                }
            };
            match accepted {
                Ok((stream, _)) => {
                    let connection = self.clone().serve_connection(stream, monitor.clone());
                    connections.spawn_local(timeout(CONNECTION_TIMEOUT, connection));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(
        self: Rc<Self>,
        stream: TcpStream,
        monitor: Rc<Monitor>,
    ) -> Result<()> {
        match &self.tls_directory {
            Some(directory) => {
                let stream = load_tls_acceptor(directory)?.accept(stream).await?;
                self.serve_request(stream, &monitor).await
            }
            None => self.serve_request(stream, &monitor).await,
        }
    }

    async fn serve_request(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        monitor: &Monitor,
    ) -> Result<()> {
        let service = service_fn(|request| ready(self.create_response(&request, monitor)));
        let mut builder = http1::Builder::new();
        Ok(builder.keep_alive(false).serve_connection(TokioIo::new(stream), service).await?)
    }

    fn create_response(
        &self,
        request: &Request<Incoming>,
        monitor: &Monitor,
    ) -> hyper::http::Result<Response<String>> {
        let resource = match request.uri().path() {
            _ if self.tls_directory.is_none() && !has_loopback_host(request) => Err((
                StatusCode::FORBIDDEN,
                "the Host header must be localhost or a loopback address",
            )),
            _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
                Err((StatusCode::METHOD_NOT_ALLOWED, "the dashboard is read-only"))
            }
            "/" => Ok(("text/html", include_str!("assets/index.html").into())),
            "/dashboard.css" => Ok(("text/css", include_str!("assets/dashboard.css").into())),
            "/dashboard.js" => Ok(("text/javascript", include_str!("assets/dashboard.js").into())),
            "/charts.js" => Ok(("text/javascript", include_str!("assets/charts.js").into())),
            "/elements.js" => Ok(("text/javascript", include_str!("assets/elements.js").into())),
            "/data.json" => Ok(("application/json", monitor.render_samples(render_dashboard_data))),
            "/metrics" => Ok((METRICS_TYPE, monitor.render_samples(render_metrics))),
            _ => Err((StatusCode::NOT_FOUND, "the dashboard is at /, and the metrics at /metrics")),
        };
        let (status, content_type, body) = match resource {
            Ok((content_type, body)) => (StatusCode::OK, content_type, body),
            Err((status, message)) => (status, "text/plain", format!("{message}\n")),
        };
        Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, format!("{content_type}; charset=utf-8"))
            .header(header::ALLOW, "GET, HEAD")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .body(body)
    }
}

/// A web page could otherwise read the data through a DNS name that resolves to loopback.
fn has_loopback_host(request: &Request<Incoming>) -> bool {
    let header = request.headers().get(header::HOST);
    let authority = header.and_then(|value| Authority::try_from(value.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
