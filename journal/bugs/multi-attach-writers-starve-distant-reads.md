# Two writers of a multi-attach volume starve distant readers

Found by an independent model-run test of the clients. It is open, and no fix was attempted.

## Symptom

Two gateways wrote about 33 times per second in all. With a round trip of 100 ms, a third process's read of the volume took 42 s or more, block status of its snapshot got `EIO`,
and `snapshot send` failed. `volume flatten` of 4 MiB took 16 to 31 s at 2 ms, and had not ended after 80 s at 10 ms. With one writer, all of these ended within 2.4 s.

## Cause

By reading, each hand-over raises the attach epoch, and `check_fence` refuses each `Read` and `ListStripes` with an older one, also for a snapshot's layer. The epoch in the refusal is outdated
again when the retry arrives. The [attach queue](distant-writer-starves.md) serves only writers. A read's progress must not depend on an epoch that outlasts its round trip.

## Test

`tests/bugs/open/multi_attach_writers_starve_distant_reads.py` is an expected failure.
