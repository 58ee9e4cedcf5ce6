# A reader on another gateway makes an unlock ineffective

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

After a forced deletion and the reuse of the name, `volume unlock` succeeded, but a new TCP guest got `EIO` and `EPERM`.

## Cause

`Unlock` sets no `unlocked_layer_id` while any gateway has a user of the name's former volume.

## Fix

`Unlock` always sets it, and stores in `former_user_names` the gateways that still have such a user. Only those ignore the unlock.

## Test

`tests/bugs/clients/reader_elsewhere_voids_unlock.py`.
