# A forking proxy admits a stale guest

Found by an independent model-run test of the NBD clients. 0.2.0 has it too.

## Symptom

A guest reached the Unix socket through `socat` with `fork`. After a failover and its gateway's restart, it overwrote its replacement's data.

## Cause

The gateway identified the client as the proxy's child. The old child had exited, and the new one had started after the restart.

## Fix

A process that has not called `exec` counts as its parent, if that has the same command name. It has ended only when both have exited.

A proxy that executes a program for each connection, or is restarted, still hid its guest. A process with the command name of a known proxy, such as `socat`, `nc` or `sshd`,
now counts as unidentified, like a TCP client.

## Cost

After such a failover, a new guest behind the same proxy process, or behind any known proxy, needs `volume unlock`.

## What remains, and why

An unknown program that is executed for each connection hides its guest. The gateway sees one process exit and a later one connect, as when a guest is started again,
and it may not read another user's descriptors. Refusing both would lock every guest on the Unix socket that returns after a failover, which
`moved_back_guest_refused_after_restart.py` forbids.

## Test

`tests/bugs/clients/forking_proxy_admits_stale_guest.py`, also with `--exec --socat`. `--exec` alone is an expected failure.

## Review

An independent model-run review upheld this. The two processes have one parent, but so have two guests that one shell or service manager starts.
