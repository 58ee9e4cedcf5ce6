//! The signals of `gateway run`: SIGHUP reloads it, and SIGTERM and SIGINT stop it.

use std::io::{IsTerminal, stderr};
use std::pin::Pin;

use anyhow::Result;
use qblock_console::listen_for_signals;
use qblock_gateway::{Executable, Gateway, PreparedReload, ReloadError};
use sd_notify::NotifyState;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct GatewaySignals {
    termination: Pin<Box<dyn Future<Output = ()>>>,
    reloads: ReloadRequests,
}

struct ReloadRequests {
    hangups: Signal,
    executable: Executable,
    has_terminal: bool,
}

impl GatewaySignals {
    /// Installs the handlers.
    pub fn listen() -> Result<Self> {
        let reloads = ReloadRequests {
            hangups: signal(SignalKind::hangup())?,
            executable: Executable::of_current_process()?,
            has_terminal: stderr().is_terminal(),
        };
        let termination = listen_for_signals([SignalKind::terminate(), SignalKind::interrupt()])?;
        Ok(Self { termination: Box::pin(termination), reloads })
    }

    /// Accepts connections and performs the reloads, until the gateway is to stop.
    pub async fn run_until_termination(mut self, gateway: &Gateway) {
        let run_reloads = async {
            while let Some(prepared) =
                gateway.accept_until(self.reloads.prepare_next_reload(gateway)).await
            {
                report_failure(&gateway.reload(prepared).await);
            }
        };
        tokio::select! {
            biased;
            () = self.termination => {}
            () = run_reloads => {}
        }
    }
}

impl ReloadRequests {
    /// Returns `None` once the gateway's terminal has closed.
    async fn prepare_next_reload(&mut self, gateway: &Gateway) -> Option<PreparedReload> {
        loop {
            self.hangups.recv().await;
            if self.has_terminal && !stderr().is_terminal() {
                return None;
            }
            tracing::info!("reloading");
            match gateway.prepare_reload(&self.executable).await {
                Ok(prepared) => return Some(prepared),
                Err(error) => report_failure(&error),
            }
        }
    }
}

fn report_failure(error: &ReloadError) {
    tracing::error!(%error, "the reload was cancelled, and the gateway continues");
    sd_notify::notify(&[NotifyState::Status(&format!("The reload was cancelled: {error}"))]).ok();
}
