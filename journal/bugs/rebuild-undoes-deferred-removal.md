# A controller rebuild undoes a deferred removal

Found by an independent model-run test of the recovery tools, on 68c7ea6a. Open.

## Symptom

After a restart of all controllers with three nodes absent, `node remove --force` succeeded without a warning. The controllers were then lost, and after
`controller rebuild` the node was a `down` member again. Repeating the removal worked, and no data was affected.

## Cause

A [deferred removal](first-forced-removal-fails.md) issues no revision. The reply has the unchanged revision, which counts as stored on the nodes.

## Proposed fix

Mark the reply as deferred, so that the command prints its warning. It was not attempted, for lack of time.

## Test

`tests/bugs/recovery/rebuild_undoes_deferred_removal.py` is an expected failure.
