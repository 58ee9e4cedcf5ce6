# An orphaned client reads another volume of the same name

Found by an independent model-run test of the control plane. No release has the check that it evaded.

## Symptom

A forked client's parent exited. After a gateway's restart and the reuse of the volume's name, the client read the new volume.

## Cause

Its file [identified it by its parent](forking-proxy-admits-stale-guest.md), and its reconnection by itself.

## Fix

Two connections also match if the same process has made them.

## Cost

None is known.

## Test

`tests/bugs/clients/orphaned_worker_reads_replaced_volume.py`.
