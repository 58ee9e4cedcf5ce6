# Unbounded revisions

Found by a model-run review of the journal of 965defd.

## Symptom

A gateway's invented revision stops the controllers; a rebuild assumes fewer than 65,536 unknown identifiers.

## The rebuild's margin: fixed

A rebuild skips 65,536 identifiers and epochs, but nothing limited how many the controllers issued while no node ran.

The leader now commits, every 2,048 revisions, the revision that two members of one group have reported (`service/margin.rs`).
At 16,384 revisions beyond it, volume commands and attachments wait, or are refused if no group has two members that are up.
Registrations stop at twice that, and the commands that repair groups always pass. The cost is that limit.

Without the check, `reuses_no_volume_id_after_more_creations_than_rebuild_skips` sees a reused `volume_id`.
`accepts_any_number_of_changes_while_no_node_runs` is an expected failure for the limit.

## An invented revision: fixed

Nodes took a gateway's unsigned word for a new attachment, and reported its revision as evidence of lost state. It takes a
process that violates the protocol. A revision in the upper half of the range also made the rebuild fail.

- Leaving unsigned entries out of the evidence was rejected by reasoning: a volume that was written just before a rollback is
  known only through them, and its identifier would be reused.
- Ignoring unsigned entries above the node's highest revision was built. The fixed schedules passed, but a first request then
  takes two more round trips, a second retry and a signature check, and
  `discards_and_lists_empty_terabyte_with_at_most_four_requests_per_node` failed. It was undone.

A node now merges no unsigned entry from a gateway, which also rules out invented epochs. The client's first push carries the proofs of its volumes, if each has at most 16 KiB,
without the connection's push lock. A first request therefore takes no more round trips than before. The node verifies only a proof that has a newer entry.

Cost: one [signature check](../signed-entries.md) of about 0.4 ms per attachment, on each node that a request reaches before the heartbeat's reply. A node that lacks a group's epoch, or needs a larger
proof, takes three more round trips. Thousands of simultaneous attachments were not measured.

Test: `ignores_revision_that_gateway_has_invented`, which was an expected failure. The test that a node takes an unsigned attach epoch now asserts the opposite.
The changed latencies exposed two tests that had passed by chance. `ignores_committed_record_of_lagging_member_while_fetch_is_late` needed no hedged read to occur, and now drops it.
`check_replacement_after_cluster_has_filled` started its 120 s within the grace period of 300 s, and now starts them after it.
