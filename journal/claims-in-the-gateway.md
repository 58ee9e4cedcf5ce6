# Claims in the gateway and the client

The catalog's side is in [claims-in-the-catalog.md](claims-in-the-catalog.md), and the rules are in [docs/attachments.md](../docs/attachments.md).

## Problem

The gateway decided which NBD client was stale from process start times, socket inodes, peer addresses and timers, with a file for each connection. Each write
passed a lookup of the nodes' catalog, three checks of its client and a filter of resent payloads. About 50 known issues came from wrong guesses.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How does a restarted gateway find its lost clients? | Adopt every recorded claim at the start, on the right worker; or report only changes | Changes. Absence from a report ends nothing, so a recorded claim that no worker has in memory is a lost one. The next open adopts it |
| What does a write check? | A flag that an observer of the catalog maintains; or the entry's revision | The revision under which the handle was last admitted, in the lookup that the epoch needs anyway. No observer can be late, and `check_writer` is the leader's own function |
| How does a loss end? | A flag that the next first write clears; or two sequences | The end of the latest lost connection against the open of the newest writer. A closed connection drains its writes first, so its successor can write before the loss is recorded, and a flag would then stay set |
| Who writes the claim file? | One file per worker; or one task for all | One task on the accepting thread. The number of workers can change at a restart. Their shared list also keeps any worker from confirming a deletion's check while another has an unreported claim |
| Which connections share W7's ranges? | Those of a volume; or of an export name | Of an export name. Otherwise a bare-name write that gets `EPERM` would disconnect the guest that has the ID |
| What makes an open current without a leader? | A majority of the volume's first group; or of any group | Any group, in one lookup that all waiting opens share. Promise 3 must hold while that first group is down |
| Does a paused holder look up the catalog before it writes? | As before; or rely on W8 | W8. The lookup needed a leader, and read the clock in every write. The test without a leader was an expected failure, and now passes |

## A gateway that starts before the storage

An error in the handshake tells a client that its export does not exist, so the gateway waits. An unlimited wait for every option would make `qemu-img info` hang
without a word, and its handshake equals a guest's. So an option that only asks about an export fails after 120 s with the cause, and the one that selects it waits
as long as its client does. QEMU always asks first, so a guest needs `open-timeout` for a longer outage. A name that a majority does not know still fails at once.

## Counterexamples to the proposal and to the first version

- **An orderly close of a Rust client's connection cannot end its claim.** A running client also closes a connection that has timed out. Only its report ends the claim.
  That left the volume of a killed `volume export` open, so a client that declares that it never writes has a lease.
- **A gateway can run with an administrator's certificate.** The controllers then kept its claims per session, and after a restart a stale guest got a new one. It now declares
  itself in its reports. Its name includes the host, because that certificate can be on many machines, and the gateways of one name share their claims.
- **Empty controllers accept a report** until a node tells them of their loss. The gateway did not find the claim in the reply, ended it and cleared its file, and after the rebuild
  the guest overwrote its replacement. The simulator's guests found it. A reply of another history is now no reply, and a served client's claim stays unreported until it is seen.
- **`StaleRequest` was `EPERM`.** On a multi-attach volume that told a guest with a valid ID that it may not write. It is `EIO`.

## Measurement

`benchmarks/guest_start.py`: 3,000 guests on 4 gateways and 6 nodes connect at once, write 4 KiB and read it back. One run of a development build, on 32 cores with a load average of 60:

| Export name | Median | Slowest |
| --- | --- | --- |
| Bare | 4.5 s | 5.5 s |
| `NAME/ID` | 3.2 s | 3.6 s |

In the simulator, 20 concurrent takeovers on 48 nodes with one group unavailable take 2.04 s, which is W8's timeout, and send 98 pushes in all. The same test with 600 nodes
did not finish within 4 minutes of real time, so that size is not measured.

A later run of `guest_start.py` with a debug build, at a load average of 130, took at most 16.4 s by bare name and 32.8 s by ID. With the executable of 0.3.0, at a load average of 22 to 68, one run took at most 7.8 s and 3.9 s.
