# A lagging catalog refuses a migration

Found by an independent model-run test of the clients.

## Symptom

The destination's first write gets `EPERM` if its gateway has missed the source's latest attach.

## Cause

A write is dated by the cached attach epoch, so it seems to precede that attach.

## Fix

A gateway dates a write that needs an attachment by the entries of its stripe's members, if they reply within 2 s of its arrival.
That admits nothing that a network delay of 2 s would not. Exempting a transfer's destination from the check was rejected: it would apply
a write that waited while the source resumed.

## Cost

One round trip to the nodes before an attachment. The write is still refused, once, if those members also lack the source's attachment.

## Why that refusal remains

The write then arrives at a gateway that reaches no process which knows the attachment. That gateway, the nodes and the controllers see the same messages if the write
arrived first, and the source attached and wrote afterwards. In that order the write must fail, or it would replace newer data. Only a clock could order the two.

## Test

`tests/bugs/clients/migration_refused_by_lagging_catalog.py`.
`tests/bugs/clients/migration_refused_by_lagging_members.py` is an expected failure for members that lack the source's attachment.

## Review

An independent model-run review upheld this: without a clock, no process can order the write's arrival and an attachment that its gateway learns of only later.
