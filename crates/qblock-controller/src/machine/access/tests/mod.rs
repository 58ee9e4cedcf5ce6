//! Each row has the steps of a scenario, and the state that they must reach.

mod requested_transfers;
mod scenario;

use qblock_protocol::WriterId;

use self::scenario::Scenario;

fn assert_states(prefix: &str, rows: &[(&str, &str)]) {
    assert_states_of_volume(false, prefix, rows);
}

fn assert_states_of_volume(is_multi_attach: bool, prefix: &str, rows: &[(&str, &str)]) {
    for (steps, expected) in rows {
        let steps = format!("{prefix}{steps}");
        assert_eq!(
            Scenario::run(is_multi_attach, &steps).describe_state(),
            *expected,
            "steps={steps:?}"
        );
    }
}

#[test]
fn accepts_id_only_on_its_gateway_until_revocation() {
    assert_states(
        "attach a; open-id a; write a; ",
        &[
            ("attach a; open-id a; write a", "id:a holder:a"),
            ("restart a; open-id a; write a", "id:a holder:a"),
            ("open-id b; write b !OtherGateway", "id:a holder:a"),
            ("attach b !VolumeAttached; detach b !VolumeAttached", "id:a holder:a"),
            ("force-attach b; write a !AttachmentRevoked", "id:b"),
            ("force-attach a; write a !AttachmentRevoked; open-id a; write a", "id:a holder:a"),
            ("force-attach b; force-attach a; write a !AttachmentRevoked", "id:a"),
            ("force-detach; write a !AttachmentRevoked", ""),
            ("force-revert; write a !AttachmentRevoked", ""),
            ("force-delete; create; write a !AttachmentRevoked", ""),
        ],
    );
}

#[test]
fn refuses_bare_name_writes_during_and_after_attachment() {
    assert_states(
        "",
        &[
            ("attach a; open a; write a !Attached", "a:reader id:a"),
            ("attach a; open b; detach; write b !StaleClaim", "b:displaced"),
            ("attach a; open b; open-id a; write a", "b:displaced id:a holder:a"),
            ("open b; attach a !VolumeOpen; lose b; attach a !VolumeOpen", "b:reader"),
            ("open b; write b; force-attach a", "b:displaced id:a"),
            ("open b; write b; close b; attach a", "id:a"),
            ("open-snapshot b; attach a", "b:reader id:a"),
        ],
    );
}

#[test]
fn detaches_without_force_only_if_gateways_confirm_no_connection() {
    assert_states(
        "attach a; open-id a; write a; ",
        &[
            ("detach !VolumeOpen", "id:a holder:a"),
            ("silence a; detach !GatewaysSilent", "id:a holder:a"),
            ("transfer b; open-id b; close a; detach !VolumeOpen", "id:a a>b holder:a"),
            ("close a; detach; detach", ""),
        ],
    );
    let scenario = Scenario::run(false, "attach a; open-id a; write a; close a; detach");
    assert_eq!(scenario.get_volume().unclean_epoch, None);
}

#[test]
fn ends_claim_only_by_its_owner_and_ignores_delayed_report() {
    assert_states(
        "open a; write a; ",
        &[
            ("close a", "holder:a"),
            ("close a; repeat a", "holder:a"),
            ("close a; open a", "a:writer holder:a"),
            ("lose a; unlock; repeat a", ""),
            ("restart a; open a; write a", "a:writer holder:a"),
            // An inspection without a leader must not end the claim of a lost client.
            ("restart a; open-alone a; report a; close a", "a:writer holder:a"),
            ("remove a; open a", "holder:a"),
        ],
    );
}

#[test]
fn ends_claim_that_has_lost_reconnecting_client_only_by_unlock() {
    for suffix in ["", "store-as-closed; "] {
        assert_states(
            &format!("open a; write a; reconnect a; close a; {suffix}"),
            &[
                ("open a; write a; close a", "a:writer holder:a"),
                ("revert !VolumeOpen; delete !VolumeOpen; rename !VolumeOpen; unlock", ""),
                ("attach b !VolumeOpen; force-attach b", "a:displaced id:b"),
                ("unlock; revert; delete; create", ""),
                ("remove a; revert", ""),
                ("open b; write b; close b; open a; close a", "a:displaced holder:b"),
                ("transfer b; open b; write b", "a:standby b:writer holder:b"),
                ("force-revert", "a:locked"),
                ("force-delete; create", "a:displaced"),
                ("force-delete; create; unlock; open a; write a", "a:writer holder:a"),
            ],
        );
    }
}

