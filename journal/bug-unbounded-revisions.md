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

## An invented revision: open

Nodes take a gateway's unsigned word for a new attachment, and report its revision as evidence of lost state. It takes a
process that violates the protocol. A revision in the upper half of the range also makes the rebuild fail.

- Leaving unsigned entries out of the evidence was rejected by reasoning: a volume that was written just before a rollback is
  known only through them, and its identifier would be reused.
- Ignoring unsigned entries above the node's highest revision was built. The fixed schedules passed, but a first request then
  takes two more round trips, a second retry and a signature check, and
  `discards_and_lists_empty_terabyte_with_at_most_four_requests_per_node` failed. It was undone.
- Not tried: that rule, with clients sending the signed update first, which saves the retry. Signed pushes run one at a time on
  each connection, so it needs a test with thousands of simultaneous attachments.

`ignores_revision_that_gateway_has_invented` is expected to fail.
