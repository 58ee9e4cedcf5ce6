# Refused growth repeats without delay

Found by an independent model-run test.

## Symptom

Under a file size limit, a node retried its growth about 5,000 times per second, and a full node reported free space.

## Cause

Each attempt began by asking `statvfs`, which ignores such limits and disk quotas, and its answer ended the refusal.

## Fix

After a refusal, the capacity rises only once a trial allocation of one growth step succeeds. It is made at most every 500 ms.

## Test

`refused_growth::` in `crates/qblock-store/tests/store/`; `tests/bugs/pressure/refused_growth_repeats_without_delay.py`.

## Cost

After a refusal, new space is noticed up to 500 ms later.
