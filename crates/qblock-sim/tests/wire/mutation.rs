//! Seeded mutation of encoded messages.

use std::ops::Range;
use std::{env, thread};

use qblock_sim::run_on_virtual_clock;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Selects the seeds, as `START..END`.
const SEEDS_VARIABLE: &str = "QBLOCK_WIRE_FUZZ_SEEDS";
/// Most fields of a message with payload are this close to its start.
const PREFIX_BYTES: usize = 64;

/// Runs `fuzz` for each seed, and fails if any task panics or the heap grows beyond `max_heap_bytes`.
pub fn run_seeds(seed_count: u64, max_heap_bytes: usize, fuzz: impl AsyncFn(&mut SmallRng)) {
    let seeds = env::var(SEEDS_VARIABLE).map_or(0..seed_count, |range| {
        let (start, end) = range.split_once("..").expect("seeds have the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let failures = seeds.filter_map(|seed| {
        let mut failure = None;
        let allocations = allocation_counter::measure(|| {
            let result = run_on_virtual_clock(fuzz(&mut SmallRng::seed_from_u64(seed)));
            failure = result.err().map(|failure| failure.to_string());
        });
        if allocations.bytes_max > max_heap_bytes as u64 {
            failure = Some(format!("heap_bytes={}", allocations.bytes_max));
        }
        Some(format!(
            "{}\n  {SEEDS_VARIABLE}={seed}..{} cargo test -p qblock-sim --test wire {}\n",
            failure?,
            seed + 1,
            thread::current().name().unwrap_or_default()
        ))
    });
    let report = String::from_iter(failures);
    assert!(report.is_empty(), "{report}");
}

fn draw_index(rng: &mut SmallRng, length: usize) -> usize {
    let limit = if rng.random() { length.min(PREFIX_BYTES) } else { length };
    rng.random_range(0..=limit)
}

/// Returns the bytes from `start` to the end of the variable-length integer there.
fn find_integer(data: &[u8], start: usize) -> Range<usize> {
    let length = data[start..].iter().position(|byte| byte & 0x80 == 0);
    start..length.map_or(data.len(), |length| start + length + 1)
}

/// Makes one change. Most replace an integer, which can also be a length or a variant's index.
pub fn mutate_bytes(rng: &mut SmallRng, data: &mut Vec<u8>) {
    let start = draw_index(rng, data.len());
    let (integer, span) =
        (find_integer(data, start), start..data.len().min(start + rng.random_range(1..24)));
    let encode_integer = |value: u64| postcard::to_stdvec(&value).unwrap();
    let (range, replacement) = match rng.random_range(0..10) {
        0 => (span, Vec::new()),
        1 => (start..start, data[span].to_vec()),
        2 => (integer, vec![rng.random()]),
        3 => {
            let value = [f64::NAN, f64::INFINITY, -1.0, 0.0, f64::MAX].choose(rng).unwrap();
            (start..data.len().min(start + size_of::<f64>()), value.to_le_bytes().into())
        }
        4..7 => {
            let value: u64 = postcard::from_bytes(&data[start..]).unwrap_or_default();
            (integer, encode_integer(value.saturating_add_signed(rng.random_range(-2..=2))))
        }
        _ => {
            let maximum = u64::MAX >> (64 - [1, 16, 31, 32, 32, 63, 64, 64].choose(rng).unwrap());
            (integer, encode_integer(maximum - rng.random_range(0..2)))
        }
    };
    data.splice(range, replacement);
}
