# A repeated API request has another effect or result

Found by an independent model-run test. Fixed.

## Symptom

A repeated `transfer` disconnected its destination, or was refused as ambiguous. A `restore` that overlapped its first attempt got 404.

## Cause

Each transfer took a new revision, which made earlier connections on the destination outdated (W7). The restore route looked for its result only before the command.

## Fix

A repetition keeps the pending transfer. The restore route checks again after a refusal, as a `PUT` does.
The other routes were read for the same mistake, and the idempotent ones are now tested with overlapping requests. One more was wrong: `DELETE` of an attachment answered 404 for a transfer's destination, where the ID is valid.

## Test

`changes_nothing_for_repeated_transfer` and `api::gives_overlapping_repetitions_result_of_one_request`.

## Cost

None.
