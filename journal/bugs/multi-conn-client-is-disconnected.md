# A libnbd client with block status is disconnected

Found by an independent model-run test. The first case is fixed, and the second is open.

## Symptom

1. A client with several connections lost one when it wrote a range that another had written, so `mkfs` through nbdfuse and nbdkit failed.
2. A client that had connected before a transfer to its gateway lost its connection at the first write.

## Cause

A libnbd client that selects a metadata context negotiates as QEMU does, so W7 closes its outdated connections. The export still advertised multi-conn.

## Fix

1. A writable export no longer advertises multi-conn to a connection that W7 can close.
2. Open. The gateway gets the same handshake and write as from a dead QEMU whose write has waited in a proxy, and must not apply that one. Request cookies could tell some clients apart, but that would be a guess about their versions. No fix was built.

## Test

`tests/bugs/migration/multi_conn_client_is_disconnected.py`. With `--transfer` it is an expected failure.

## Cost

`nbdcopy` reads a bare name over one connection instead of four. That was not timed. A snapshot keeps multi-conn.
