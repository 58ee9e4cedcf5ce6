# Attachments leak reserved slots

Found by an independent model-run test of the connectors. 965defd does not have it.

## Symptom

After 4,500 reconnections of a client, nodes of 400 MiB gave `ENOSPC` at a fill of 64%. No fault.

## Cause

A node that had not seen the new attach epoch kept the credit of the first `Stage` for its repetition. The accept, which has no credit, replaced that call.
Spent credits expire only on an idle connection.

## Fix

The node stages those slots under the request's keys and versions, where both the repetition and the accept find them. Each expires by itself.

## Test

`credits::uses_credit_of_request_that_found_node_behind_exactly_once` in the node's tests.

## Cost

One lookup per block of a write.
