# An outdated size truncates a copy

Found by an independent model-run test of the clients.

## Symptom

`nbdcopy` connected to a gateway that had missed a resize, and succeeded with 8 of 16 MiB.

## Cause

An open without the leader confirmed only the name.

## Fix

The first read fails if the confirmed size is larger, unless the client holds the volume.

## Cost

A guest in that situation gets one `EIO`. A client that repeats the read keeps the old size.

## Test

`tests/bugs/clients/stale_size_truncates_copy.py`.
