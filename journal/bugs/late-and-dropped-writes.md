# Late and dropped writes

[The review of late writes](../review-of-late-writes.md) has the present state and tests.

The first two were found by a model-run review of the journal of 965defd, the third by an independent model-run test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of 1,500 writes before `NBD_CMD_DISC`, 1,025 were applied if the client closed its socket | The first failure to send a reply ended the session | A closed connection is read to its end at once, and replies are discarded. New connections wait for its writes |
| A write that waited in a paused TCP proxy overwrote its resent copy's successor | The proxy acknowledges the probe in the client's place | `resend_filter.rs`: the write gets `EIO` if a newer connection has sent the same bytes and the range was overwritten since |
| After packet loss, a closed connection's write overwrote newer data if `NBD_CMD_DISC` followed it | Those writes skipped the probe | Over TCP, each gets `EIO` if a newer connection has written to its range |
| A dead client's write in a paused proxy overwrote its successor's, although nobody resent it | One acknowledged byte counted as proof of a live client | A write to a range of a newer connection awaits four probes, 400 ms apart. The proxy forwards them, gets a reset and closes |

## Cost

A live TCP connection that was idle gets `EIO` for each write that repeats an overwritten one of a newer connection's first 256, until it
sends another write or completes a read. Reads did not count at first, so 32 of 32 trims failed in `live_tcp_write_gets_eio.py`.

A live TCP connection's first write to a range of a newer connection takes 1.2 s. After it, no connection that existed by then counts as its successor.
If the client closes before that reply, the write is lost, also if it overlaps only in part. Beyond 16,384 ranges, close neighbors are merged, and their gap counts as written.

## Failed attempts

The third fix at first dropped all of the connection's writes, which an independent model-run test showed to be a regression. The guess was that a write without an overlap
could still start after the newer connection's next one. It cannot, if the check directly precedes the start.

Two probes, 1 s apart, failed 2 of 10 runs, probably because a proxy that is blocked on forwarding notices the reset only at its second write. Four passed 40 of 40.

`experiments/tcp-overwrite-refusal.patch` refuses an older TCP connection's write to any range that a newer connection has written, and stops
advertising multi-conn there. `--no-resend` passed. But a load of two TCP connections to one volume, without any fault, got `EPERM` for 316 of 692 writes,
so it was not kept. That cost is availability only: the bug is open by choice, not because no fix exists.
The patch also left a proxy in front of the Unix socket, and multi-attach volumes.

Refusing only a connection that was silent meanwhile was not built: an idle connection of a live client is silent too.

## What remains

- A proxy stays open if its client's host is silent, or if it pauses again. Its write then has the same bytes, timing and acknowledgements as a new write of a live client with two
  connections, because NBD has no message that a client must answer. A server must apply both or refuse both, and refusing is the failed attempt above.
- An overlapping write before `NBD_CMD_DISC` can have been sent before or after the newer connection's write. The server receives the same bytes, and keeps the acknowledged one.
- If a TCP client closes before its kernel has sent everything, the first reply resets the connection, and `NBD_CMD_DISC` never arrives. The protocol tells a client to await its replies first.

## Test

`tests/bugs/clients/late_and_dropped_writes.py`, also with `--no-resend`, `late_disconnect_overwrites.py` and `disconnect_drops_live_tcp_writes.py`; `crates/qblock-nbd/tests/reconnection.rs`.
`--no-resend --silent-host` is an expected failure.
`tests/bugs/clients/disconnect_drops_overlapping_write.py` is an expected failure for an overlapping write before `NBD_CMD_DISC`.
`tests/bugs/clients/repeated_tcp_write_gets_eio.py` is an expected failure for a live connection's repeated write.

## Review

An independent model-run review confirmed that probes cannot detect the silent host, but refuted that a server must apply or refuse both writes. It could close the
older connection without applying the overlapping write: a live client reconnects and resends it, and a dead client's proxy does not.

`experiments/tcp-overwrite-close.patch` does that. `--no-resend --silent-host` passed, but `live_tcp_write_gets_eio.py` lost a connection without any fault,
because libnbd does not reconnect. It was not kept.

## Why no third attempt was made for the silent host

The server can apply the write, fail it, close the connection or wait. The first loses data if the client is dead. The others fail a live libnbd client with two connections,
as both patches showed. A fix must therefore separate the two histories, and these ways do not:

| Way | Reason |
| --- | --- |
| Send more than the proxy can buffer | The reply to a write has no payload, except an error's |
| Wait until the proxy drops its silent client | That takes 15 minutes with Linux's defaults, and has no upper bound |
| Close only a client that reconnects | QEMU and libnbd can send the same handshake |
| Close only if the newer connection has another address | A successor behind the same proxy has the same one. It would pass the test, whose successor uses the Unix socket, and fail two live clients of different addresses |

## Final review

An independent model-run review upheld the table for two connections with one address and no TLS, and found no further way to separate them. It shows that a fix must fail
some live client, not that none exists. Both patches prevent the overwrite, so an acknowledged write is lost here in exchange for availability. Applying one only to
connections with different addresses or TLS certificates would narrow both.
