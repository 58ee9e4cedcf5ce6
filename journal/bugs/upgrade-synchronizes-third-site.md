# After the upgrade, an outdated source synchronizes a third site

Found by an independent model-run test of [the terms](../mirror-terms.md).

## Symptom

Release 0.3.0 had switched a volume to the second site, without a reverse cycle. After the upgrade, a third site took the handover, and was promoted without force and without the later writes.

## Cause

A source without a term has no recorded successor, so any following replica could become it. By reading, a cycle that refused its source also left a replica `synchronized`.

## Fix

Such a source feeds no replica if another link has taken a snapshot since its demotion. A cycle that refuses its source ends the synchronization.

## Cost

If that release had synchronized two sites, both need `--force` after their next cycle.

## Test

`tests/bugs/mirror/upgrade_synchronizes_third_site.py`, and `ends_synchronization_after_forced_cancellation_without_common_snapshot` in `qblock-sim/tests/client/mirror/`.
