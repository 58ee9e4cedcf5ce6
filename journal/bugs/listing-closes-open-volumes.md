# Listing closes open volumes

Found by an independent model-run test of 965defd.

## Symptom

Listing or inspecting a restarted gateway's exports lets idle guests' volumes be deleted or reverted without `--force`.

## Cause

Any open by a restarted gateway, also for `NBD_OPT_INFO`, replaced the record of its earlier session, and the following
close removed it. An open also took the attachment back from a killed predecessor.

## Fix

A session's report changes only its own records. The record of an earlier session ends when the same gateway attaches the
volume, and only a write attaches: an open merely fences a dead predecessor. On a multi-attach volume a write ends no record.

Answering `NBD_OPT_INFO` without an open was rejected, because `qemu-img info` sends `NBD_OPT_GO` and reads.

## Test

`tests/bugs/clients/listing_closes_open_volumes.py`, and `keeps_volume_open_across_gateway_restart_until_its_guest_writes_and_closes`
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

If a client does not write again after its gateway's restart, or the volume is multi-attach, the volume stays open until
`volume unlock`. After a gateway's crash, each guest's first write needs the controllers, as after a planned restart.
