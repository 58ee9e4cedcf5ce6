# Changing a replica set

A joining node D must end with the highest record, promise, floor and fence of both remaining
members A and B, and the time with only two voters must be short. Unless marked as measured, what
follows is reasoning, checked by `crates/qblock-sim/tests/membership`.

## How D catches up

| Option | Work while the group has two voters | Verdict |
| --- | --- | --- |
| Copy payloads in step 1, install all records in step 3 | 190,000 log entries for one group of a 4 TB node | Too slow |
| A and B track the keys changed since step 1 | The difference | State on three nodes that must survive crashes and competing joins |
| One pass that makes D equal to the maximum of A and B, run repeatedly | The digest buckets that differ | Chosen |

The pass remembers nothing, so a first copy, a rejoin with an old disk, a return to a group with
surplus copies and a retry under a later epoch are the same code. A rolled-back node that held eight
blocks fetched only the one that had changed (measured in the simulator).

Three first drafts were wrong:

- **Digests alone.** They cover accepted ballots, not promises. Entries that are pending or promised
  are always listed.
- **Floors read with the last page.** A write commits on A and B after its page was listed, the
  writer is fenced, and the floor rises. D would vote "absent" above a committed write. Floors are
  read before any entry.
- **Fetching the listed version.** A hot block is overwritten before the fetch arrives, every time.
  `FetchCurrentBlock` returns state and payload together, and a member's state only rises.

A write that commits after D's last fetch is on both A and B, because nobody else votes. Every
majority of {A, B, D} contains one of them, so D is a member that missed a write, and repair applies.

R8 allows activation without a payload that every survivor lacks. For a pending record that would be
harmful: D's vote would commit it over an intact predecessor. The exception therefore needs a
committed record or a lost leaving member. A member that is only past its grace period counts as
surviving, since it may hold the last copy.

## Deviations from the first design

- **Joining is not stored.** Before step 2, D's copies protect nothing, so after a crash they are
  surplus and the next offer reuses them. From step 2 on, the group entry is the durable record.
- **D drops entries that neither A nor B has before the activation, not after it.** Afterwards D
  votes, and a crash would leave it voting with a purged block. The evidence is as strong: A and B
  are a majority, so a record that both lack is uncommitted, purged or unreachable.

## Deciding the outcome

Only D uses the lowest ballot, and only to activate, after [the promises of A and B](outcome-of-a-change.md). Any
involved node proposes abort after 1 s without a message from D. A fixed timeout would abort every
large change on a loaded machine, and a long one would stall writes when A dies during a change.

An entry that members derive from a decision keeps its old revision. That shows, without further
state, which outcomes the controllers have yet to record.

## Rollback detection

The journal shares the store's log, so one position covers records, fences and decision votes.

The difficulty was keeping the evidence. A rolled-back node starts with a higher boot count, so its
new position replaces the witness that would expose it. It therefore gives no position to partners or
gateways before its check is over. Partners journal their witnesses once a second; otherwise stopping
the cluster and restoring one old directory would go unnoticed without controllers.

## Purge

The one-block model keeps a key's promise after a purge. The store drops the whole entry, which needed
two conditions beyond R10:

- A reader resolves a block above an unfinished write, and the old tombstone wins. A and B purge it,
  accept the resent write and acknowledge it. C's tombstone then hides the write. Such a record is
  kept until its writer is fenced.
- After a purge the key has the floor's ballot, which can outrank a write that the node missed. All
  three members must have the same fence at the confirmation and at the purge.

Measured in the simulator: with purges triggered only by heartbeats, a loop of writes and discards
filled a 32-slot node's record table in 0.6 s and got `ENOSPC`. A due purge now counts as expected reclamation.

## Rebuilding without a majority

Letting the controllers name two empty members was rejected: they would be a majority that reads
zeros until repair catches up. The operator's command instead begins an ordinary change, has the
joining node collect from every remaining disk, and stands in for the decision register.
