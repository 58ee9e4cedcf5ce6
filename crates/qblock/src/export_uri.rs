//! NBD URIs of exports. Names are percent-encoded, so that a URI never selects another export.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use qblock_client::admin::Admin;
use qblock_nbd::Address;
use qblock_protocol::Role;
use qblock_protocol::labels::is_same_host;
use tokio::time::{sleep, timeout};

use crate::process_report::REPORT_INTERVAL;
use crate::service::read_host_name;

/// All but RFC 3986's unreserved characters, and the separators of snapshots and attachments.
const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'@').remove(b'/');
/// Time within which a running gateway reports to a new leader.
const REPORT_TIMEOUT: Duration = REPORT_INTERVAL.saturating_mul(5);

/// The URI of an NBD server, without an export name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerUri(String);

impl ServerUri {
    /// The socket of a gateway that was installed as `docs/install.md` describes.
    pub fn of_packaged_gateway() -> Self {
        Self::of_address(&Address::Unix("/run/qblock/nbd.sock".into()))
    }

    /// `address` must be a listener without TLS.
    pub fn of_address(address: &Address) -> Self {
        Self(match address {
            Address::Tcp(address) => format!("nbd://{address}"),
            Address::Unix(path) => {
                let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
                format!("nbd+unix://?socket={}", encode_text(&path.to_string_lossy()))
            }
        })
    }

    pub fn parse(text: &str) -> Result<Self> {
        let (base, query) = split_query(text.trim());
        let has_no_path = base.split_once("://").is_some_and(|(scheme, authority)| {
            scheme.starts_with("nbd") && !authority.trim_end_matches('/').contains('/')
        });
        ensure!(
            has_no_path,
            "expected an NBD URI without an export name, such as nbd://HOST:10809"
        );
        let (scheme, authority) = base.split_once("://").unwrap_or_default();
        Ok(Self(format!("{scheme}://{}{query}", authority.trim_end_matches('/'))))
    }

    pub fn format_export(&self, export_name: &str) -> String {
        let (base, query) = split_query(&self.0);
        format!("{base}/{}{query}", encode_text(export_name))
    }

    pub fn into_string(self) -> String {
        self.0
    }
}

fn split_query(uri: &str) -> (&str, &str) {
    uri.split_at(uri.find('?').unwrap_or(uri.len()))
}

fn encode_text(text: &str) -> String {
    utf8_percent_encode(text, ENCODED_CHARACTERS).to_string()
}

/// Returns the listener of the gateway `gateway_name`, or of any gateway on this machine.
///
/// Only the latest reports count, so the result is `None` directly after an election.
pub async fn find_server(admin: &Admin, gateway_name: Option<&str>) -> Option<ServerUri> {
    if !admin.can_list_processes() {
        return None;
    }
    let host_name = read_host_name();
    (admin.fetch_processes().await.ok()?.into_iter())
        .filter(|process| process.role == Role::Gateway)
        .filter(|process| match gateway_name {
            Some(name) => process.name == name,
            None => process.is_running && is_same_host(&process.report.host, &host_name),
        })
        .find_map(|process| ServerUri::parse(&process.report.nbd_uri?).ok())
}

/// Like [`find_server`] for this machine, but waits for the gateways' next reports.
pub async fn wait_for_local_server(admin: &Admin) -> Result<ServerUri> {
    ensure!(
        admin.can_list_processes(),
        "this certificate cannot list the gateways' listeners, which a gateway's can after `qblock \
         upgrade finalize`; pass --server"
    );
    admin.fetch_processes().await?;
    let poll_reports = async {
        loop {
            match find_server(admin, None).await {
                Some(server) => return server,
                None => sleep(REPORT_INTERVAL / 10).await,
            }
        }
    };
    timeout(REPORT_TIMEOUT, poll_reports).await.ok().context(
        "no gateway with a listener without TLS runs on this machine; start one, or pass --server",
    )
}

#[cfg(test)]
mod tests {
    use super::ServerUri;

    #[test]
    fn inserts_encoded_name_before_query() {
        for (server, expected) in [
            ("nbd://host:1/ ", "nbd://host:1/a%232%3F%20%25%C3%BC@b/c"),
            ("nbd+unix:///?socket=/s", "nbd+unix:///a%232%3F%20%25%C3%BC@b/c?socket=/s"),
            ("nbd+unix://?socket=/s", "nbd+unix:///a%232%3F%20%25%C3%BC@b/c?socket=/s"),
        ] {
            assert_eq!(ServerUri::parse(server).unwrap().format_export("a#2? %ü@b/c"), expected);
        }
    }

    #[test]
    fn refuses_server_with_export_name_or_other_scheme() {
        for server in ["nbd://host/disk", "host:10809", "http://host", ""] {
            assert!(ServerUri::parse(server).is_err(), "server={server:?}");
        }
    }
}
