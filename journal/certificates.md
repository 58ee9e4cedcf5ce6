# Certificates

## Problem

A member whose whole machine is restored from an image forgets its votes. If the write had two votes, that member and the third form a majority with the old content.
Earlier fixes stored the voters' log positions in more and more places: the voter's `witness` file before every vote, the gateway's disk, the controllers, and commit marks.
A healthy write took two serial syncs and a degraded one three. `qblock bench pressure` then met a p99 of 5 ms at no rate, where 965defd had reached 149 MB/s.
Each store also had a timeout after which the write went on without it, so the old read remained possible.

## Rule

R20: a decision needs three votes, or two whose positions are stored. With three, every majority still has a holder after one restore, so nothing else is synced.

| Option for two votes | Why not |
| --- | --- |
| Send the key and ballot to a witness with the accepts | It cannot tell whether the voter crashed before the accept or lost it later. After a power loss, each key in flight would wait for the other voter |
| Send the payload to a fourth node | It lacks a patch's base, and needs slots and rows (R15, R16) |
| Record once that a group is degraded | Under load some member is always late |
| No witnesses; every reboot needs both partners | A power loss of 600 nodes usually leaves one dead, and nearly all volumes would wait for the operator |

These were rejected by argument, and none was built.

## Implementation

- `Cluster::certify_votes` makes one attempt. After an error the caller repeats the votes, which it already did after other errors. That one path covers a voter's restart, a changed witness list and a new group epoch.
- A write's round counts a block as complete only with its certificate. The marks, the block's lock and the demotion of its third copy all followed completion, so none needed a rule of its own.
  The table of committed but unacknowledged blocks went for the same reason.
- A healthy write allocates nothing for this and starts no task. If its third vote comes after the second, it arms one timer in its own future.
- The collector keeps the position of a voter's *earliest* boot. A round accumulates votes over retries, and a later boot's position would certify a vote that a restore has lost.

## What the first design missed

The model has one key and no purges, floors or changes. Reading the code for each found these:

| Case | Counterexample | Fix |
| --- | --- | --- |
| Purge | Only the coordinator and each partner exchanged positions. A is restored to before the tombstone, and confirmed by its other partner. That partner has purged the key, so A's old payload wins | All three store each other's positions |
| Floors | A second reader relies on floors whose certificate is still in flight | The read that relies on two floors obtains the certificate, not the one that raises them. It costs a round trip per read of an unwritten block while a member is down and the volume is unclean |
| Zeros over zeros | They send no accept, so the write's only evidence is the read of its base | That read needs the witnesses |
| Damaged pending record | The resolution used the two lowest of three promises. A certificate of three holds for no pair | That pair is certified first |
| Repair | Two equal ballots made a commit mark | A node certifies them with its partner, once per batch of keys |
| Join | A source is restored to the epoch before the change, and decides a write with the leaving member | The sources store each other's positions before the last listing |

Two more came from the simulator:

- A gateway was cut off from two witnesses, which the leader saw as up and never replaced. Every write failed. The voter now stores its position for it (`StoreOnWitnesses`).
- A read needed the abort of a change, which waited for witnesses that were down. A voter that [excludes the activation](outcome-of-a-change.md) now aborts without them.

**Wrong guess.** A node's resolution awaited its own promise, for undetected rollbacks. Removing that is safe, but the resolution then gave up the node's own pending write whenever its
call to itself was the slowest. It stays, also because it can restore what a read without witnesses has returned.

## Reads without witnesses

Promise 3 holds for two members alone, so a read proceeds once the two voters have stored the positions. It sends no commit mark, so the next user of the record tries the witnesses again.
`experiments/recovery-model/` checks what that leaves, in 4.7 million states; `output.txt` has the traces. A wrong answer needs all of these:

1. Neither the reader nor voter A reached a majority of A's witnesses during the read.
2. A's whole machine, with its `witness` file, is restored to an image from before its vote, and no majority of the witnesses has received a later position.
3. The other voter does not answer A's start, and the third member, the leader and the witnesses do. `node confirm` would also do, but it states that there was no restore.

The model refuted the first two guesses:

- "The restore follows the read." The read can also end after A's start, if its replies are delayed.
- "Only what the read returned is undone." If the read ran a prepare, its second phase can outrank a write that was in flight, and which the restored A then acknowledges. Nothing that had a complete certificate before the restore is lost.

No protocol can avoid the undone read. After the restore, A, the third member and the witnesses hold the same bytes as after a plain reboot without any read. That reboot must not wait for a dead node, and the read must not wait for the witnesses.
[A later rule](reads-without-witnesses.md) saves the write in flight, and [the leader](positions-on-leader.md) now stands in for silent witnesses.

## Cost

A write now awaits the slowest of three members. In the simulator, that raised the p99 of 4 KiB writes beside a saturating writer to 13 to 15 ms, against 6 ms alone and a limit of 12 ms.
That test had acknowledged on the second vote, as no real gateway did.

The cause is the node's window for a heavy volume. Each node raises it until a light request is delayed, in about one interval of 25. The second vote hid one member's probe, and the third vote meets the probes of all three.
The priority of third copies was not varied: a light volume's requests bypass the windows. Each setting has six runs of 2 s, three with one gateway and three with two.

| Option | Light p99, ms | Longest, ms | Heavy volume, MiB/s |
| --- | --- | --- | --- |
| Before: the window grows by 1/64 per interval, from 512 KiB | 11 to 15 | 23 | 62 to 64 |
| `THIRD_VOTE_DELAY` of 0 | 11 to 14 | 16 | 62 to 64 |
| `THIRD_VOTE_DELAY` of 24 ms | 11 to 14 | 23 | 63 to 64 |
| Smallest window of 384 KiB | 10 to 11 | 13 | 52 |
| Smallest window of 256 KiB | 10 to 11 | 12 | 51 |
| Smallest window of 128 KiB | 9 to 10 | 12 | 37 to 42 |
| Growth by 1/192 only in intervals with a light request | 11 to 13 | 16 | 62 to 64 |
| **Growth by 1/192** | 11 to 12 | 12 | 62 to 64 |
| Growth by 1/256, 1/512 or 1/1000 | 11 to 12 | 12 | 62 to 65 |

That row has no margin to the limit, but costs no throughput. After the light volumes stopped, the window took three times as long to recover, which failed the unit test of that recovery.
The slow growth therefore applies only while a light volume has a recent cost. Both tests then pass unchanged; the latencies of that variant were not recorded.
None of this was measured on real disks, and `THIRD_VOTE_DELAY` (2 to 25 ms) has not been tuned there.
