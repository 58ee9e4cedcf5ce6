# An idle guest loses its volume after a gateway restart

Found by an independent model-run test of 9132ff4. 965defd has it too.

## Symptom

A guest has written, and is idle while its gateway restarts. A second guest on another gateway can then write to the volume. The
first guest gets `EPERM` when it reconnects.

## Cause

QEMU reconnects only for a request. Until then the restarted gateway has nothing open, and
[the writer's record alone refuses nothing](bug-restart-releases-attachment.md).

## State

Open. Two fixes were considered, and neither was built:

| Fix | Drawback |
| --- | --- |
| Refuse other gateways while the writer's gateway runs and its record remains | A hypervisor that has rebooted would block the failover of all its guests |
| Store each writer's process ID, start time and boot ID, and keep the volume open after the restart while that process lives and has not reconnected | It covers only the Unix socket. It also refuses a program that survives the restart and continues on another gateway |

The second is the one to try, with the fault tests and a check of such programs.

## Test

`tests/bugs/clients/idle_guest_loses_volume_after_restart.py`, an expected failure.
