# Clone discard refused with free space

Found by an independent model-run test of 965defd.

## Symptom

A clone's discard of 32 MiB, which needs 85 KiB, got `ENOSPC` after 20 s with 22 MiB free.

## Cause

A node keeps some granted rows for its clients' credits, and refused the last keys of the request for that reason. Only a claim on an empty grant
counted as demand, so the node asked its partners for no more rows, and every attempt ended in the same way.

## Fix

That refusal counts as demand too. The limit on demand is now that of the largest write.

The first attempt made the table grow with the partners' demand. The directed test still failed, and its trace showed a demand of 0. That change
was not needed afterwards, and was dropped.

## Test

`tests/bugs/pressure/clone_discard_refused_with_free_space.py`, and `layer_space::grows_table_for_clone_discards_that_exceed_rows_of_free_slots`.

## Cost

None known.
