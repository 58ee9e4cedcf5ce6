# Overload on slow links gives `EIO`

Found by an independent model-run test: 280 volumes overwrote their blocks on four nodes that were 89% full, over links of 20 Mbit/s.

## Symptom

After about 90 s, a write got `EIO` with "ballot is below promise", although every node was up.

## Cause

A node that lacked slots recalled its credits, and closed each connection that had not returned them after 1 s. That failed all queued calls, and started their writes' timeout of 60 s.
The accepts of one round also arrived so far apart that the first member resolved the record, and the others rejected it. Such a rejection after the 60 s ended the write, although a majority had answered all the time.

## Fix

- Only time without a quorum counts toward `EIO`: a round that a majority answers, and that fails by a rejection within its attach epoch, restarts the timeout.
- A node closes a connection for its credits only once the client has sent no write for 2 s. Closing frees nothing sooner, because the slots are retained until the client releases them.

## Cost

A write that is rejected again and again has no time limit while a majority answers.

## Tests

`completes_write_whose_late_accept_is_rejected_after_deadline` and `keeps_connection_of_writing_client_whose_credit_recall_is_late` in the simulator's client tests.
