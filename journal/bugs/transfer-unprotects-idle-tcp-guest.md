# A transfer lets a third gateway take an idle TCP guest's volume

Found by an independent model-run test of the NBD clients. 0.2.0 has it too.

## Symptom

A gateway restarted under an idle TCP writer. After `volume transfer` to a second gateway, a guest on a third could write, and the first guest got `EPERM`.

## Cause

The command supersedes the ended session's record, and a superseded record excluded no writer.

## Fix

The record of an unobservable client excludes other writers even if it is superseded. The destination's attachment, or its own gateway's, still ends that.

## Cost and limits

It also ends [once the destination has opened the volume and left](superseded-record-blocks-failover.md).
By the code, a transfer still ends the protection of a writer that has been idle since the upgrade from 0.2.0.

## Test

`tests/bugs/clients/transfer_unprotects_idle_tcp_guest.py`.
