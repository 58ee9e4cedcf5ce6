# Restored node votes with unwritable witness

Found by an independent model-run test of the witness file.

## Symptom

A node whose witness file could not be allocated voted, and a restore of its data directory went undetected.

## Cause

A failed write of the file was only logged, so that a node upgraded on a full filesystem would still open.

## Fix

No vote is sent that a durable witness does not cover. If the file cannot be written, the witness goes into the name of a hard link in the
same directory, which needs neither a block nor an inode. If that fails too, a starting node exits with an error, and a running one
counts as hung until a retry succeeds.

Rejected:

- Recording "no witness" in the store. A restored image can predate that record.
- The file's length or modification time. Neither has room for the incarnation, and a backup would copy a huge sparse file.
- Only refusing to vote. That stops every node that is upgraded on a full filesystem.

## Test

`restored_node_votes_with_unwritable_witness.py` and `node_votes_despite_witness_errors.py` in `tests/bugs/disks/`. The first now fills
the filesystem of the whole credentials directory; with only the file on a full one, the link would have passed trivially.

## Cost

The credentials directory must be writable. While its filesystem is full, each batch of votes takes a rename and a directory sync.
The link was tested only on tmpfs.

Since certificates, such a node [starts and serves reads](../reads-without-witnesses.md#a-witness-file-that-cannot-be-written). Only writes with two votes wait for its file.
