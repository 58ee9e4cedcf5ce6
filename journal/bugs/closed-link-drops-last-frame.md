# A link that is closed directly after it moved drops its last frames

Found by CI, where `delivers_last_frame_and_end_of_link_that_is_dropped_on_network_thread` failed once. 0.2.0 has the same code.

## Symptom

The peer sees the end of the link without the frames that were queued before it. The test failed in 52 of 2,000 runs on a busy machine.
No data is at risk, because the call fails as it would for any lost connection.

## Cause

A closed link sends what its socket takes at once. Tokio's `try_write` makes no system call until its reactor has seen the socket
writable, and a link registers its socket anew whenever it starts or changes threads. An empty socket therefore counted as full.

## Fix

After `WouldBlock`, `TlsWriter` calls `send` itself. A full socket costs one more system call.

## Test

`delivers_frame_of_link_that_is_dropped_before_runtime_polls_its_socket` needs no race, and fails without the fix.
The unchanged test above passed 2,000 of 2,000 runs with it.
