# An isolated holder blocks a multi-attach volume

Found by an independent model-run test of the connectors.

## Symptom

The holder was cut off from the nodes but not the controllers, and its guest kept writing. Every write through a connected gateway got `EIO` after 60 s.

## Cause

A hand-over waits for the holder's writes, which never ended. The controllers fence only a silent holder.

## Fix

If the drain for a hand-over times out while the holder lacks a quorum that the cluster map shows as up, it detaches uncleanly. That is the fence of a
silent holder, so its waiting writes fail. A fence after every failed drain would also fail writes that wait for space or for stopped nodes.

## Cost

The isolated gateway attaches again for its next write, so each hand-over can take the 10 s of the drain until the partition ends.

## Test

`tests/bugs/clients/isolated_holder_blocks_multi_attach.py`.
