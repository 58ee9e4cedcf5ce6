# Rust reader takes attachment

Found by an independent model-run test of 965defd.

## Symptom

A Rust client that only reads takes the attachment.

## Cause

An open took the attachment from any holder of the client's own name, as from a crashed predecessor. Rust clients share the
default name.

## Fix

An open never attaches. It only fences a holder that is silent, or releases one that has closed the volume.

## Test

`tests/bugs/clients/rust_reader_takes_attachment.py`.

## Cost

After a gateway's crash, each guest's first write needs the controllers.
