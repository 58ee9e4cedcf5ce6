# Paused reader sees dead write

Found by an independent model-run test of 965defd.

## Symptom

A dead gateway's write appears after a read by a gateway that had only been paused.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/paused_reader_sees_dead_write.py`.
