# Upgrade after a crash

Found by an independent model-run test of the [fix for a damaged last write](upgrade-discards-damaged-last-write.md).

## Symptom

0.1.0 crashes directly after an overwrite, and the cluster is upgraded.

- The overwrite is unacknowledged and torn on one node, and a second node does not return. Reads of the block get `EIO` after 60 s
  although a majority runs, and health is only `degraded`. In one run the absent member's replacement was blocked too; `node remove` ended
  both. 965defd serves the block.
- Two nodes have acknowledged the overwrite, and the last log frame of one is damaged. Reads return the old content although all nodes run.

## Cause

The migration cannot tell a torn block from a damaged one, so its holder discards it only after every member that is not lost has replied.

An invalid last frame ends the log. The node then votes at once, and forms a majority with the member that missed the write.

## Fix

For the second, a restarted node [adopts its reachable partners' latest records](restored-node-votes-despite-gateway.md) before it votes.
The first plan was to do so only after an invalid, nonzero frame. Format 1 does not format its log, so a damaged frame can look like any old page.

An independent model-run review refuted the claim that a damaged frame is never recognizable: its salt and position can be intact. If such a frame
fits in one sector, no power loss tore it, so the node now reports damage and catches up before it votes. `--frame --holder-down` then passed 3 of 3 runs.

## What remains

Let A hold the invalid block or frame, B be down, and C have missed the write. Two executions leave the same bytes on A, C and the controllers:

1. B never received the write, and a power loss tore it on A. Promise 3 requires the old content, which is the only one that exists.
2. A and B acknowledged it, and the same sectors of A were then damaged to the same values. Promise 2 forbids the old content.

The gateway of 0.1.0 stored nothing, and no change can add evidence to a disk that 0.1.0 wrote. So every rule breaks one promise until B returns.

- For an invalid block, the node waits. That is the regression; the alternative is the lost write of 965defd.
- For a frame with a lost sector, a damaged header or several sectors, the node answers. It cannot know that there was a frame or for which block, so waiting would stop every group with a member down.

Classifying the damage, such as a flipped bit against zeroed sectors, was rejected: disks also lose sectors to zeros.

## Test

`tests/bugs/recovery/upgrade_after_crash.py --frame` passes, also with `--holder-down` or `--zeroed`. The expected failures are the wait, without that option, and the old
read, with all three. The review could not refute the argument for those two.

## Review

An independent model-run review checked the two executions again, and could not refute them. All evidence was written by 0.1.0, so no rule of a later release can
keep both promises until B returns.
