# A distant writer of a multi-attach volume starves

Found by an independent model-run test of 965defd.

## Symptom

Two gateways wrote to a multi-attach volume. A third, with a few milliseconds more latency, got `EIO` after 60 s.

## Cause

`Attach` is a compare-and-swap on the epoch that the caller knows. The nearer gateways raised it again before each retry arrived.

## Fix

The leader queues the sessions that request a multi-attach volume, and handles only the first. A session that gets a newer
epoch keeps its position for 500 ms. The compare-and-swap stays, because a client detects takeovers through it.

## Test

`tests/bugs/clients/distant_writer_starves.py`, and `reserves_multi_attach_volume_for_session_that_was_sent_current_epoch` in
`crates/qblock-controller/tests/controller/attachment.rs`.

## Cost

Each hand-over proceeds at the pace of its recipient. A session that dies in the queue delays the others by up to 1.5 s.
