//! Measures calls between two threads over loopback TLS.
//!
//! Run with `cargo run --release -p qblock-rpc --example throughput`.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use qblock_protocol::{ClusterId, Role, define_methods};
use qblock_rpc::{CertificateAuthority, Connection, Router, TcpNetwork};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::LocalSet;

const RUN_DURATION: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Upload(Bytes);

define_methods! { 1: Upload => usize, [Node]; }

#[tokio::main(flavor = "current_thread")]
async fn run_server(credentials_directory: &Path, address_sender: oneshot::Sender<String>) {
    let serve = async {
        let network = TcpNetwork::open(credentials_directory).unwrap();
        let listener = network.listen("127.0.0.1:0").unwrap();
        address_sender.send(listener.local_address().into()).unwrap();
        Router::new(drop).route::<Upload>(async |_, upload| upload.0.len()).serve(listener).await;
    };
    LocalSet::new().run_until(serve).await;
}

async fn measure_calls(connection: &Connection, request_bytes: usize, depth: usize) {
    let request = Upload(vec![1; request_bytes].into());
    let mut calls: VecDeque<_> = (0..depth).map(|_| connection.call(&request)).collect();
    let (start_time, mut call_count) = (Instant::now(), 0);
    while let Some(call) = calls.pop_front() {
        assert_eq!(call.await, Ok(request_bytes));
        call_count += 1;
        if start_time.elapsed() < RUN_DURATION {
            calls.push_back(connection.call(&request));
        }
    }
    let rate = f64::from(call_count) / start_time.elapsed().as_secs_f64();
    let gigabyte_rate = rate * request_bytes as f64 / 1e9;
    println!("{request_bytes:>8} B, depth {depth:>3}: {rate:>9.0} calls/s {gigabyte_rate:.2} GB/s");
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let directory = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::generate(ClusterId::new(1)).unwrap();
    let expiry_time = SystemTime::now() + Duration::from_hours(1);
    let credentials = authority.issue_credentials(Role::Node, "node-0", expiry_time).unwrap();
    credentials.save(directory.path()).unwrap();
    let (address_sender, address) = oneshot::channel();
    let server_directory = directory.path().to_owned();
    std::thread::spawn(move || run_server(&server_directory, address_sender));
    let measure = async {
        let network = TcpNetwork::open(directory.path()).unwrap();
        let connection = Connection::connect(&network, &address.await.unwrap(), Role::Node);
        for (request_bytes, depth) in
            [(64, 1), (64, 128), (4096, 1), (4096, 128), (65_536, 1), (65_536, 32), (1 << 20, 8)]
        {
            measure_calls(&connection, request_bytes, depth).await;
        }
    };
    LocalSet::new().run_until(measure).await;
}
