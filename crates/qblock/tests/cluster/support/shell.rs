//! Runs other programs against a test cluster.

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Output};

use super::{EXECUTABLE, TestCluster};

impl TestCluster {
    /// Returns the path of a file in the directory in which commands and scripts run.
    pub fn resolve_path(&self, file_name: &str) -> PathBuf {
        self.path().with_file_name(file_name)
    }

    /// In `script`, `$QBLOCK` is the executable and `$NBD` the URI of the first gateway.
    pub fn create_script_command(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-euxo", "pipefail", "-c", script]).current_dir(self.resolve_path("."));
        command.env("QBLOCK", EXECUTABLE).env("QBLOCK_CLUSTER", self.path());
        command.env("NBD", format!("nbd://{}", self.get_gateway_address(0)));
        command
    }

    /// Writes `ca.pem`, and the directories `server` and `client` with certificates that it signs.
    pub fn create_tls_directories(&self, server_ip: IpAddr) {
        let create_certificate =
            "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256";
        self.run_script(&format!(
            "{create_certificate} -subj /CN=ca -keyout ca.key -out ca.pem
             for role in server client; do
                 install -D ca.pem $role/ca-cert.pem
                 {create_certificate} -subj /CN=$role -CA ca.pem -CAkey ca.key \
                     -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{server_ip} \
                     -keyout $role/$role-key.pem -out $role/$role-cert.pem
             done"
        ));
    }

    /// Asserts that every command of `script` succeeds, and returns its standard output.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        let Output { status, stdout, stderr } =
            self.create_script_command(script).output().unwrap();
        let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
        assert!(status.success(), "the script failed with {status}:\n{stdout}{stderr}");
        stdout.into_owned()
    }
}

/// A child process that ends with the test.
pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
