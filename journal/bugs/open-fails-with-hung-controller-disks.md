# Open fails while the controllers' disks hang

Found by an independent model-run test of the clients and connectors; 0.2.0 does not have it.

## Symptom

With the disks of two controllers hung, five of eight concurrent opens of a snapshot failed at the handshake's limit of 60 s.

## Cause

The leader answered polls but committed nothing. Each open waited 15 s for its report to be recorded, one after another.

## Fix

An open waits 5 s in total, and then continues as without a leader. The session repeats the report after each poll.

## Cost

An open whose report takes over 5 s is not yet recorded when it returns. A read that has to fence a dead holder still waits 15 s for such a leader.

## Test

`tests/bugs/clients/open_fails_with_hung_controller_disks.py`.
