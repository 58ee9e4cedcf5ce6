# Expired signature blocks reads

Found by an independent model-run test of 965defd.

## Symptom

After certificate renewals, a read got `EIO` although its gateway reached two members. One had missed the volume's creation, and
reached neither the controllers nor its partner.

## Cause

The gateway kept the signature with which it first received each entry. The node rejected it, without saying so, because the signer's
certificate had expired. A revoked signer has the same effect. A process also loaded its renewed certificate only for a new connection,
so one with lasting connections would have signed with an expired one.

## Fix

The node's reply tells whether it rejected a signature. The gateway then has the group's other members sign the entries again, and
passes those on. A signer checks its credential files at most once a second.

Accepting expired signatures was rejected: it would make a lost key valid for good.

## Cost

Three more round trips after a rejected signature. If no reachable member has the entry, the request still needs a controller.

## Test

`tests/bugs/access/expired_signature_blocks_reads.py`, and `signs_with_renewed_certificate_without_new_connection` in `qblock-rpc`.
