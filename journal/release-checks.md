# The checks of release 0.3.0

## Making 200,000 schedules affordable

A random schedule took 0.21 to 0.34 s of CPU time on the busy 32-core machine, so 200,000 needed about 15 core-hours. The first guess was that a check or the
in-memory disk dominates. It does not: no symbol exceeds 9%, the copy checks take about 5%, and the rest is the product's code and tokio.

| Option | Result |
| --- | --- |
| mimalloc without purging, and with large pages | 8.4 and 8.0 s for 40 schedules, against 7.5 s. No gain |
| Fewer checks, or shorter schedules | Not tried, because it would check less |
| Profile-guided optimization, trained on 400 schedules | 17.8 s instead of 27.5 s for 180 schedules side by side, with the same virtual times. Chosen |

The profile came from 621b24ac, and the gain was measured on the same product code. Later builds reused it, and the compiler ignores it for changed functions.
It is no part of the build, because training takes a second build of 35 CPU minutes and an `llvm-profdata` of rustc's LLVM version.

## Schedules

The seeds are spread evenly over the four ranges of [the manual](../docs/testing.md#simulator).

| Commit | Passed | Failed |
| --- | --- | --- |
| 621b24ac | 19,000 | 0 |
| 94b503ed, with the same product code | 47,494 | 6 |
| 005b0892 | 7,741 | 0 |
| cdc805cf | 63,966 | 3 |

The only later change of the product is the launcher's parsing of `pid` files (31fac901), which the simulator does not contain.
The goal of 200,000 schedules on the release was missed, because the run had the lowest priority beside the release's builds and tests.
At three failures in 64,000, a longer run would probably find more.

| Seed on 94b503ed | Symptom | Cause |
| --- | --- | --- |
| 3511010514 | A stale guest overwrote a later writer | Product: [a claim that only the controllers had](simulator-findings.md#a-claim-that-only-the-controllers-had). Fixed |
| 1511005258 | The rightful guest was displaced after a power loss | Product: [the end of a claim was taken for an unlock](simulator-findings.md#unconfirmed-findings). Fixed |
| 1511004618 | A large discard got `EIO` from a takeover | Checker. The simulated gateway repeats a write after `StaleRequest`, so that error had no rule. A discard above 32 MiB wraps it in `Indeterminate`. It now passes on a fenced gateway of a multi-attach volume |
| 1511007018 | A running gateway refused a reused name | Checker. A forced revert of the new volume had locked the gateway's claim on the deleted one (W3, W4). It now passes after such a lock |
| 511013192 | `NameUnconfirmed`, 5.4 s after a lost message | Checker. It looked back one call timeout for a fault, and a lost poll takes 1 s longer to fail |
| 1511012119 | A node dropped a pending record without evidence | Checker, by its trace. A gateway exposed the node's rollback 15 s late, when the check no longer counted it as damaged. The new incarnation replaced a record that only it held, and that was never acknowledged. `experiments/late-rollback-check.patch` would allow that, but was neither compiled nor run |

The last failure was overlooked for half an hour, because the command that listed new failures skipped the first lines of a list that is sorted by seed.

### A lock that becomes a lost client

Seed 1600007787 fails on cdc805cf, and is open. A gateway that never stopped refused a read of a new volume with `NameReused`. No data was wrong.

| Time | Event |
| --- | --- |
| 0.151 s | A forced detach starts, while `gateway-0` has a claim |
| 3.616 s | In one report, the gateway ends that claim and opens another without a leader. The recorded claim stays, as a locked one does (W3), so the gateway adopts its ID |
| 4.174 s | After the unlocks, the claim is displaced. It never ends, although no client of it can reconnect |
| 8.189 s | The volume has been deleted by force and created again, and the gateway refuses the name (W4) |

By reading, `adopt_record` counts every claim with another ID as having lost a client, because it takes that for a claim of an earlier process. Here it was the same process's.

### Outdated surplus copies prevent a replacement

Seed 2610000464 fails on cdc805cf, and is open. 600 s after a node's removal, a group of three blocks still has two members. The only eligible node has four available slots
and five surplus copies, and answers every offer with `NoFreeSpace`. By reading, `OfferedSlots::is_admitted` counts all of the receiver's copies of that group, also the outdated ones.
The node is below high water, so it never drops them.

### A large discard that does not end

Seed 2620000464 does not end on cdc805cf. A discard above 32 MiB starts at 0.367 s, before twelve injected flattens. After 389 s of virtual time its gateway still stages and
releases blocks, and one member refuses them for lack of rows. That matches the [known wait of a large trim](bugs/discard-half-applied-with-node-down.md) after a snapshot, and was not diagnosed further.
The schedule waits for all requests before it adds space, so only the simulator's real-time limit ended it.

## Upgrades and installation

`experiments/release-checks/` has the two scripts. These checks ran on the product code of cdc805cf, before the launcher's change. The comparison of `--help` ran on 8950e675.

| Check | Result |
| --- | --- |
| `upgrade-cluster` from b706ca5, 965defd and 410fc838, after a stop and after SIGKILL | Every byte of three volumes and two snapshots is kept in all six runs |
| The archives of all formats, with the five of 0.3.0 | All 20 `stored_cluster::` tests pass |
| `run-earlier-examples`: the manual of 410fc838 on a local cluster | All 73 commands and shell blocks succeed. No JSON field or metric of that build's run is missing |
| That manual's installation, with `documented_installation.py` | Passes |
| Commands and options in `--help`, against 0.2.0 | Only `--force` of `controller rebuild` and `restore` is gone, which the changelog states |
| The README's commands in a fresh clone | `cluster up` and the block after it succeed |
| The Debian package, unpacked outside the checkout | Serves a verified write, and runs `bench pressure` for 10 s without an error |
| `cargo install --locked --git`, run without the checkout | The same |

Comparing the two manuals found three changes that the changelog lacked as steps: SIGHUP, `cluster restore` in place of deleting the `witness*` files, and the client's `RequestStamp`.
The package also lacked the changelog, to which its upgrade page refers.

These examples of the earlier manual were not run: those with `virsh`, `ssh`, `rbd` or a QEMU guest, the Prometheus configuration, the benchmarks, and the recovery of lost groups.
The Rust example is unchanged. The package was not installed under systemd.
