# Rebuild forgets open volume

Found by an independent model-run test of 965defd.

## Symptom

After `controller rebuild`, an open volume is reverted without `--force`.

## Cause

Open records exist only on the controllers, and the rebuild also removed the holders, which the nodes do store.

## Fix

The rebuild keeps each holder as the volume's last attachment, and the restored state has an open record for it and for each
displaced session. A session that is alive corrects its records at its next poll.

## Limit

The nodes know no session without an attachment. Its volumes count as open again once it reaches the new controllers.

## Test

`tests/bugs/recovery/rebuild_forgets_open_volume.py`.

## Cost

A volume whose holder died before the rebuild stays open until that gateway writes to it, or until `volume unlock`.
