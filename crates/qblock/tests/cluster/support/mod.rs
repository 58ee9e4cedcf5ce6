//! What the tests of real processes share. Every function panics on an unexpected failure.

mod browser;
mod cluster;
mod command;
mod http;
mod load;
mod shell;
mod space;
mod volume;

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

pub use self::browser::{Browser, ENTER_KEY, TAB_KEY};
pub use self::cluster::TestCluster;
pub use self::command::{CommandRunner, EXECUTABLE};
pub use self::http::ApiClient;
pub use self::load::VerifiedVolume;
pub use self::shell::KillOnDrop;
pub use self::space::sum_node_field;
pub use self::volume::TestVolume;

pub const MIB: usize = 1 << 20;
/// Long enough for a loaded machine with two cores. Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_mins(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Creates a directory under `target/`, because `/tmp` may not support direct I/O.
pub fn create_test_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Returns an address that no other test uses.
pub fn generate_loopback_address() -> SocketAddr {
    ([127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)], 17000).into()
}

/// Returns incompressible data that depends only on `seed` and `length`.
pub fn generate_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Repeats `observe` until `condition` accepts its result, which it returns.
#[track_caller]
pub fn wait_until<T: std::fmt::Display>(
    mut observe: impl FnMut() -> T,
    condition: impl Fn(&T) -> bool,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let observation = observe();
        if condition(&observation) {
            return observation;
        }
        assert!(Instant::now() < deadline, "timed out; the last observation was {observation:#}");
        sleep(POLL_INTERVAL);
    }
}
