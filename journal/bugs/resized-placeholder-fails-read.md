# A reconnected guest's read fails after a resize

Found by an independent model-run test of the clients; 0.2.0 does not have it.

## Symptom

A gateway restarts under an idle guest while there is no leader. After a later resize, the guest's first read gets `EIO`.

## Cause

The guest's connection takes over the handle that was kept open for it, including its unconfirmed name and size.

## Fix

That handle copies the name and size that the new connection has looked up. It has no cost.

## Test

`tests/bugs/clients/resized_placeholder_fails_read.py`.
