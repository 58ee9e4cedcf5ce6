# Reloading a gateway

A restart of a gateway took 0.15 s, but QEMU waits 1 s before it reconnects, and without `reconnect-delay` its requests fail. libvirt 9.0 cannot set that option.
An upgrade therefore had to keep the connections themselves. The target was that no write waits over 250 ms.

## What the controllers see

| Option | Result |
| --- | --- |
| Detach, execute, and open each export again as a new session | Rejected on paper. `AttachWriter` is not neutral: it displaces other claims, and cancels a transfer whose source has a newer connection. A new session adopts each claim as one with a lost client, which only an unlock ends. Each of these would need an exception |
| Keep the session and its attach epochs, with their sequence counters | Rejected. It needs no leader, but one mistake in the saved counter gives two contents one version, and no node could notice |
| Keep the session, and renew each epoch | Chosen. The session's identifier, claims and report sequence pass on, so the controllers see a pause and a new connection, which they already tolerate. `RenewAttachment` exists for snapshots: one commit, no change of claims, and no effect after a takeover |

The chosen option needed no change in the controllers. Its cost is that a reload needs a leader, so it is refused without one.

A saved state is valid only until a task of its thread runs: a later report would reuse a sequence. Each worker therefore blocks its thread after the save.
The save itself changes nothing, so a failed `execve` only has to unblock the threads.

## Draining

The first design stopped all connections and waited up to 5 s. One volume at its rate limit, or without space, would then stall every guest of the hypervisor, and the reload would still fail.
Now all connections pause for at most 80 ms. Those that have not finished stay paused while the others continue, and the pause of all is repeated afterwards.

Unread input and unsent replies are copied, so a client that stops in the middle of a request, or reads no replies, delays nothing. Requests in flight are never passed on: their outcome
would be unknown, and each reload would end its epochs uncleanly.

TLS connections are closed. rustls cannot restore a connection from its secrets. Refusing the reload while one is open would let one remote client force a restart on all local guests.

## Checking the next executable

After `execve` there is no way back. A version number would have to be raised by hand, so the next executable runs as a child first, and decodes the real saved state without the cached cluster state.
The child starts before the pause, which also loads the file into the page cache. It sees the same options, so an invalid configuration cancels the reload too.

`execve` resets signal handlers. A second SIGHUP would end the process before it has installed its own, so the signal is ignored across the call. SIGTERM gets its default action
instead, because a handler's record of it would be lost.

## Where the time went

Slowest write in 8 reloads, by `benchmarks/reload.py`: release build without link-time optimization, 4 nodes on tmpfs, 2,000 writes per second, and a load average of 35 to 60 on 32 cores from other work.
One run each; the figure in parentheses is the same run without reloads.

| Build | 1 volume | 50 volumes | 200 volumes |
| --- | --- | --- | --- |
| First version | 468 ms (24); 272 ms (11) | 516 ms (117); 434 ms (32) | 781 ms (345) |
| Without AWS-LC's jitter entropy | 99 ms (22) | 166 ms (36) | 632 ms (470); 99 to 168 ms in each of 6 reloads at a load of 35 |
| The same at real-time priority, at a load near 100 | 51 ms (20) | 88 ms (57) | 365 ms (63); 80 to 130 ms in each of 6 reloads of another run |

The guesses were the address space's teardown, the decoding of the state and the renewals. A profile instead showed `jent_*` functions: AWS-LC collects CPU jitter before its first random byte,
and every worker's first handshake waits for that. Its documented opt-out seeds from the kernel and the CPU's generator.

With 200 volumes, the renewals were sent 50 to 65 ms after the signal, and all were granted 36 to 50 ms later, so a batched method was not built. With 1 GiB read into the cache before each reload, 10 volumes waited 176 ms (48).

That build missed the target with a large state. One volume waited 208 ms with 65,536 groups, and 562 ms with 3,000 volumes of 42 snapshots as well.

## Checkpoints

