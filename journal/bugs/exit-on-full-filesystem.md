# Exit on full filesystem

Found by a model-run review of the journal of 965defd.

## Symptom

A node exits on a full copy-on-write filesystem. The controller had [a similar fault](controller-exits-on-disk-fault.md).

## Cause

With ZFS, reflinks, filesystem snapshots, or btrfs without `chattr +C`, an overwrite of allocated space needs free space. The store
treated every failed write as fatal.

## Fix

A running store repeats an overwrite that gets `ENOSPC`. The node counts as hung meanwhile, and resumes by itself.

An earlier objection was that a durable write can report another write's writeback error, which a retry would hide. The files use direct I/O, and
each durable write has its own file description, so the next sync still receives that error. A failed sync stays fatal.

## What remains

Such a node serves no reads, so two of them make a group unavailable, and writes wait instead of getting `ENOSPC`. It also does not start until
there is space. A vote needs the node's cluster state, grants and witnesses to be durable, and those change without any client write. Serving
reads would need a mode that freezes them, which is not built. Unsharing the files at each start copies the whole store, and a later snapshot
shares them again.

## Test

`tests/bugs/disks/exit_on_full_filesystem.py`. With `--all-nodes` it is an expected failure.
So is `moved_to_btrfs_stops_when_full.py`, which restores the case that [the btrfs test had dropped](../specification-audit.md).
