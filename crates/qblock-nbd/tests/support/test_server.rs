//! A server on the test's own thread that exports one memory device as `disk` and `read-only`, and as
//! `disk/id` without multi-conn.

use std::cell::{Cell, RefCell};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use qblock_nbd::{
    Address, ExportCatalog, ExportInfo, Listener, NbdClient, PauseControl, Socket, WriteTracker,
    negotiate,
};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::net::{TcpListener, UnixListener};
use tokio::process::Command;
use tokio::task::{JoinSet, LocalSet};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::support::memory_device::{DEVICE_BYTES, MemoryDevice};

const TEST_TIMEOUT: Duration = Duration::from_secs(300);

pub struct TestServer {
    pub device: MemoryDevice,
    pub directory: TempDir,
    pub unix_address: Address,
    pub tcp_address: Address,
    pub tls_acceptor: RefCell<Option<TlsAcceptor>>,
    /// Whether the exports can be found.
    pub has_exports: Cell<bool>,
    pub open_count: Cell<usize>,
    /// `Session::has_lost_client` of each ended session.
    pub losses: RefCell<Vec<bool>>,
    pub shutdown: CancellationToken,
    /// The control of the latest session.
    pub pause: RefCell<Rc<PauseControl<Socket, u64>>>,
    write_tracker: WriteTracker,
}

/// Runs `test` against a new server. A panic in a connection's task fails the test.
pub async fn run_with_server(test: impl AsyncFnOnce(&TestServer)) {
    let directory = TempDir::new().unwrap();
    let socket_path = directory.path().join("nbd.sock");
    let unix_listener = Listener::Unix(UnixListener::bind(&socket_path).unwrap());
    let tcp_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Rc::new(TestServer {
        device: MemoryDevice::default(),
        directory,
        unix_address: Address::Unix(socket_path),
        tcp_address: Address::Tcp(tcp_listener.local_addr().unwrap()),
        tls_acceptor: RefCell::default(),
        has_exports: Cell::new(true),
        open_count: Cell::new(0),
        losses: RefCell::default(),
        shutdown: CancellationToken::new(),
        pause: RefCell::new(Rc::new(PauseControl::new(None))),
        write_tracker: WriteTracker::default(),
    });
    let tcp_listener = Listener::Tcp(tcp_listener);
    let accept_connections = async {
        let mut connections = JoinSet::new();
        loop {
            let socket = tokio::select! {
                socket = unix_listener.accept() => socket,
                socket = tcp_listener.accept() => socket,
                Some(result) = connections.join_next() => {
                    let _: io::Result<()> = result.expect("the connection's task must not panic");
                    continue;
                }
            };
            connections.spawn_local(server.clone().serve_connection(socket.unwrap()));
        }
    };
    let run_test = async {
        tokio::select! {
            biased;
            () = accept_connections => {}
            result = tokio::time::timeout(TEST_TIMEOUT, test(&server)) => result.unwrap(),
        }
    };
    LocalSet::new().run_until(run_test).await;
}

impl TestServer {
    pub async fn connect_client(&self) -> NbdClient {
        NbdClient::connect(&self.unix_address, "disk").await.unwrap()
    }

    pub fn format_uri(&self, export_name: &str) -> String {
        format!("nbd://{}/{export_name}", self.tcp_address)
    }

    pub fn resolve_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    /// Runs a program in `directory`. Returns its standard output, or all its output if it fails.
    pub async fn run_program(&self, program: &str, arguments: &[&str]) -> Result<String, String> {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.directory).kill_on_drop(true);
        let output = command.output().await.unwrap_or_else(|error| panic!("{program}: {error}"));
        let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
        if output.status.success() {
            return Ok(stdout);
        }
        Err(stdout + &String::from_utf8_lossy(&output.stderr))
    }

    async fn serve_connection(self: Rc<Self>, socket: Socket) -> io::Result<()> {
        let tls_acceptor = self.tls_acceptor.borrow().clone();
        let Some(mut session) = negotiate(socket, &*self, tls_acceptor.as_ref()).await? else {
            return Ok(());
        };
        let (pause, shutdown) = (Rc::new(PauseControl::new(None)), self.shutdown.cancelled());
        self.pause.replace(Rc::clone(&pause));
        let result = session.serve(&self.device, &self.write_tracker, &pause, shutdown).await;
        self.losses.borrow_mut().push(session.has_lost_client());
        result
    }
}

impl ExportCatalog for TestServer {
    async fn list_exports(&self) -> Result<Vec<String>, String> {
        Ok(vec!["disk".into(), "read-only".into()])
    }

    async fn open_export(&self, name: &str, _: bool) -> Result<ExportInfo, String> {
        self.open_count.update(|count| count + 1);
        self.find_export(name).await
    }

    async fn find_export(&self, name: &str) -> Result<ExportInfo, String> {
        if !self.has_exports.get() || !matches!(name, "disk" | "disk/id" | "read-only") {
            return Err(format!("no export is named {name:?}"));
        }
        Ok(ExportInfo {
            size_bytes: DEVICE_BYTES,
            is_read_only: name == "read-only",
            allows_multi_conn: name != "disk/id",
            preferred_block_bytes: 64 << 10,
            advertised_max_payload_bytes: 2 << 20,
            dirty_bitmap_names: Vec::new(),
        })
    }
}

pub fn generate_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
