# An unlock releases a running guest's volume

Found by an independent model-run test of the clients.

## Symptom

After a gateway's restart and `volume unlock`, a second guest overwrote the data of one that had only read since.

## Cause

The unlock removed the ended session's `Writer` record, which protected its successor.

## Fix

The successor inherits that mark.

## Cost

None.

## Test

`tests/bugs/clients/unlock_releases_running_guest.py`.
