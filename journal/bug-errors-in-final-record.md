# Two unexplained errors in a recorded fault run

Open, and not diagnosed. Found by an independent model-written checker of clients' requests, in a run of 240 s on 0b38e38 that began with an upgrade from 0.2.0.
It found no wrong or lost data in 682,897 checked ranges.

## Symptoms

- A write of zeros that was in flight during `group rebuild` got `EIO` after 9 s, with "the attachment was taken over or detached by force".
- After a stop of all processes, while 22 of 64 groups had no majority, a volume refused a new gateway's writes with `EPERM` for 4 s directly after `volume unlock`.
  The error named another gateway as the writer. No refusal followed a second unlock.

## Test

None. The run was not repeated, and its timing is not reproducible.
