# Refused copy retires the original

Found by an independent model-run test of the data path. It is a regression of the witness file.

## Symptom

A copy of an idle running node's data directory starts with the same credentials directory, and is refused. The intact original
retires at its next start. Two such nodes that restart together leave their common groups without a majority.

## Cause

`Node::open` records the copy's boot in the shared witness file before the duplicate probe. An earlier probe would miss a paused original.

## Fix

`node run` locks its credentials directory before it opens the node, so that directory must support `flock`.
Test: `keeps_incarnation_after_refusing_copy_that_shares_credentials_directory`.

## Cost

The credentials directory must support `flock`.
