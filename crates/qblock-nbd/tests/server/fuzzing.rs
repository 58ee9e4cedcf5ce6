//! Seeded fuzzing of the option and request parsers with mutated sessions.
//!
//! The server must not panic or hang, and `MemoryDevice` asserts that each range is valid.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncWriteExt;

use crate::support::memory_device::DEVICE_BYTES;
use crate::support::raw_client::{
    OPT_EXPORT_NAME, OPT_GO, OPT_SET_META_CONTEXT, OPT_STRUCTURED_REPLY, encode_context_query,
    encode_export_query, encode_option, encode_request, encode_write,
};
use crate::support::test_server::{TestServer, generate_data, run_with_server};

/// Selects the seeds, as `START..END`.
const SEEDS_VARIABLE: &str = "QBLOCK_NBD_FUZZ_SEEDS";

fn generate_boundary_value(random: &mut SmallRng) -> u64 {
    let boundary = [0, 0, 4096, 65536, DEVICE_BYTES, 1 << 32, 1 << 63].choose(random).unwrap();
    boundary.wrapping_add_signed(random.random_range(-2..=2))
}

fn generate_session(random: &mut SmallRng) -> Vec<u8> {
    let name = *["disk", "read-only"].choose(random).unwrap();
    let export_query = encode_export_query(name.as_bytes());
    let context_query = encode_context_query(name, &["base:", "base:allocation"]);
    let mut session = random.random_range(0..4u32).to_be_bytes().to_vec();
    for _ in 0..random.random_range(0..4) {
        let payload = *[&[][..], &export_query, &context_query].choose(random).unwrap();
        session.extend(encode_option(random.random_range(3..13), payload));
    }
    if random.random() {
        session.extend(encode_option(OPT_STRUCTURED_REPLY, &[]));
        session.extend(encode_option(OPT_SET_META_CONTEXT, &context_query));
    }
    session.extend(match random.random() {
        true => encode_option(OPT_GO, &export_query),
        false => encode_option(OPT_EXPORT_NAME, name.as_bytes()),
    });
    for _ in 0..random.random_range(0..20) {
        let offset = generate_boundary_value(random);
        session.extend(if random.random_ratio(1, 4) {
            encode_write(offset, &generate_data(offset, random.random_range(0..40)))
        } else {
            let flags = *[0, 0, 0, 1, 2, 4, 8, 16, 32].choose(random).unwrap();
            let length = generate_boundary_value(random) as u32;
            encode_request(random.random_range(0..9), flags, offset, length)
        });
    }
    session
}

fn mutate_session(session: &mut Vec<u8>, random: &mut SmallRng) {
    for _ in 0..random.random_range(0..4) {
        let index = random.random_range(0..session.len());
        match random.random_range(0..4) {
            0 => session[index] ^= 1 << random.random_range(0..8),
            1 => session[index] = random.random(),
            2 => session.insert(index, random.random()),
            _ => session.truncate(index + 1),
        }
    }
}

/// Sends one mutated session in fragments, and waits until the server closes the connection.
async fn run_session(server: &TestServer, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut session = generate_session(&mut random);
    mutate_session(&mut session, &mut random);
    let (mut reader, mut writer) = tokio::io::split(server.unix_address.connect().await.unwrap());
    let send_session = async {
        for fragment in session.chunks(random.random_range(5..200)) {
            writer.write_all(fragment).await?;
            tokio::task::yield_now().await;
        }
        writer.shutdown().await
    };
    let mut sink = tokio::io::sink();
    // Either direction fails if the server disconnects early, which is a valid response.
    let _ = tokio::join!(send_session, tokio::io::copy(&mut reader, &mut sink));
}

struct FailureReporter {
    seed: u64,
}

impl Drop for FailureReporter {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let (start, end) = (self.seed, self.seed + 1);
            eprintln!(
                "reproduce: {SEEDS_VARIABLE}={start}..{end} cargo test -p qblock-nbd fuzzing"
            );
        }
    }
}

#[tokio::test]
async fn keeps_serving_after_mutated_sessions() {
    let seeds = std::env::var(SEEDS_VARIABLE).unwrap_or_else(|_| "0..10000".into());
    let (start, end) = seeds.split_once("..").expect("seeds have the form START..END");
    run_with_server(async |server| {
        let client = server.connect_client().await;
        for seed in start.parse().unwrap()..end.parse().unwrap() {
            let _reporter = FailureReporter { seed };
            run_session(server, seed).await;

            let data = generate_data(seed, 16);
            client.write(0, data.clone()).await.unwrap();
            assert_eq!(client.read(0, 16).await.unwrap(), data);
        }
    })
    .await;
}
