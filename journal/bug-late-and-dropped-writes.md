# Late and dropped writes

The first two were found by a model-run review of the journal of 965defd, the third by an independent model-run test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of 1,500 writes before `NBD_CMD_DISC`, 1,025 were applied if the client closed its socket | The first failure to send a reply ended the session | A closed connection is read to its end at once, and replies are discarded. New connections wait for its writes |
| A write that waited in a paused TCP proxy overwrote its resent copy's successor | The proxy acknowledges the probe in the client's place | `resend_filter.rs`: the write gets `EIO` if a newer connection has sent the same bytes and the range was overwritten since |
| After packet loss, a closed connection's write overwrote newer data if `NBD_CMD_DISC` followed it | Those writes skipped the probe | Over TCP they are dropped once a newer connection has written |

## Cost

A live TCP connection that was idle gets `EIO` for each write that repeats an overwritten one of a newer connection's first 256, until it
sends another write or completes a read. Reads did not count at first, so 32 of 32 trims failed in `live_tcp_write_gets_eio.py`.

A live older TCP connection that closes without awaiting its replies loses the writes before `NBD_CMD_DISC`. Applying those that overlap
nothing was rejected: they could still start after the newer connection's next write.

## Failed attempt

`experiments/tcp-overwrite-refusal.patch` refuses an older TCP connection's write to any range that a newer connection has written, and stops
advertising multi-conn there. `--no-resend` passed. But a load of two TCP connections to one volume, without any fault, got `EPERM` for 316 of 692 writes,
so it was not kept. That cost is availability only: the bug is open by choice, not because no fix exists.
The patch also left a proxy in front of the Unix socket, and multi-attach volumes.

Refusing only a connection that was silent meanwhile was not built: an idle connection of a live client is silent too.

## What remains

- A write in a proxy that nobody resends has the same bytes and timing as a new write of a live client with two connections. Refusing both would refuse every
  overwrite through the older of two TCP connections.
- If a TCP client closes before its kernel has sent everything, the first reply resets the connection, and `NBD_CMD_DISC` never arrives. The protocol tells a client to await its replies first.

## Test

`tests/bugs/clients/late_and_dropped_writes.py` and `late_disconnect_overwrites.py`; `crates/qblock-nbd/tests/reconnection.rs`.
With `--no-resend`, the first is an expected failure, as is `disconnect_drops_live_tcp_writes.py`.
