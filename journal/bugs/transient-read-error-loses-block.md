# Transient read error loses block

Found by an independent model-run test of 965defd.

## Symptom

One `EIO` on the last copy of a block made it unreadable for good. Without a commit mark, reads returned the previous version.

## Cause

A failed read counted as a checksum mismatch, and a flagged copy was never read again. `ReadCopy` answered that there was no copy,
which R17 took as evidence. A resolution without payload freed the flagged slot. An unreadable page of the table was cached as zeros,
and recovery overwrote metadata pages after two immediate attempts.

## Fix

The flag now only queues a repair. Every read of a flagged copy goes to the disk, and repair takes the node's own copy if no member
has one. `VerifyCopy` tells an unreadable copy from an absent one; R17, the activation of a change and `group rebuild` accept only
the latter as evidence. If the leaving member is lost, a join activates without a payload that a remaining member cannot read, and
that member keeps its copy. A read caches no unreadable table page. Recovery and compaction retry a metadata page for 2 s.

The first plan was a new payload status without a flag. Keeping the flag needed no second repair queue, and also recovers the copies
that 0.2.0 flagged.

## Test

`read_errors::` in `crates/qblock-store/tests/store/`; `*_temporarily_unreadable` in `crates/qblock-sim/tests/membership/damaged_write.rs`;
`tests/bugs/disks/transient_read_error_loses_block.py`.

## Cost

A possibly acknowledged version on a permanently bad sector gives `EIO` until it is overwritten, where its predecessor was returned.
A start takes 2 s more for a bad metadata page. One that is unreadable for longer still counts as damage,
unless [the whole device is unreadable](read-outage-destroys-checksums.md).