`perf record` of the gateway, in intervals of 10 or 20 ms: 8 workers, 65,536 groups, a catalog of 5.4 MiB, 200 writing volumes, a profiling build at real-time priority on a busy machine.

| Step in the pause | Before, ms | With checkpoints, ms |
| --- | --- | --- |
| Each worker encodes its state | 45 to 100 | Under 10 |
| The main thread joins 8 states and their proofs, about 100 MB, and writes them | 110 to 440 | 0 |
| `execve` | 20 | 15 |
| The main thread reads and splits them, and starts the workers | 90 | 12 |
| Each worker decodes its state, and before also its proofs | 75 | 60 |
| Handshakes and renewals | 50 | About 50 |
| Slowest write, 200 volumes | 799, 824, 482 | 179, 160, 140, 152 |
| Slowest write, one volume | 674, 305, 602 | 115, 109, 117, 109 |

The guess had been the encoding and decoding. The largest part was the main thread's copies, and most of their time was the kernel's zeroing of new pages, which is slow when the hypervisor must provide them.

Each worker's state is now written to a file of its own while requests still run. The worker only copies the entries' reference counts, and another thread encodes them. In the pause it saves the entries whose allocation
differs from the checkpoint's. Selecting them by revision would miss a fence, which can raise an epoch without one. The worker merges that difference into a copy of the checkpoint and compares the result
with its state. If they differ, as after a change of history, it saves the whole state. The checkpoint also lists the entries of each proof, so no proof is decoded.

That build still decoded the catalog in every worker: with 410,000 snapshots, the slowest writes took 434 to 729 ms on the busy machine. Each checkpoint now omits the entries that equal the first worker's.
Those are encoded once, in one part for each worker. The successor's workers decode the parts in parallel and share the entries, so each still gets exactly its own state.

| Idle machine, 65,536 groups, 10 reloads, one run each | Slowest write, ms |
| --- | --- |
| Checkpoints, on a disk: one volume; 200 volumes | 68; 127 |
| With shared entries, on tmpfs, 200 volumes: 126,000 snapshots; 420,000 | 129; 133 |

On the busy machine, at a load near 100, the last build took 115 to 198 ms for one volume, and 207 to 992 ms for 200. Without reloads, the slowest writes there took 24 to 110 ms. Each worker still decodes its groups and copies its proofs in the pause.
A catalog at its limit, and more groups, were not measured.

The test with unread replies failed in 5 of 9 runs at a load near 80, because the check did not receive and decode them within 2 s. With a pipe of 1 MiB instead of 64 KiB, it failed in 1 of 4 at a load near 150.
The check copied 64 MiB twice into new pages, from the pipe and in the decoder, although it interprets none of those bytes. It now gets a second encoding of the state,
with at most one byte of each connection's input and output. A longer timeout was rejected, because all guests are paused during it, and no value bounds a cost that clients choose.
With 4 to 6 instances of that test on 2 busy cores, 4 of 10 failed before the change, and 0 of 10 after it.
The 2 s remain for an executable that hangs. A machine that does not run the check for that long still cancels the reload, and the gateway continues.

| Rejected | Reason |
| --- | --- |
| Restore only the open volumes at first, and the catalog later | Claims and lookups would run on an incomplete state, and the first poll would fetch the whole one |
| One checkpoint for all workers | A worker could receive entries that are newer than its session, without observing their arrival, as in a takeover of a multi-attach volume |
| Start the successor beside the running process, and pass it the sockets | The process ID would change, on which systemd and the launcher rely |

## Growing a volume

`--reconnect` could have been a request to the gateway's sessions, which a paused or reloading gateway would miss. It is instead a size in the volume's entry: a gateway closes each connection that was told less.
That is idempotent, and spares the connections that already have the new size. It is a second command after the resize, because a client that reconnects without a leader must find the size in any group.

## The test-only next version

A second build would double the build time of CI. One executable is both builds instead, selected when a process starts. The present build does not route the new method and refuses the new format's version byte,
so early use of either fails as it would between releases. It cannot show that a real release has kept its old code paths; only a test against the previous release's executable can.
