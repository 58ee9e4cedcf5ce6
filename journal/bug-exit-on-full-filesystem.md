# Exit on full filesystem

Found by a model-run review of the journal of 965defd.

## Symptom

A node exits on a full copy-on-write filesystem. The controller had [a similar fault](bug-controller-exits-on-disk-fault.md).

## Cause

With ZFS, reflinks, filesystem snapshots, or btrfs without `chattr +C`, an overwrite of allocated space needs free space. The store
treats every failed write as fatal.

## State

Open. No code was changed; these designs were considered for the node:

- Retrying a refused write. A durable write can report the writeback error of another write, so a successful retry could hide a loss.
  Reads would also stop at the next change of the cluster state, which must be durable before a vote.
- Unsharing the files at each start. That copies the whole store, and a later snapshot shares them again.

## Test

`tests/bugs/disks/exit_on_full_filesystem.py` shows the node's exit.
