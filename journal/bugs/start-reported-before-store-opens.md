# Start reported before the store opens

Found by a CI run in which a test failed under load.

## Symptom

`cluster start-process` printed "Started" for a node with a wrong `group_count`, which then exited.

## Cause

The command waits for a TLS handshake, and a node completes handshakes while it still opens its store.

## Fix

The command waits for a reply to `GetNodeReport`, which a node serves only once its store is open. The test of the wrong
`group_count` checks the command's failure again.

## Cost

The command returns later, by the time that the store takes to open.

## Test

`tests/bugs/disks/start_reported_before_store_opens.py`.
