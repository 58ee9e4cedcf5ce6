//! Sends requests to the API with `curl`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use super::TestCluster;

pub struct ApiClient {
    directory: PathBuf,
    options: Vec<String>,
    base_url: String,
}

impl ApiClient {
    /// Uses the socket of `api-0`.
    pub fn from_socket(cluster: &TestCluster) -> Self {
        let options = ["--unix-socket", "api.sock"].map(String::from).into();
        Self {
            directory: cluster.path().join("api-0"),
            options,
            base_url: "http://localhost".into(),
        }
    }

    /// Uses the certificate in the cluster directory `directory_name`.
    pub fn from_certificate(
        cluster: &TestCluster,
        address: SocketAddr,
        directory_name: &str,
    ) -> Self {
        let options = format!("--cacert ca.pem --cert identity.pem --connect-to ::{address}");
        Self {
            directory: cluster.resolve_path(directory_name),
            options: options.split(' ').map(String::from).collect(),
            base_url: "https://admin.qblock.invalid".into(),
        }
    }

    /// `request` is the method, the path and optionally the body. The status is 0 without a response.
    pub fn send_with_headers(&self, request: &str, headers: &[&str]) -> (u16, Value) {
        let mut parts = request.splitn(3, ' ');
        let mut command = Command::new("curl");
        command
            .args(["--silent", "--noproxy", "*", "--write-out", "\n%{http_code}"])
            .args(&self.options);
        command.args(["--request", parts.next().unwrap()]);
        command.arg(format!("{}{}", self.base_url, parts.next().unwrap()));
        command.args(parts.flat_map(|body| ["--data-binary", body]));
        command.args(headers.iter().flat_map(|header| ["--header", header]));
        let output =
            String::from_utf8(command.current_dir(&self.directory).output().unwrap().stdout)
                .unwrap();
        let (body, status) = output.rsplit_once('\n').unwrap();
        (status.parse().unwrap(), serde_json::from_str(body).unwrap_or_default())
    }

    /// Asserts the status, and returns the body.
    #[track_caller]
    pub fn send_request(&self, request: &str, expected_status: u16) -> Value {
        let (status, body) = self.send_with_headers(request, &[]);
        assert_eq!(status, expected_status, "request={request:.200} body={body}");
        body
    }

    #[track_caller]
    pub fn assert_fails(&self, request: &str, expected_status: u16, expected_code: &str) {
        let body = self.send_request(request, expected_status);
        assert_eq!(body["error"]["code"], expected_code, "request={request:.200} body={body}");
    }

    /// Returns the names in one page.
    #[track_caller]
    pub fn list_names(&self, path: &str) -> Vec<String> {
        let page = self.send_request(&format!("GET {path}"), 200);
        page["items"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["name"].as_str().unwrap().into())
            .collect()
    }
}
