//! The signals that ask a command to stop.

use std::io::{self, IsTerminal};

use anyhow::Result;
use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers for SIGTERM, SIGINT and, on a terminal, SIGHUP. The future waits for any.
pub fn listen_for_termination() -> Result<impl Future<Output = ()> + Send> {
    // `nohup` redirects standard error, and a handler would override its ignoring of SIGHUP.
    let hangup = io::stderr().is_terminal().then(SignalKind::hangup);
    listen_for_signals([SignalKind::terminate(), SignalKind::interrupt()].into_iter().chain(hangup))
}

/// Installs a handler for each of `kinds`. The future waits for any.
pub fn listen_for_signals(
    kinds: impl IntoIterator<Item = SignalKind>,
) -> Result<impl Future<Output = ()> + Send> {
    let mut signals = kinds.into_iter().map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move {
        select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    })
}
