# A reopened volume's first write needs the controllers

Found by an independent model-run test of the guests' failover. No release has the bug.

## Symptom

A guest was stopped and started. The disks of two controllers then hung, and its first write got `EIO` after 75 s.

## Cause

[The write takes a new attachment](failover-to-retained-attachment.md). It gave up the old one once the leader answered a lookup, which needs no commit.

## Fix

The client first has the leader commit a `Detach` of epoch 0, which changes nothing. If that takes over 5 s, the attachment continues,
and [a later write attaches](failover-skips-new-attachment.md).

## Cost

One more commit, or one delay of 5 s. If the controllers fail between the probe and the `Attach`, the write still waits for them,
as [during a hand-over](snapshot-during-controller-outage.md).

## Test

`tests/bugs/clients/reopened_volume_needs_controllers.py`.
