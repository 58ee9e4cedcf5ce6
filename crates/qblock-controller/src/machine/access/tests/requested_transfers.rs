//! Transfers without a source, their expiry and their repetition (W6).

use super::scenario::Scenario;
use super::{assert_states, assert_states_of_volume};

#[test]
fn refuses_transfer_without_source_beside_stale_claim() {
    for command in ["request-transfer c !stale guest", "transfer c !stale guest"] {
        for (steps, expected) in [
            ("silence a; open b; write b", "a:displaced b:writer holder:b"),
            ("force-revert", "a:locked"),
            ("force-delete; create", "a:displaced"),
            ("force-detach; open b; write b", "a:locked b:writer holder:b"),
        ] {
            assert_states("open a; write a; ", &[(&format!("{steps}; {command}"), expected)]);
        }
        let steps = format!("open a; force-revert; {command}");
        assert_states_of_volume(true, "", &[(&steps, "a:locked")]);
    }
    assert_states(
        "open a; write a; lose a; open b; write b; ",
        &[
            ("request-transfer b !stale guest", "a:displaced b:writer holder:b"),
            ("transfer b c; request-transfer c !stale guest", "a:displaced b:writer b>c holder:b"),
            ("unlock; request-transfer c", "b:writer b>c holder:b"),
        ],
    );
}

#[test]
fn refuses_transfer_without_source_beside_unreported_claim() {
    assert_states(
        "open-alone a; silence a; open b; write b; ",
        &[
            ("request-transfer c !do not reply; transfer c !do not reply", "b:writer holder:b"),
            ("transfer b c", "b:writer b>c holder:b"),
        ],
    );
}

#[test]
fn refuses_transfer_without_source_beside_second_guest_of_bare_name() {
    assert_states(
        "open a; write a; ",
        &[
            ("open b; request-transfer c", "a:writer b:reader a>c holder:a"),
            (
                "open b; negotiate-as-qemu b; request-transfer c !stale guest",
                "a:writer b:reader holder:a",
            ),
            (
                "transfer b; open b; write b; request-transfer c !stale guest",
                "a:standby b:writer holder:b",
            ),
            ("request-transfer a !only", "a:writer holder:a"),
            ("permit a; transfer a !ClientsUnknown", "a:writer holder:a"),
            (
                "request-transfer b; open b; lose b; decline-transfer b; request-transfer c",
                "a:writer b:standby a>c holder:a",
            ),
        ],
    );
    assert_states("permit b; open a; ", &[("transfer a b !GatewayNotPermitted", "a:reader")]);
}

#[test]
fn refuses_transfer_without_source_while_other_gateway_has_connection_of_id() {
    assert_states(
        "attach a; open-id a; write a; transfer a b; open-id b; write b; ",
        &[
            ("request-transfer c !stale guest; transfer c !stale guest", "id:b holder:b"),
            ("request-transfer a !stale guest; request-transfer b !stale guest", "id:b holder:b"),
            // An unlock ends the record of the former source, but not its connection.
            ("unlock; request-transfer c !stale guest", "id:b holder:b"),
            ("close a; request-transfer b !only", "id:b holder:b"),
            ("close a; request-transfer c", "id:b b>c holder:b"),
        ],
    );
}

#[test]
fn refuses_requested_transfer_until_former_source_has_ended() {
    for (prefix, refused, admitted) in [
        (
            "attach a; open-id a; write a; request-transfer b; open-id b; write b; ",
            "id:b holder:b",
            "id:b b>c holder:b",
        ),
        (
            "open a; write a; request-transfer b; open b; write b; ",
            "a:standby b:writer holder:b",
            "a:standby b:writer b>c holder:b",
        ),
    ] {
        assert_states(
            prefix,
            &[
                ("restart a; check; request-transfer c !stale guest", refused),
                ("restart a; request-transfer a !stale guest", refused),
                ("silence a; request-transfer c !stale guest", refused),
                ("restart a; decline-transfer a; request-transfer c", admitted),
                ("lose a; request-transfer c", admitted),
                ("request-reconnection; lose a; check; request-transfer c !stale guest", refused),
                ("lose a; check; restart a; request-transfer c", admitted),
                ("restart a; unlock; request-transfer c", &admitted.replace("a:standby ", "")),
            ],
        );
    }
}

#[test]
fn records_connected_gateway_that_operator_has_left() {
    assert_states(
        "attach a; open-id a; write a; transfer a b; open-id b; ",
        &[
            ("write b; restart a; request-transfer c !stale guest", "id:b holder:b"),
            ("transfer a a; restart b; transfer c !stale guest", "id:a holder:a"),
            ("transfer a a; lose b; check; restart b; request-transfer c", "id:a a>c holder:a"),
        ],
    );
    assert_states(
        "open a; write a; transfer a b; open b; transfer a a; restart b; ",
        &[("request-transfer c !stale guest", "a:writer b:standby holder:a")],
    );
}