#[test]
fn admits_claim_that_opened_beside_writer_only_as_destination() {
    assert_states(
        "open a; write a; open b; decline; ",
        &[
            ("write b !VolumeInUse", "a:writer b:reader holder:a"),
            ("close a; delete !VolumeOpen; write b !StaleClaim", "b:displaced"),
            ("silence a; write b !StaleClaim", "a:writer b:displaced holder:a"),
            ("close a; transfer b c !InvalidSource", "b:reader holder:a"),
            ("close a; close b; open b; write b", "b:writer holder:b"),
            ("transfer b; write b; close a; fence; write b", "b:writer holder:b"),
        ],
    );
    assert_states(
        "open a; write a; transfer b; open b; decline; ",
        &[("lose a; fence; write b", "a:displaced b:writer holder:b")],
    );
}

#[test]
fn keeps_stale_claim_of_connected_qemu_at_unlock() {
    assert_states(
        "open a; negotiate-as-qemu a; write a; force-revert; ",
        &[
            ("unlock; unlock-all", "a:locked"),
            ("lose a; unlock", ""),
            ("silence a; unlock-all", ""),
        ],
    );
}

#[test]
fn displaces_every_other_claim_for_new_writer() {
    assert_states(
        "open a; write a; open b; open c; ",
        &[
            ("write b !VolumeInUse", "a:writer b:reader c:reader holder:a"),
            ("write a; write b !StaleClaim", "a:writer b:displaced c:displaced holder:a"),
            ("close a; write b", "b:writer c:displaced holder:b"),
            (
                "lose a; write b; open a; write a !StaleClaim",
                "a:displaced b:writer c:displaced holder:b",
            ),
            ("silence a; write b", "a:displaced b:writer c:displaced holder:b"),
            ("fence; write b !VolumeInUse", "a:writer b:reader c:reader"),
            ("close b; close c; open-snapshot b; write a", "a:writer b:reader holder:a"),
            (
                "open r; write r !VolumeInUse; close a; write r",
                "b:displaced c:displaced r:writer holder:r",
            ),
        ],
    );
}

#[test]
fn takes_read_only_client_for_no_writer_or_source() {
    assert_states(
        "open reader; ",
        &[
            ("write reader !ClaimEnded; delete !VolumeOpen", "reader:reader"),
            ("open a; write a", "a:writer reader:reader holder:a"),
            ("open a; transfer b", "a:reader reader:reader a>b"),
        ],
    );
}

#[test]
fn locks_claims_for_forced_revert_and_detach() {
    assert_states(
        "open a; open b; ",
        &[
            ("force-detach; close a; open a; write a !StaleClaim", "a:locked b:locked"),
            ("force-detach b", "a:reader b:locked"),
            ("detach !VolumeOpen; revert !VolumeOpen", "a:reader b:reader"),
            ("open r; force-revert", "a:locked b:locked r:displaced"),
            ("close b; write a; open b; force-detach; write b", "a:locked b:writer holder:b"),
            (
                "close b; write a; transfer b; open b; open c; force-detach",
                "a:locked b:locked c:reader",
            ),
        ],
    );
}

#[test]
fn ends_stale_claims_at_unlock_or_else_those_without_connection() {
    assert_states(
        "open a; write a; ",
        &[
            ("unlock", "a:writer holder:a"),
            ("lose a; unlock; write a !ClaimEnded", ""),
            ("silence a; open b; unlock", "b:reader"),
            (
                "force-detach; unlock; write a !ClaimEnded; close a; open a; write a",
                "a:writer holder:a",
            ),
            ("lose a; open b; write b; lose b; unlock", "b:writer holder:b"),
            ("lose a; open b; write b; lose b; unlock; unlock", ""),
            ("lose a; open b; write b; lose b; unlock-all; unlock-all", "b:writer holder:b"),
            ("force-detach; unlock-restrictions", "a:locked"),
        ],
    );
}

