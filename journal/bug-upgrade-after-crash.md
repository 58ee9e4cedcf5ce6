# Upgrade after a crash

Found by an independent model-run test of the [fix for a damaged last write](bug-upgrade-discards-damaged-last-write.md).

## Symptom

0.1.0 crashes directly after an overwrite, and the cluster is upgraded.

- The overwrite is unacknowledged and torn on one node, and a second node does not return. Reads of the block get `EIO` after 60 s
  although a majority runs, and health is only `degraded`. In one run the absent member's replacement was blocked too; `node remove` ended
  both. 965defd serves the block.
- Two nodes have acknowledged the overwrite, and the last log frame of one is damaged. Reads return the old content although all nodes run.

## Cause

The migration cannot tell a torn block from a damaged one, so its holder discards it only after every member that is not lost has replied.

An invalid last frame ends the log. The node then votes at once, and forms a majority with the member that missed the write.

## State

Both are open. The first is a regression, and the cost of keeping a damaged, acknowledged write.

## Suggested fix

For the second, a node whose format 1 log ends in an invalid, nonzero frame catches up from every reachable member before it votes.
None is known for the first that keeps a damaged write while its other holder is down.

## Test

`tests/bugs/recovery/upgrade_after_crash.py`, and with `--frame` for the second. Both are expected failures.
