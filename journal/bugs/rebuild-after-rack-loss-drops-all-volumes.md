# Rebuild after rack loss drops all volumes

Found by an independent model-run test of 965defd.

## Symptom

One rack with the controllers loses its disks and starts first. `controller rebuild` succeeds and drops every volume, although each block has two intact copies.

## Cause

The empty controllers gave the empty nodes the identifiers 1 to 3 and placed a second map. Nothing distinguished it from the
first. The rebuild counted the empty nodes as the members, and its result had a higher revision, so the intact nodes took it.

## Fix

Controllers commit a random `history_id` before their first registration, and a rebuild keeps that of the nodes. Existing
clusters have 0.

- Every state update carries it, and a merge ignores another history. So do `Hello` and the calls that carry witnesses.
- A node with a map stops controllers that have none. A node with the volumes of another history stops them too, unless a
  rebuild has already chosen a history with volumes. Any other node of another history is refused.
- Before the placement, the leader asks the nodes in its `nodes.txt` for a map, which usually prevents the second one.
- The rebuild surveys each history separately and takes the one with volumes. With two such histories it changes nothing and
  lists their nodes. It also compares each node's certificate with its member's name.

Empty controllers and enough empty nodes that reach no other node see exactly a new installation, so the second map itself
cannot always be prevented.

Ordering the histories by their creation time was rejected, because a wrong clock would prefer the empty one.

## Cost

Nodes that received the second map exit, and must be emptied by hand. Each state update grows by up to 11 bytes. The
placement waits up to 2 s for listed nodes that drop packets.

## Test

`tests/bugs/recovery/rebuild_after_rack_loss_drops_all_volumes.py`, `crates/qblock-controller/tests/controller/history.rs`, and
`rebuilds_controllers_that_were_lost_together_with_one_rack`.
