# Start reported before the store opens

Found by a CI run in which a test failed under load.

## Symptom

`cluster start-process` printed "Started" for a node with a wrong `group_count`, which then exited.

## Cause

The command waits for a TLS handshake, and a node completes handshakes while it still opens its store.

## State

Open. The command should wait for a reply to `GetNodeReport`. The test of the wrong `group_count` depended on this race, and now
checks the node's own exit and message.

## Test

`tests/bugs/disks/start_reported_before_store_opens.py`.
