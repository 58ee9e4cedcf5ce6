# Rolled-back controllers accept a revoked token

Found by an independent model-run test of the [enrollment of awaited nodes](bug-reinstalled-nodes-cannot-enroll.md). 965defd has it too.

## Symptom and cause

The controllers started before the nodes, from images older than a token's revocation, and that token enrolled a gateway. The authority
accepted the state of the unconfirmed leader for every enrollment.

## Fix

With an unconfirmed leader, a token enrolls only under the name of a node in the map.

## What remains

A revoked node token still enrolls under the name of a stopped node. The authority reads revocations only during a request. Reading them
continuously would close the case while it keeps running; that was not tried.

## Test

`tests/bugs/access/rolled_back_controllers_accept_revoked_token.py`. With `--node` it is an expected failure.
