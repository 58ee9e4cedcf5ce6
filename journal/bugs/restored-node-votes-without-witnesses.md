# Restored node votes without witnesses

Found by a model-run review of the journal of 965defd.

## Symptom

After a planned stop, a restored node votes and a read goes back.

## Cause

Only other processes knew how far a node had written. With all of them stopped, an old disk looked current.

## Fix

The node keeps its position in a file in its credentials directory, and compares its log with it at each start. A vote is
sent only once the file durably covers it. A thread writes the file, and the disk watchdog watches that thread.

- The first attempt, f0d3e33, wrote to the page cache only and was reverted. It would not have survived a power loss. It also
  missed the votes that `VoteQueue` sends without waiting.
- The second attempt also compared an empty store. After all data directories were emptied, the new cluster issued the same
  incarnations again, and two nodes retired at once. `space::refuses_whole_requests_and_keeps_working_on_*` showed it.
- A sync in the background was rejected: an image taken within the last interval would pass.
- If the file cannot be written, the node logs that and continues, so that it still runs on a full system disk. An
  unreadable file stops the start.

The script passed 3 of 3 runs. No test cuts the power of the credentials directory. Cost: a second, serial sync for each
batch of votes; see [the round's cost](../cost-of-fixes.md).

## Test

`tests/bugs/disks/restored_node_votes_without_witnesses.py`.