#[test]
fn permits_only_listed_gateway_until_unlock() {
    assert_states(
        "permit a; ",
        &[
            ("open a; write a", "a:writer holder:a"),
            ("open b; write b !GatewayNotPermitted; unlock; write b", "b:writer holder:b"),
            ("open b; unlock-restrictions; write b", "b:writer holder:b"),
            ("open a; write a; lose a; unlock", "a:writer holder:a"),
            ("open a; write a; transfer b !GatewayNotPermitted", "a:writer holder:a"),
            ("open r; write r", "r:writer holder:r"),
            ("attach b; open-id b; write b", "id:b holder:b"),
            ("delete !ClientsUnknown; revert !ClientsUnknown; rename !ClientsUnknown", ""),
            ("force-delete; create; open a; write a !GatewayNotPermitted", "a:reader"),
            ("force-delete; unlock; create; open b; write b", "b:writer holder:b"),
        ],
    );
}

#[test]
fn keeps_claim_of_gateway_with_its_name() {
    assert_states(
        "open a; write a; lose a; ",
        &[
            ("force-delete", "a:displaced"),
            ("force-delete; create; open a; write a !StaleClaim", "a:displaced"),
            ("force-delete; create; open b; write b", "a:displaced b:writer holder:b"),
            ("force-delete; close a; unlock !VolumeNotFound", ""),
            ("force-delete; unlock; create", ""),
            ("force-delete; unlock-all", ""),
            ("force-delete; remove a", ""),
            ("force-detach; delete; close a", ""),
            ("force-detach; rename; create", "a:displaced"),
        ],
    );
    assert_states(
        "",
        &[
            ("open r; force-delete; create", ""),
            ("open-snapshot a; delete-snapshot", "a:displaced"),
        ],
    );
    let scenario = Scenario::run(false, "open a; force-delete; create");
    let volume = scenario.get_volume();
    assert_ne!(Some(volume.claims[0].target), volume.find_target(None));
}

#[test]
fn keeps_claim_on_former_target_at_unlock_while_it_has_connection() {
    assert_states(
        "open a; write a; force-delete; ",
        &[
            ("unlock; unlock-all", "a:displaced"),
            ("create; unlock; unlock-all", "a:displaced"),
            ("create; silence a; unlock", ""),
            ("create; lose a; unlock-all", ""),
        ],
    );
}

#[test]
fn displaces_late_claim_after_later_change_of_writer() {
    assert_states(
        "open-alone a; ",
        &[
            ("report a; write a", "a:writer holder:a"),
            ("open b; report a", "a:reader b:reader"),
            ("report-displaced a", "a:displaced"),
            ("open b; write b; close b; report a", "a:displaced holder:b"),
            ("revert; report a", "a:displaced"),
            ("force-detach; report a", "a:displaced"),
            ("attach b; detach; report a", "a:displaced"),
            ("delete; report a", "a:displaced"),
            ("delete; create; report a", "a:displaced"),
            ("report a; write a; report a", "a:writer holder:a"),
            ("report a; write a; open-alone a; silence a; unlock; report a", "a:displaced"),
        ],
    );
}

#[test]
fn hands_bare_name_over_with_first_write_of_destination() {
    assert_states(
        "open a; write a; transfer b; open b; ",
        &[
            ("write a", "a:writer b:reader a>b holder:a"),
            ("write b; write a !HandedOver", "a:standby b:writer holder:b"),
            ("write a; write b", "a:standby b:writer holder:b"),
            ("open c; write b", "a:standby b:writer c:displaced holder:b"),
            ("silence a; write b", "a:displaced b:writer holder:b"),
            ("restart a; write b", "a:displaced b:writer holder:b"),
            ("write b; transfer a; open a; write a", "a:writer b:standby holder:a"),
            ("write b; write b", "a:displaced b:writer holder:b"),
        ],
    );
}

#[test]
fn cancels_transfer_of_bare_name_if_another_guest_can_have_written() {
    assert_states(
        "open a; write a; ",
        &[
            ("transfer b; open b; open a; write a", "a:writer b:displaced holder:a"),
            ("open b; transfer b; write a", "a:writer b:displaced holder:a"),
            ("transfer b; open b; fence", "a:writer b:reader"),
            ("transfer b; open b; fence; write b !VolumeInUse", "a:writer b:reader"),
            (
                "transfer b; open b; lose a; open c; write c",
                "a:displaced b:displaced c:writer holder:c",
            ),
            (
                "transfer b; open b; transfer a; lose a; write b !HandedOver",
                "a:writer b:standby holder:a",
            ),
            (
                "transfer b; open b; transfer a c; lose a; write b !HandedOver",
                "a:writer b:standby a>c holder:a",
            ),
            (
                "transfer b; open b; lose b; transfer a; transfer b; open b; write b",
                "a:standby b:writer holder:b",
            ),
            (
                "transfer b; transfer c; open b; write b !VolumeInUse",
                "a:writer b:reader a>c holder:a",
            ),
        ],
    );
}

