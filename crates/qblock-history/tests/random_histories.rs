//! Comparison with a brute-force search, and long histories with many concurrent requests.

use qblock_history::{Action, History, Outcome, Request, ViolationKind};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

struct Shape {
    request_count: u64,
    page_count: usize,
    /// Requests take effect one time unit apart, so this is also their mean concurrency.
    max_delay: u64,
    failure_probability: f64,
    attach_probability: f64,
}

/// Executes random requests in order, then widens their intervals.
fn generate_valid_history(rng: &mut SmallRng, shape: &Shape) -> History {
    // A clone starts with its parent's values, which no write uses.
    let mut pages =
        Vec::from_iter((0..shape.page_count).map(|_| u64::MAX * rng.random_range(0..2)));
    let mut history = History::default();
    history.initial_values.insert(0, (0..).zip(pages.clone()).collect());
    let mut epoch = 0;
    for time in shape.max_delay..shape.max_delay + shape.request_count {
        epoch += u64::from(rng.random_bool(shape.attach_probability));
        let start = rng.random_range(0..pages.len());
        let end = pages.len().min(start + [1, 1, 1, 2, 4, 16][rng.random_range(0..6)]);
        let (action, attach_epochs) = if rng.random_bool(0.4) {
            (
                Action::Read { values: pages[start..end].to_vec() },
                epoch * rng.random_range(0..2)..=u64::MAX,
            )
        } else {
            let value = if rng.random_bool(0.2) { 0 } else { time };
            let outcome = match rng.random_bool(shape.failure_probability) {
                true if rng.random_bool(0.2) => Outcome::Refused,
                true => Outcome::Indeterminate,
                false => Outcome::Acknowledged,
            };
            if outcome == Outcome::Acknowledged
                || (outcome == Outcome::Indeterminate && rng.random())
            {
                pages[start..end].fill(value);
            }
            (Action::Write { value, page_count: (end - start) as u32, outcome }, epoch..=epoch)
        };
        let interval = time - rng.random_range(0..=shape.max_delay)
            ..=time + rng.random_range(0..=shape.max_delay);
        history
            .requests
            .push(Request { attach_epochs, ..Request::new(0, start as u64, interval, action) });
    }
    history
}

fn get_outcome(request: &Request) -> Outcome {
    match request.action {
        Action::Write { outcome, .. } => outcome,
        Action::Read { .. } => Outcome::Acknowledged,
    }
}

/// Tries every order of `remaining`, which lie in one block.
fn is_linearizable(remaining: &[&Request], pages: &[u64], epoch: u64) -> bool {
    let acknowledged =
        remaining.iter().filter(|request| get_outcome(request) == Outcome::Acknowledged);
    let Some(deadline) = acknowledged.map(|request| request.interval.end()).min() else {
        return true;
    };
    remaining.iter().enumerate().any(|(index, request)| {
        let mut pages = pages.to_vec();
        let target =
            &mut pages[request.first_page_index as usize..request.get_end_page_index() as usize];
        match &request.action {
            Action::Read { values } if values == target => {}
            Action::Read { .. } | Action::Write { outcome: Outcome::Refused, .. } => return false,
            Action::Write { value, .. } => target.fill(*value),
        }
        let others = [&remaining[..index], &remaining[index + 1..]].concat();
        request.interval.start() <= deadline
            && *request.attach_epochs.end() >= epoch
            && is_linearizable(&others, &pages, epoch.max(*request.attach_epochs.start()))
    })
}

#[test]
fn agrees_with_brute_force_on_mutated_histories() {
    let mut verdict_counts = [0; 2];
    for seed in 0..100_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let shape = Shape {
            request_count: rng.random_range(4..=10),
            page_count: rng.random_range(1..=3),
            max_delay: rng.random_range(1..=3),
            failure_probability: 0.3,
            attach_probability: 0.15,
        };
        let mut history = generate_valid_history(&mut rng, &shape);
        for request in &mut history.requests {
            match (rng.random_range(0..12), &mut request.action) {
                (0, Action::Read { values }) => values[0] = 0,
                (4, Action::Read { values }) => values[0] = u64::MAX,
                (1, _) => request.attach_epochs = 1..=1,
                (2 | 3, _) => {
                    let start = rng.random_range(0..12);
                    request.interval = start..=start + 2;
                }
                _ => {}
            }
        }
        let initial_pages = Vec::from_iter(history.initial_values[&0].values().copied());
        let expected = is_linearizable(&Vec::from_iter(&history.requests), &initial_pages, 0);
        let violations = history.find_violations();
        assert_eq!(violations.is_empty(), expected, "seed={seed} history={history:#?}");
        for violation in violations {
            assert!(
                !is_linearizable(&Vec::from_iter(&violation.requests), &initial_pages, 0),
                "seed={seed}"
            );
        }
        verdict_counts[usize::from(expected)] += 1;
    }
    assert!(
        verdict_counts.iter().all(|count| *count > 25_000),
        "verdict_counts={verdict_counts:?}"
    );
}

fn check_long_history(shape: &Shape) {
    let mut history = generate_valid_history(&mut SmallRng::seed_from_u64(1), shape);
    assert_eq!(history.find_violations().first().map(|violation| violation.kind), None);

    let (first_page_index, value) = history
        .requests
        .iter()
        .find_map(|request| match request.action {
            Action::Write { value: value @ 1.., outcome: Outcome::Acknowledged, .. } => {
                Some((request.first_page_index, value))
            }
            _ => None,
        })
        .unwrap();
    let interval = shape.request_count..=shape.request_count;
    history.requests.push(Request::new(
        0,
        first_page_index,
        interval,
        Action::Read { values: vec![value] },
    ));
    assert_eq!(history.find_violations()[0].kind, ViolationKind::NotLinearizable);
}

#[test]
fn finds_only_injected_stale_read_among_million_requests() {
    check_long_history(&Shape {
        request_count: 1_000_000,
        page_count: 4096,
        max_delay: 256,
        failure_probability: 0.01,
        attach_probability: 0.0,
    });
}

#[test]
fn finds_only_injected_stale_read_with_sixteen_concurrent_requests_in_one_block() {
    check_long_history(&Shape {
        request_count: 50_000,
        page_count: 16,
        max_delay: 16,
        failure_probability: 0.01,
        attach_probability: 0.001,
    });
}
