# A forking proxy admits a stale guest

Found by an independent model-run test of the NBD clients. 0.2.0 has it too.

## Symptom

A guest reached the Unix socket through `socat` with `fork`. After a failover and its gateway's restart, it overwrote its replacement's data.

## Cause

The gateway identified the client as the proxy's child. The old child had exited, and the new one had started after the restart.

## Fix

A process that has not called `exec` counts as its parent, if that has the same command name. It has ended only when both have exited.

## Cost

After such a failover, a new guest behind the same proxy process needs `volume unlock`. By the code, a proxy that executes a program for each
connection, such as `sshd`, still hides its guest, as does [any proxy's close](bug-tcp-guest-replays-write.md).

## Test

`tests/bugs/clients/forking_proxy_admits_stale_guest.py`.