#[test]
fn gives_state_of_stale_source_to_destination_that_has_yet_to_open() {
    assert_states(
        "open a; write a; transfer b; ",
        &[
            ("force-revert", "a:locked b:locked"),
            ("force-detach", "a:locked b:locked"),
            ("force-delete; create", "a:displaced b:displaced"),
            ("silence a; fence; open c; write c", "a:displaced b:displaced c:writer holder:c"),
            ("force-revert; unlock; open b; write b", "b:writer holder:b"),
            ("write a", "a:writer a>b holder:a"),
            ("transfer a; force-revert", "a:locked"),
            ("close a; open c; write c", "c:writer holder:c"),
            ("close a; open a; force-revert", "a:locked"),
        ],
    );
}

#[test]
fn reuses_snapshot_name_after_upgrade_only_after_unlock() {
    let steps = "delete-snapshot; create-snapshot !earlier snapshot; unlock; create-snapshot";
    assert_states("permit a; ", &[(steps, "")]);
}

#[test]
fn completes_transfer_by_further_transfer_from_its_destination() {
    assert_states(
        "open a; write a; transfer b; open b; ",
        &[
            ("transfer c !AmbiguousSource; transfer b", "a:writer b:reader a>b holder:a"),
            ("transfer b c", "a:standby b:reader b>c"),
            ("transfer b a", "a:reader b:reader b>a"),
            ("transfer b b", "a:standby b:reader"),
            ("silence a; transfer b c", "a:displaced b:reader b>c"),
            ("close a; transfer a", "b:reader b>a"),
            ("open c; transfer b a; transfer c a !InvalidSource", "a:reader b:reader c:reader b>a"),
        ],
    );
}

#[test]
fn refuses_transfer_that_cannot_succeed() {
    assert_states(
        "",
        &[
            ("transfer b", ">b"),
            ("transfer a b !InvalidSource", ""),
            ("open a; transfer b", "a:reader a>b"),
            ("open a; open c; transfer b !AmbiguousSource; transfer c b", "a:reader c:reader c>b"),
            (
                "open a; write a; open c; transfer c b !InvalidSource; transfer b",
                "a:writer c:reader a>b holder:a",
            ),
            ("open b; open a; write a; transfer b !StaleClaim", "a:writer b:displaced holder:a"),
            (
                "open b; force-detach; open a; write a; transfer b !StaleClaim",
                "a:writer b:locked holder:a",
            ),
            (
                "open b; open a; write a; transfer b a !InvalidSource",
                "a:writer b:displaced holder:a",
            ),
        ],
    );
}

/// A holder's later claim starts as the writer, also beside a pending transfer.
#[test]
fn refuses_transfer_to_gateway_that_has_writer() {
    assert_states(
        "open b; write b; close b; open a; transfer c; open b; ",
        &[("transfer a b !has a writer", "a:reader b:writer a>c holder:b")],
    );
}

#[test]
fn keeps_transfer_of_id_until_hand_over_withdrawal_or_revocation() {
    assert_states(
        "attach a; open-id a; write a; transfer b; open-id b; ",
        &[
            ("write b; write a !OtherGateway", "id:b holder:b"),
            ("restart a; open-id a; write a; fence; write b", "id:b holder:b"),
            ("silence a; write b", "id:b holder:b"),
            ("open-id c; write c !OtherGateway", "id:a a>b holder:a"),
            ("transfer a; write b !OtherGateway", "id:a holder:a"),
            ("transfer c !AmbiguousSource; transfer b c", "id:b b>c"),
            ("close a; transfer a; write b; open-id a; write a", "id:a holder:a"),
            ("close b; transfer c", "id:a a>c holder:a"),
            ("close a; close b; transfer a !AmbiguousSource; transfer a a", "id:a holder:a"),
            // The idle guest can be on either gateway.
            ("close a; restart b; transfer c !AmbiguousSource; transfer b c", "id:b b>c"),
            ("silence a; restart b; transfer c !AmbiguousSource", "id:a a>b holder:a"),
            ("force-attach c; write b !AttachmentRevoked", "id:c"),
        ],
    );
}