#[test]
fn records_gateway_without_connection_that_transfer_has_left() {
    assert_states(
        "attach a; open-id a; write a; ",
        &[
            (
                "restart a; transfer b; open-id b; write b; request-transfer c !stale guest",
                "id:b holder:b",
            ),
            (
                "silence a; transfer a b; open-id b; write b; transfer c !stale guest",
                "id:b holder:b",
            ),
            (
                "request-transfer b; restart a; transfer a b; open-id b; write b; transfer c !stale guest",
                "id:b holder:b",
            ),
            (
                "transfer b; open-id b; restart b; transfer a a; request-transfer c !stale guest",
                "id:a holder:a",
            ),
            (
                "request-transfer b; confirm-transfer b; request-transfer c; request-transfer d !stale guest",
                "id:a a>c holder:a",
            ),
            ("request-transfer b; request-transfer c; request-transfer d", "id:a a>d holder:a"),
            ("request-transfer b; transfer a a; request-transfer c", "id:a a>c holder:a"),
            (
                "restart a; transfer b; open-id b; write b; decline-transfer a; request-transfer c",
                "id:b b>c holder:b",
            ),
            (
                "restart a; transfer b; open-id b; write b; unlock; request-transfer c",
                "id:b b>c holder:b",
            ),
        ],
    );
    assert_states(
        "open a; negotiate-as-qemu a; write a; lose a; transfer a b; open b; write b; ",
        &[("request-transfer c !stale guest", "a:standby b:writer holder:b")],
    );
}

#[test]
fn keeps_source_that_has_lost_its_client() {
    assert_states(
        "attach a; open-id a; write a; request-transfer b; open-id b; write b; interrupt a; ",
        &[
            (
                "request-transfer c !stale guest; check; request-transfer c !stale guest",
                "id:b holder:b",
            ),
            ("check; decline-transfer a; request-transfer c", "id:b b>c holder:b"),
        ],
    );
    assert_states(
        "open a; negotiate-as-qemu a; write a; request-transfer b; open b; write b; lose a; ",
        &[
            (
                "request-transfer c !stale guest; check; request-transfer c !stale guest",
                "a:standby b:writer holder:b",
            ),
            ("check; decline-transfer a; request-transfer c", "a:standby b:writer b>c holder:b"),
            // The report of an orderly disconnection can follow the survey.
            ("check; close a; open a; request-transfer c", "a:reader b:writer b>c holder:b"),
        ],
    );
}

#[test]
fn expires_requested_transfer_whose_destination_has_never_connected() {
    assert_states(
        "attach a; open-id a; write a; request-transfer b; ",
        &[
            ("check", "id:a a>b holder:a"),
            ("check-late; open-id b; write b !OtherGateway", "id:a holder:a"),
            ("open-id b; check; restart b; check-late", "id:a a>b holder:a"),
            ("silence b; check-late", "id:a a>b holder:a"),
            ("confirm-transfer b; check-late", "id:a a>b holder:a"),
            ("check-late; confirm-transfer b !has ended", "id:a holder:a"),
            ("close a; check-late", "id:a a>b holder:a"),
            ("transfer a b; request-transfer b; check-late", "id:a a>b holder:a"),
        ],
    );
    assert_states(
        "open a; write a; request-transfer b; check-late",
        &[("", "a:writer holder:a"), ("; force-revert", "a:locked b:locked")],
    );
}

#[test]
fn redirects_requested_transfer_from_silent_destination_while_source_has_connection() {
    assert_states(
        "attach a; open-id a; write a; request-transfer b; open-id b; check; silence b; ",
        &[
            ("request-transfer c", "id:a a>c holder:a"),
            ("close a; request-transfer c !AmbiguousSource", "id:a a>b holder:a"),
        ],
    );
    assert_states(
        "open a; write a; request-transfer b; open b; negotiate-as-qemu b; silence b; ",
        &[("request-transfer c", "a:writer b:standby a>c holder:a")],
    );
}

#[test]
fn changes_nothing_for_repeated_transfer() {
    for prefix in ["attach a; transfer b; open-id b", "open a; write a; transfer b; open b"] {
        let expected = Scenario::run(false, prefix).get_volume();
        for command in ["transfer b", "transfer a b"] {
            let actual = Scenario::run(false, &format!("{prefix}; {command}")).get_volume();

            assert_eq!(actual, expected, "prefix={prefix:?} command={command:?}");
        }
    }
}
