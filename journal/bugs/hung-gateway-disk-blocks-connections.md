# A gateway's hung disk blocks new connections

Found by an independent model-run test of the NBD clients. No release has it.

## Symptom

With the filesystem of `nbd-clients` frozen, a new connection's first read had no reply after 75 s.

## Cause

The connection waited for [its file](../clients-of-ended-sessions.md) without a timeout.

## Fix

After 3 s, another thread removes the mark that the files are complete. After 3 s more the connection is served, as after a failed write of its file.

## Cost

Each new connection takes 6 s while the disk hangs. If the gateway is killed in that time, its successor has no file for these clients.
It knows that some are missing only if the removal completes, which a killable wait, as on NFS, does not ensure.

## Test

`tests/bugs/clients/hung_gateway_disk_blocks_connections.py`.
