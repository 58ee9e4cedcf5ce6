# A gateway's hung disk stops a worker thread

Found by an independent model-run test of the NBD clients. No release has it.

## Symptom

With the gateway's directory frozen, a client opened a volume that had failed over from there. Another volume's guest got no reply for 75 s.

## Cause

`Predecessors::record_end` wrote `displaced-sessions.txt` on the worker thread.

## Fix

The thread of the client files writes it. That precedes the connection's own file, which the connection [awaits with a timeout](hung-gateway-disk-blocks-connections.md).

## Cost and limits

If the gateway is killed before the write, its successor dates the session's end later. That can refuse a guest, but admits none.

## Test

`tests/bugs/clients/hung_gateway_disk_stops_worker.py`.
