# NBD server and gateway

Unless an entry says "observed", it is reasoning. No option here was timed against another.

## Which thread serves a request

A volume's write state (attachment, version cache, one version in flight per block) must be in one place,
but the export name is known only after negotiation.

| Option | Cost per request | Verdict |
| --- | --- | --- |
| Multi-threaded runtime, locks around volume state | Contended locks; the client could not run in the simulator | Rejected |
| A thread per connection, forwarding to the volume's thread | Two cross-thread wake-ups | Rejected |
| Negotiate on one thread, then move the socket to the volume's thread | None | Chosen |

The price is that one volume can use at most one core of its gateway.

Moving a tokio socket normally takes `into_std`, which is impossible beneath a TLS stream. Duplicating the
descriptor and replacing the socket in place works for both.

Hashing names to workers needs no table, but 8 volumes on 8 workers leave (7/8)^8 = 34% of them idle on
average. The gateway picks the worker with the fewest exports instead.

**Wrong first draft:** an export left its worker when its last connection closed. Each worker is a separate
session at the controllers, so a guest that reconnected could land on another worker and need a hand-over,
which is impossible while the controllers are down. An export now stays as long as its worker holds the
attachment.

## One task per connection

A task per request plus a writer task costs an allocation and a channel hop per request. One task that polls
a `FuturesUnordered` needs no channel, and all replies that complete in one pass leave in one `writev`.
Write payloads are slices of the 256 KiB input buffer, and read segments go to the socket uncopied. The
cost: whoever retains a 4 KiB payload pins 256 KiB, so a cache must copy it.

The 64 MiB limit counts unsent replies too. Otherwise 28-byte read requests from a client that never
receives would allocate without bound.

## A resent request must not be overtaken by its original

| Option | Problem |
| --- | --- |
| A new connection closes the older ones | Breaks multi-conn, and `nbdinfo` would disconnect a guest |
| A new connection takes a fair write lock | Stalls the guest's later writes behind its slowest one |
| Execute a closed connection's remaining input first | A paused gateway would later replay writes that the client has long since resent elsewhere |
| Discard input at every hangup | A client may send writes, `CMD_DISC` and a half-close; the specification requires completing them |
| **Wait for the writes in flight; at a hangup, run the remaining input only if it ends in `CMD_DISC`** | Chosen |

The hangup is read from the reactor's cached readiness, so it costs no system call. That is sufficient
because the new socket is registered with the same epoll instance, and its first event follows the old
socket's hangup. Over TCP a FIN can queue behind unsent data. The guess that no server can close that gap
was wrong; `fault-testing.md` has the probe that does, and why only overlapping requests wait now.

Observed: removing the wait or the hangup check each fails one test in `tests/reconnection.rs`.

## Deliberate departures, for QEMU's sake

- **No `ESHUTDOWN` on SIGTERM.** QEMU resends a request only after a transport error. An error reply would
  reach the guest, so the gateway leaves late requests unanswered and closes.
- **Error messages are cut to 900 bytes**, although 4,096 are permitted. QEMU rejects a long error chunk.
  Observed with qemu-io 10.0: `ENOSPC` with a 4,096-byte message arrives as `EINVAL`, which by default
  reaches the guest instead of pausing it.

## Import and export

- A pipe's length is unknown until it ends. Growing the volume as data arrives costs a Raft commit and a
  catalog broadcast per step. The import instead creates the hidden volume at the maximum size, which is
  free, and `CompleteVolume` sets the real one.
- That made `xz -dc damaged.xz | qblock volume import NAME -` report success for a truncated volume. Guessing
  the size from a partition table fails for other content, and decompressors write whole buffers, so alignment
  proves nothing. A pipe now needs `--size`, or an explicit `--unknown-size`.
- Cleanup by name can lose data: import A pauses, B replaces the incomplete volume and finishes, A resumes,
  fails, and deletes B's result. `AbortImport` takes a `volume_id` and refuses a complete volume.
- **Wrong guess, observed:** dropping the volume handle was expected to permit the cleanup after SIGINT. Writes
  in flight count as an open volume, so 8 of 8 interrupted imports left theirs behind. The import now drains
  and detaches first.
- Reading the head of a volume in use gives an image that never existed. Attaching it for the export would
  give its guest `EPERM`, and always taking a snapshot would make exports depend on the controllers. So an
  attached volume gets a temporary snapshot, and a detached one is read directly, with a final check that
  its attach epoch is unchanged.

## A guest that did not reconnect

In one run of the QEMU test at 9b0a13a, under a load average above 100, the guest got I/O errors 120 s
after a gateway was killed and restarted. The new gateway logged no failed or timed-out negotiation.
The first suspect, a change to the shutdown on `SIGTERM`, was wrong: the signal was `SIGKILL`.

A loop that connected while another opened and closed a listener left 97 of 35,809 loopback connections
half-open (measured). An NBD client sends nothing before the greeting, so it never gets the reset. That fits
the symptoms, but the failed run's socket was not observed. Two listeners closed during the restart: the
killed gateway's, and the launcher's check that the port is free. The check now binds without listening.
The first remains, and does not exist with a Unix socket.
