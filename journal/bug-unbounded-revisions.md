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

Nodes take a gateway's unsigned word for a new attachment, and report its revision as evidence of lost state.
