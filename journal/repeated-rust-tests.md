# Repeating the Rust tests

CI refused two submissions, each for one intermittent Rust test. A model then repeated whole test executables with 17 threads on 32 shared cores,
at load averages of 40 to 700. [Earlier failures](intermittent-failures.md) have their own file.

## Counts at ffce27b

| Executable | Runs | Failed tests |
| --- | --- | --- |
| `cluster` | 3, and 1 at 8a8a397 | ext4 once, flatten once |
| Most new `cluster` tests, with those of a lost rack and a flapping node | 7 | Lost rack once |
| Unit tests of the gateway | 214 | Client files 4 times, listener 8 times |
| Controller: integration, unit | 31, 10 | None |
| NBD: reconnection, server, stalled device | 108, 48, 171 | None |
| RPC: TCP, unit | 38, 43 | None |
| Node requests, store, disk conformance | 36, 8, 26 | None |
| Other unit and protocol tests | 72 to 300 each | None |
| Simulator and history checker, which are seeded | 1 to 31 each | None |

## Causes

| Test | Cause | Change | Evidence |
| --- | --- | --- | --- |
| Gateway's client files and listener | Another test's child process held their descriptors until its `exec` | 5429618 uses a thread | 0 of 100 runs failed afterwards |
| `replaces_lost_rack_*` | A member had missed a write, and the kill took one of the other two copies, which promise 1 permits. The benchmark reported a lost copy | It waits for three copies, and kills before the load resumes | With one survivor paused repeatedly before the kill, 3 of 3 runs failed, and 0 of 3 afterwards |
| `loses_nothing_in_flatten_*` | The test paused the command for 12/13 of the time, and its 180 s ended. That it was slow and had not hung is an inference | The test observes in its own process, so the pauses are short | 0 of 10 failed afterwards |
| `finishes_repair_of_lost_rack_*` | It polled with `fsck`, which read every copy for about 90% of the time. The wait took up to 125 of 180 s | It polls `status` first, within the same timeout | No failure was seen, before or afterwards |
| `dashboard::*` | The driver's port was a released ephemeral one | A port below that range | Found by reading only |
| `lets_second_gateway_write_*` | `EPERM` for a write directly after another gateway's forced detach. From the code, the gateway dated it by an entry from before the detach | [The command waits for that gateway](bugs/write-after-forced-detach-refused.md) | Failed in 1 of 31 runs with pauses, before the change |

## Random pauses

To imitate steal time, each service ran for up to 0.8 s and was then stopped for up to 0.4 s, repeatedly. Of 113 cluster tests, only the last one above failed.
A first attempt failed 20 of 46 tests because services vanished without a message. It also stopped them before their launcher had exited, and the kernel
sends `SIGHUP` to a newly orphaned process group that has a stopped member.

## Unchanged

- `keeps_ext4_consistent_*` could not unmount its FUSE file for 60 s. A mount namespace that another process creates copies the test's mount and keeps its loop
  device attached; an experiment confirmed that mechanism, but not that it caused this failure. Only the bug scripts create namespaces, and `.ci/run` starts them later.
  A namespace for the test would do the same to the other tests' mounts.
- `bounds_repair_traffic_*` had failed at high load earlier. It passed all of 21 runs, so that cause is unknown. In six runs that printed their figures, the disks read less than the clients.
- `guest_survives_*` once got no line from QEMU within its timeout, at a load average of about 80 and without a log of the step. It passed the next 11 runs.
  A second `ENOSPC` after `cont` was our guess. But in six rounds at a load of about 100, 32 MiB were written within 0.5 s of the health `ok`, with 114 MiB free on each node.
  The step itself took 41 s at a load of 43, of a timeout of 180 s: the emulated guest copied 32 MiB through `tee` beside its workload. With `dd` it took 3 s.
  The timeout was not reproduced, so a silent console now reports QEMU's state.
