# An isolated holder blocks a multi-attach volume

Found by an independent model-run test of the connectors.

## Symptom

The holder was cut off from the nodes but not the controllers, and its guest kept writing. Every write through a connected gateway got `EIO` after 60 s.

## Cause

A hand-over waits for the holder's writes, which never ended. The controllers fence only a silent holder.

## Fix

If the drain for a hand-over times out while the holder lacks a quorum that the cluster map shows as up, it detaches uncleanly. That is the fence of a
silent holder, so its waiting writes fail. A fence after every failed drain would also fail writes that wait for space or for stopped nodes.

The first fix also fenced a holder while the syncs of two nodes hung, as an independent model-run test of failover found. The holder now probes the members on
new connections, and detaches only if no majority replies and the map still shows one as up 5 s later. Neither the probe alone nor a count of failed connections
was enough, because a node whose disk hangs refuses connections before the map shows it as down.

## Cost

The isolated gateway attaches again for its next write, so each hand-over can take 15 s, for the drain and the probe, until the partition ends.

## Test

`tests/bugs/clients/isolated_holder_blocks_multi_attach.py` and `slow_disks_fence_multi_attach_writer.py`.
