# Following the manual on separate machines

## Method

The shell blocks of `docs/install.md` ran as printed, with only names and sizes substituted, from the Debian
package on 13 virtual machines: an admin machine, three controllers, four hosts with two nodes each, two
hypervisors and three spares. Their PID 1 was not systemd, so a script applied the units' `User`, `Environment`
and `ExecStart`; restart policy and sandboxing were checked only by `systemd-analyze verify`. The load was
`qemu-io` with `reconnect-delay`: random writes of 4 to 256 KiB, two verified reads after each, and a
comparison of the whole image at the end. The build had the first two fixes below, but not the third.

| Step | Measured result |
| --- | --- |
| Package upgrade and rolling restart of all controllers, nodes and gateways | 29,111 writes and 58,222 reads in the whole run; no error; slowest request 1.06 s |
| Power loss of all controllers, and their directories erased | 6,402 writes around and during the outage; no error |
| `controller rebuild` | 0.2 s. Six images identical; **one of two snapshots was missing** |
| Controller machines destroyed; new ones at other addresses; rebuild | 1.2 s. Eight images identical; `fsck` clean |

## What it changed

**A guest on another hypervisor.** One page said to start the guests of a lost hypervisor elsewhere, and another
to run `volume detach --force` first, or an unfinished write could appear after the guest had read the block.
Attaching on every open would fix that, but a reader would then exclude writers, and a migration's destination
would use up its transfer permission while the source still runs. An open now only ends the attachment of a
holder that is silent. The cost: a gateway that is cut off from the controllers alone loses its attachment when
someone opens the volume elsewhere, where before that took a write.

**Controllers at new addresses.** The stored-cluster fixture needs free ports, but Raft dialed the addresses in
its membership, which only a leader can change. Rewriting the database in the test would have passed it through
the current encoder, which defeats a format test. Controllers now prefer the address in a peer's probe reply.
The lists given to other processes do too, since those write them to `cluster.toml`.

**The missing snapshot.** It was acknowledged just before the power loss. The manual named a window of one
heartbeat in which no node has a catalog change, which looked too short to matter; the first trial hit it.

| Option (reasoned) | Cost per command |
| --- | --- |
| The leader waits for heartbeats to deliver the change | Up to a second on a small cluster |
| The command fetches the state and pushes it | The whole map, megabytes at 1,000 nodes |
| The reply names one group, and the command pushes the changed entries to it (chosen) | Three connections and one sync |

A rebuild reads two members of every group, so it meets one of the two that confirmed. Measured on one machine,
with the controllers killed right after `snapshot create`: 0 of 3 snapshots survived before ac9181d, and 3 of 3 with it.

**Smaller findings.** The first `qblock status` as root created `nodes.txt` so that the authority could not read
it; `cluster init` now creates it. The procedure for new addresses restarted the gateways before the rebuild,
which needlessly ends their attachments.
