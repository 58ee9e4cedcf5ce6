# A write directly after another gateway's forced detach is refused

Found by [repeating the Rust tests](../repeated-rust-tests.md). No release has it.

## Symptom

After `volume detach --force` had succeeded, a write through a gateway that it had not locked got `EPERM` once.

## Cause

A gateway dates a write by its cached entry. The write seemed to precede the detach if the poll's reply had not yet arrived.

## Fix

The leader replies to the command once each unlocked session with an open record has polled with the new revision, or is absent.
Dating the write by a lookup was rejected, because it would also admit writes that arrived before the command.

## Cost

A paused gateway that has the volume open delays the command by up to 4 s, and can then still refuse a write that arrived during its pause.

## Test

`admits_write_directly_after_forced_detach_of_another_client` in `qblock-sim`, and `lets_second_gateway_write_only_after_transfer_or_forced_detach`.