#[test]
fn starts_requested_transfer_from_gateway_that_runs_guest() {
    assert_states(
        "attach a; open-id a; write a; request-transfer b; ",
        &[
            ("open-id b; write b", "id:b holder:b"),
            ("close a; request-transfer b", "id:a a>b holder:a"),
            // The guest has written nothing on `b`.
            ("open-id b; close a; request-transfer a", "id:b b>a"),
            ("close a; restart b; request-transfer a", "id:b b>a"),
            ("open-id b; close a; request-transfer c", "id:b b>c"),
            // It has never arrived there.
            ("open-id b; close b; request-transfer c", "id:a a>c holder:a"),
            ("open-id b; request-transfer c !AmbiguousSource", "id:a a>b holder:a"),
            ("force-detach; request-transfer c !AttachmentRevoked", ""),
        ],
    );
    assert_states(
        "open a; write a; ",
        &[("request-transfer b; open b; write b", "a:standby b:writer holder:b")],
    );
}

#[test]
fn withdraws_declined_transfer_only_while_source_has_connection() {
    assert_states(
        "attach a; open-id a; write a; request-transfer b; open-id b; ",
        &[
            ("decline-transfer b; write b !OtherGateway", "id:a holder:a"),
            ("close a; close b; decline-transfer b; open-id b; write b", "id:b holder:b"),
            ("decline-transfer a; decline-transfer c", "id:a a>b holder:a"),
            ("write b; decline-transfer b", "id:b holder:b"),
        ],
    );
    assert_states(
        "open a; write a; request-transfer b; open b; ",
        &[("close b; decline-transfer b", "a:writer holder:a")],
    );
}

#[test]
fn dates_grant_by_transfer_so_that_older_connections_are_outdated() {
    for steps in ["attach a; open-id b; transfer b", "open a; write a; open b; transfer b"] {
        let transfer = Scenario::run(false, steps).get_volume().transfer.unwrap();

        let volume = Scenario::run(false, &format!("{steps}; write b")).get_volume();

        let writer_id = match volume.attachments.first() {
            Some(attachment) => WriterId::Attachment(attachment.attachment_id),
            None => WriterId::Claim(volume.claims[1].claim_id),
        };
        assert_eq!(volume.find_grant_revision(writer_id, "b"), Some(transfer.revision));
    }
}

#[test]
fn refuses_unforced_command_while_volume_is_attached_or_open() {
    assert_states(
        "",
        &[
            (
                "attach a; delete !VolumeAttached; revert !VolumeAttached; rename !VolumeAttached",
                "id:a",
            ),
            (
                "open a; lose a; delete !VolumeOpen; revert !VolumeOpen; rename !VolumeOpen",
                "a:reader",
            ),
            ("open-snapshot a; delete !VolumeOpen; rename !VolumeOpen; revert", "a:reader"),
            ("open-snapshot r; delete !VolumeOpen; rename", ""),
            ("open a; write a; transfer b; open b; write b; close b; revert", "a:displaced"),
            ("open a; write a; close a; delete", ""),
        ],
    );
}

#[test]
fn lets_writers_of_multi_attach_volume_take_turns() {
    assert_states_of_volume(
        true,
        "",
        &[
            ("open a; open b; write a; write b; write a", "a:writer b:writer holder:a"),
            ("open-alone a; open b; write b; report a; write a", "a:writer b:writer holder:a"),
            ("open a; open b; write a; write b; force-detach a", "a:locked b:writer holder:b"),
            (
                "attach a; open-id a; write a; attach b; open-id b; write b; write a",
                "id:a id:b holder:a",
            ),
            (
                "attach a; open-id a; attach b; open-id b; write b; force-detach a; write a !Revoked",
                "id:b holder:b",
            ),
            ("attach a; attach b; open-id b; write b; force-detach b", "id:a"),
            ("attach b; attach a; transfer a c; open-id c; detach c !VolumeOpen", "id:b id:a a>c"),
            (
                "attach b; attach a; transfer a c; force-detach c; open-id a; write a !Revoked",
                "id:b",
            ),
            (
                "attach a; attach b; transfer c !AmbiguousSource; transfer a b !VolumeAttached",
                "id:a id:b",
            ),
            (
                "attach b; attach a; transfer a c; transfer b d !InvalidSource; open-id c; write c",
                "id:b id:c holder:c",
            ),
        ],
    );
}
