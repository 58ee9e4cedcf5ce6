# Attachments and claims in the catalog

## Problem

The controllers kept an open record per session and volume, with 11 flags, beside 13 fields of the volume's entry. From those they guessed
which guest had migrated, failed over or gone stale. Most patches for one scenario broke another, and the records were not in the entry, so
a rebuild of the controllers lost them. [attachments.md](../docs/attachments.md) has the rules that replace them. They come from a randomized model whose calls to the
leader are atomic. This file records where the product departs from that model, and why.

## The leader's knowledge goes into the command

The model reads "is that gateway responsive, and has it a connection?" inside its atomic call. The state machine cannot.

| Option | Verdict |
| --- | --- |
| Store `is_connected` in each claim | Every loss and return of a client is a revision, and a gateway's restart changes 100 entries. It is still stale when a command reads it |
| Reuse `ReleaseIfClosed` and its refusal | It has no answer for "no connection, but the claim stays", and asking ends the epoch |
| Ask the sessions, and put the answers into the command (`Survey`) | Chosen. No side effect, one round trip, and the rules stay a pure function that a table can test |

An identity that the survey lacks counts as connected, so a claim that appears between the survey and the commit refuses the command.

The first version asked only the claim's session. After a gateway's restart that session is dead until a client returns, so the source of an idle guest's migration
counted as silent and was displaced, and the migration back was refused. The simulator's guests found that. The gateway's later sessions now answer for it.

## A repeated `AttachWriter` keeps the epoch

In the model, each new connection's first write beside another claim takes a new epoch. That drains the holder's writes, drops its version cache, and loses the epoch if the
leader fails between the two steps. The displacement is all that is needed, so the call has `keeps_epoch`. Two things then no longer follow from the epoch:

- The compare-and-swap. A delayed duplicate would displace later readers, so the request also names the revision that it knows.
- The entry on the nodes. Writes under an old epoch carry no new entry, so a rebuild could forget the displacement. The gateway has two members store it before the write.

## Counterexamples to the proposed rules

| Proposal | Counterexample | Rule now |
| --- | --- | --- |
| A withdrawal only ends the transfer | The source's gateway restarts, the operator withdraws, and the destination's QEMU writes first. It overwrites the guest | The destination becomes `standby`. `displaced` would also refuse it, but then every retry of a failed migration needs an unlock, because that QEMU ends without `NBD_CMD_DISC` |
| An unlock ends every stale claim | A guest of a deleted volume is still connected. After the unlock and a gateway's restart, it reads the new volume | A claim with another target stays while it has a connection. Its gateway refuses new opens, so that connection can only be the old guest's |
| A cleanly stopped gateway blocks nothing | It starts again cut off from the controllers, serves a guest, and is killed. The nodes dropped its announcement, because the controllers await known gateways | Nodes keep the announcement of a gateway that is recorded as stopped |
| The holder always drains for a permitted writer | Two running gateways with one name share claims and IDs, and would exchange the volume with each write | A holder of the same name releases only a closed volume |
| Every revocation raises the epoch | On a multi-attach volume that fails the waiting writes of another gateway's guest | Only if the revoked gateway is the holder |
| A rename needs a closed head | A gateway's client of a snapshot reconnects by name too, and its claim would leave the volume, which could then be deleted under it | A gateway's claim on a snapshot also refuses a rename |

## Smaller decisions

- **"A volume with an ID depends on no other gateway."** A deletion follows `detach`, when the volume has no ID any more. `is_used_by_id` remembers it until a gateway writes by bare name.
  A client that the controllers do not know cannot have written, and the nodes' announcements are still asked.
- **The enforced upgrade step** is `permitted_gateways`. A forced deletion leaves only the name in `restricted_names`. A displaced claim per gateway would be
  300 claims for each volume, in a table that every process receives.
- **`unlock --all` ends no active claim,** and `cluster up` lifts only `permitted_gateways`. Otherwise an upgrade would clear the locks of a forced revert, and the claims of idle guests that have yet to reconnect.
- **A client that cannot write has a lease.** The end of a connection proves no exit, so a killed export would keep its volume open for good. If such a client was only cut off, its reads fail, and no data is lost.
- **An ID has no claim that ends with the source's process,** so the default source of a second transfer is chosen by the gateways' connections. A wrong choice is harmless, because the ID is then valid on both.

## What remains by bare name

A gateway restarts under an idle guest, and another client writes through that gateway and disconnects. The first version then forgot the guest. Letting only a reconnecting client end a loss seemed
useless against `qemu-io`, and to keep a volume open after every restart under fio. [idle-guests-by-bare-name.md](idle-guests-by-bare-name.md) corrects that, and what is said above of a second transfer's source.

## Measurement

3,000 connections to 3,000 volumes on 30 gateways and 6 nodes, all started at once, each with one write of 4 KiB. One run of the development profile, on 32 cores with a load average of 73 to 89 from other builds.

| Export names | All writes acknowledged | Slowest open | Errors |
| --- | --- | --- | --- |
| Bare, first use | 14.9 s | 6.7 s | 0 |
| Bare, each on another gateway than before | 11.2 s | 7.2 s | 0 |
| IDs | 2.6 s | 0.7 s | 0 |

A session has one report in flight, and one report is one revision. Batching across sessions in the leader was not needed for the target of 30 s.
