# Adoption skips a slow partner

Found by an independent model-run review of [adoption](restored-node-votes-despite-gateway.md), and shown in the simulator only.

## Symptom and cause

A restored node skips a reachable partner after three timeouts of 1 s. It then outvotes that partner's acknowledged write, and a read returns old data.

## Fix

Each of the three attempts has the ordinary call timeout of 5 s, and a skipped partner is logged. Cost: a slow partner delays the
node's first vote by up to 15 s per request instead of 3 s. Test: `adopts_unwitnessed_write_from_holder_whose_listing_exceeds_reply_timeout`.
