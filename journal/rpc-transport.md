# RPC transport

Every payload byte crosses this layer three times on a write, and a node may keep 300 connections in
25 MB. The same calls must also run in the deterministic simulator. Nothing in this entry was timed:
the copy counts come from reading the code and from what we know of rustls 0.23, and
`crates/qblock-rpc/examples/throughput.rs` is the benchmark with which to check them.

## Where the simulator plugs in

| Boundary | Consequence |
| --- | --- |
| Typed calls | The multiplexer, the encoding and the role checks would never be simulated |
| Byte stream | A stream cannot lose, duplicate or reorder single messages, which the protocol must survive |
| Frames (chosen) | All code above TCP is simulated, and a fault applies to one message |

## Getting bytes through TLS

| Option | Copies in user space, send + receive | Remarks |
| --- | --- | --- |
| `tokio-rustls` stream | 1 + 2 | Reads at most 4 KiB from the socket at a time: 16 system calls per block |
| rustls unbuffered API | 3 + 2 | We expected this to be the zero-copy choice. Its source shows that received plaintext is still queued in owned chunks, and `encrypt` takes one slice and a separate output buffer, so frames must be concatenated first |
| rustls buffered API, fed from our own buffer (chosen) | 1 + 3 | 256 KiB per system call each way. Small frames share a TLS record through one vectored write |
| Our own record layer on exported keys | 1 + 1 | Saves two copies of data that is in the L1 or L2 cache, at the price of owning nonces and key updates. Not built |

postcard adds one copy on each side. Decoding into owned buffers also means that a cached page never
keeps a whole frame alive. Both copies [were removed later](copies-and-polling.md#kept).

The cipher is AES-128-GCM from aws-lc-rs, chosen over `ring` for its AVX-512 code. It builds with a C
compiler alone; a probe crate with it, rustls and rcgen took about two minutes of CPU time (measured).

## Memory and wake-ups

- One read buffer serves all links of a thread, because each read is decrypted and split into frames
  before the next. A buffer per link would take 75 MB for 300 links.
- A link's send task runs after the tasks that are already scheduled, so their frames share one
  system call without a timer. tokio's timers have a granularity of 1 ms.
- The router polls a handler once before it spawns a task. A request that does not wait costs no task,
  and handlers start in arrival order.
- Dead peers are detected by TCP keepalive and `TCP_USER_TIMEOUT`. Pings would wake each of 1,000
  idle processes for each connection. The cost: a paused process looks alive, because its kernel
  answers, so callers need their own timeouts.

## Handshake

The wire version travels in a preamble inside TLS instead of in ALPN, so that the error can name both
versions. The preamble has a second use. In TLS 1.3 a client finishes its handshake before the server
has checked its certificate, and without a first read an expired certificate would appear as a
connection that closes for no reason.

Revocation is checked for each request rather than in the handshake, because connections last for
months.
