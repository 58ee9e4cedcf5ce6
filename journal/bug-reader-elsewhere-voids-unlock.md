# A reader on another gateway makes an unlock ineffective

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

After a forced deletion and the reuse of the name, `volume unlock` succeeded, but a new TCP guest got `EIO` and `EPERM`.

## Cause

`Unlock` sets no `unlocked_layer_id` while any gateway has a user of the name's former volume.

## Still open

An unlock would need to record the gateways to which it applies. That was not built, for lack of time.

## Test

`tests/bugs/clients/reader_elsewhere_voids_unlock.py` is an expected failure.
