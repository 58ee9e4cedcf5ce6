//! Histories whose verdict is known.

use std::ops::{Range, RangeInclusive};

use qblock_history::Outcome::{Acknowledged, Indeterminate, Refused};
use qblock_history::ViolationKind::{
    DuplicateValue, NotLinearizable, RefusedWriteVisible, UnknownValue,
};
use qblock_history::{
    Action, History, Outcome, PAGE_BYTES, Request, ViolationKind, decode_pages, fill_pages,
};

fn create_write(
    interval: RangeInclusive<u64>,
    pages: Range<u32>,
    value: u64,
    outcome: Outcome,
) -> Request {
    let action = Action::Write { value, page_count: pages.len() as u32, outcome };
    Request::new(0, pages.start.into(), interval, action)
}

fn create_read(time: u64, values: &[u64]) -> Request {
    Request::new(0, 0, time..=time, Action::Read { values: values.to_vec() })
}

fn find_violation(requests: &[Request]) -> Option<ViolationKind> {
    let history = History { requests: requests.to_vec(), ..History::default() };
    history.find_violations().first().map(|violation| violation.kind)
}

#[test]
fn rejects_loss_of_acknowledged_write() {
    let requests = [create_write(1..=2, 0..1, 7, Acknowledged), create_read(3, &[0])];
    assert_eq!(find_violation(&requests), Some(NotLinearizable));
}

#[test]
fn rejects_old_value_after_new_value_during_one_write() {
    for outcome in [Acknowledged, Indeterminate] {
        let requests = [
            create_write(1..=9, 0..1, 7, outcome),
            create_read(2, &[0]),
            create_read(3, &[7]),
            create_read(4, &[0]),
        ];
        assert_eq!(find_violation(&requests[..3]), None);
        assert_eq!(find_violation(&requests), Some(NotLinearizable));
    }
}

#[test]
fn rejects_data_that_returns_after_discard() {
    let requests = [
        create_write(1..=2, 0..1, 7, Acknowledged),
        create_write(3..=4, 0..1, 0, Acknowledged),
        create_read(5, &[7]),
    ];
    assert_eq!(find_violation(&requests), Some(NotLinearizable));
}

#[test]
fn rejects_indeterminate_discard_that_takes_effect_twice() {
    let requests = [
        create_write(1..=1, 0..1, 0, Indeterminate),
        create_write(2..=2, 0..1, 7, Acknowledged),
        create_read(3, &[0]),
        create_write(4..=4, 0..1, 8, Acknowledged),
        create_read(5, &[0]),
    ];
    assert_eq!(find_violation(&requests[..4]), None);
    assert_eq!(find_violation(&requests), Some(NotLinearizable));
}

#[test]
fn rejects_refused_unknown_and_duplicate_values() {
    let write = create_write(1..=2, 0..1, 7, Acknowledged);
    let refused = [create_write(1..=2, 0..1, 7, Refused), create_read(3, &[7])];
    assert_eq!(find_violation(&refused), Some(RefusedWriteVisible { value: 7 }));
    assert_eq!(
        find_violation(&[write.clone(), create_read(3, &[7, 7])]),
        Some(UnknownValue { value: 7 })
    );
    assert_eq!(find_violation(&[write.clone(), write]), Some(DuplicateValue { value: 7 }));
}

#[test]
fn rejects_write_torn_within_block_but_not_between_blocks() {
    let write = create_write(1..=9, 14..17, 7, Indeterminate);
    let create_tail_read = |values| Request { first_page_index: 14, ..create_read(5, values) };
    assert_eq!(find_violation(&[write.clone(), create_tail_read(&[7, 7, 0])]), None);
    assert_eq!(find_violation(&[write, create_tail_read(&[7, 0, 0])]), Some(NotLinearizable));
}

#[test]
fn rejects_fenced_write_that_appears_after_read_of_next_attachment() {
    let write = Request { attach_epochs: 1..=1, ..create_write(1..=2, 0..1, 7, Indeterminate) };
    let mut requests = [write, create_read(3, &[0]), create_read(4, &[7])];
    assert_eq!(find_violation(&requests), None);
    requests[1].attach_epochs = 2..=u64::MAX;
    assert_eq!(find_violation(&requests), Some(NotLinearizable));
}

#[test]
fn reduces_stale_read_in_long_history_to_three_requests() {
    let mut history = History::default();
    for value in 1..1000 {
        history.requests.push(create_write(2 * value..=2 * value, 0..1, value, Acknowledged));
        history
            .requests
            .push(create_read(2 * value + 1, &[if value == 500 { 400 } else { value }]));
    }
    assert_eq!(history.find_violations()[0].requests.len(), 3);
}

#[test]
fn accepts_initial_values_after_json_round_trip() {
    let history = History {
        requests: vec![create_read(1, &[0, 7]), create_write(2..=2, 0..3, 9, Acknowledged)],
        initial_values: [(0, [(1, 7), (2, 8)].into())].into(),
    };
    let decoded: History = serde_json::from_str(&serde_json::to_string(&history).unwrap()).unwrap();
    assert_eq!(decoded, history);
    assert!(decoded.find_violations().is_empty());
}

#[test]
fn rejects_page_with_flipped_bit_or_at_other_index() {
    for value in [0, 7] {
        let mut buffer = vec![1; 2 * PAGE_BYTES];
        fill_pages(&mut buffer, 5, value);
        assert_eq!(decode_pages(&buffer, 5), Ok(vec![value; 2]));
        assert_eq!(decode_pages(&buffer, 6).is_ok(), value == 0);
        for byte_index in 0..buffer.len() {
            buffer[byte_index] ^= 4;
            assert!(decode_pages(&buffer, 5).is_err(), "byte_index={byte_index}");
            buffer[byte_index] ^= 4;
        }
    }
}

/// The simulator recorded these requests, and the Z3 solver also found a valid order.
#[test]
fn accepts_history_that_exceeds_limit_of_first_search() {
    let lines = include_str!("concurrent_requests.jsonl").lines();
    let requests = lines.map(|line| serde_json::from_str(line).unwrap()).collect();

    let violations = History { requests, ..History::default() }.find_violations();

    assert!(violations.is_empty(), "violations={violations:?}");
}
