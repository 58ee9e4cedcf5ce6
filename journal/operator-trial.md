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

## Directed checks on one machine

A model that had written none of the product checked what [the final audit](final-audit.md) had left out. It used
real processes and libnbd, and compared each volume with a copy in memory. The machine was shared and the data was
on tmpfs, so the latencies only show that nothing stalled.

| Subject | Commit | Check | Result |
| --- | --- | --- | --- |
| Repair | 161bf55 | One of six nodes killed at 87% fill | Receivers stopped at 97.7%. 880 blocks kept two copies until a discard freed space. No error in 2,708 overwrites |
| Reclamation | b25b093 | Deleting a volume and a snapshot, cutting a quota to an eighth, and a discard; 1.5 GiB each | The longest of 9,167 concurrent writes took 23 ms, and 18 ms on the idle cluster |
| Resent writes | 161bf55 | 120 closed or reset connections and killed gateways, with two nodes paused | No old request overwrote a newer one |
| Import | 161bf55 | 42 images of 1 byte to 33 MiB; too little space; killed importers and nodes | Identical exports, and no leaked space |
| Roles | 161bf55 | 24 commands with each of four certificates other than an admin's | No command changed anything |
| Controller rebuild | b25b093 | Six in a row under load: wiped, rolled back, restored, with a node down, during a drain | All data intact. One `EIO` per rebuild, as documented |

All six passed again on bbd83c3.

### A new volume returned another volume's data

After all controllers were restored from an image that lacked only the latest volume, the next volume got the same
`volume_id` and read its blocks. That happened in 2 of 4 attempts on 9ca45ab. Controllers detect their rollback from
the nodes' revisions, but these nodes knew the volume only as a single entry from the gateway.
[Heartbeats now report those too](controller-recovery.md).

### Smaller findings

| Finding | Now |
| --- | --- |
| With both holders of a block down, `block locate` called it unwritten, and `fsck` succeeded | Both fail without a majority |
| Completing an import undid a `volume resize` | The resize is refused |
| `node set-quota` accepted less than the node's metadata, and the files then exceeded it | Such a quota is refused |
| `~` and `$HOME` in a configured path became directory names | Such a path is refused |

## The README as a new user

An unprivileged user with two cores, 1,024 file descriptors and a fresh clone followed "Run it" on bbd83c3, with
`--nbd-port 0` added. The cluster was ready in 2 s. Every command worked, and the clone kept its data across Ctrl-C
and a restart. The README's clone had the name that `cluster up` suggests for a new volume, so it was renamed.
The first build took 8 minutes on two shared cores (dcd78de, crates already downloaded). `scripts/check` was not
run to its end as that user.
