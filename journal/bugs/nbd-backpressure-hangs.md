# NBD backpressure hangs

Found by an independent model-run test of the NBD server.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A large write on the older of two TCP connections never ended while the shared memory was in use, and blocked its range for good | Its probe was polled only while the connection had capacity, which the write itself had taken | The probe is polled first |
| Without controllers, a new connection's read waited for the first writes of a live connection | Backpressure counted as a possible hangup | The socket is watched for a hangup, and only that counts |

## Cost

Under backpressure, a TCP close can wait behind unsent data. Until it arrives, a new connection that has only read can see an unanswered write take effect, as with any other late close.

## Test

`tests/bugs/clients/probed_write_hangs.py` and `read_waits_for_live_writes.py`; `serves_read_while_overlapping_write_of_open_connection_waits_at_its_limit`.
