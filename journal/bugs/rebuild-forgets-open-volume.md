# Rebuild forgets open volume

Found by an independent model-run test of 965defd.

## Symptom

After `controller rebuild`, an open volume is reverted without `--force`.

## Cause

Open records exist only on the controllers, and the rebuild also removed the holders, which the nodes do store.

## Fix

The rebuild keeps each holder as the volume's last attachment, and the restored state has an open record for it and for each
displaced session. A session that is alive corrects its records at its next poll.

An independent model-run test of recovery then lost the record after a gateway's shutdown under its guest, and after a second rebuild. The entry's
`is_open_after_detach` now carries it, at the cost of one byte per volume and one more update when such a record ends.

## Limit

The nodes know no session but the last one that attached. Its volumes count as open again once it reaches the new controllers.

## Test

`tests/bugs/recovery/rebuild_forgets_open_volume.py`, `rebuild_forgets_guest_of_restarted_gateway.py` and `second_rebuild_forgets_writer.py`.

## Cost

A volume whose holder died before the rebuild stays open until that gateway writes to it, or until `volume unlock`.
