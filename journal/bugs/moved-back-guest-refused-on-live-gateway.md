# A guest that moved back to a live gateway is refused

Found by an independent model-run test of the clients.

## Symptom

A guest returned to a gateway on which its stale predecessor was still connected. After that gateway's restart it got `EPERM`.

## Cause

Every process older than the end of the displaced session counted as stale.

## Fix

The record of a local client has the attach epoch in which it was admitted. Only a later takeover makes it stale.

## Cost

None.

## Test

`tests/bugs/clients/moved_back_guest_refused_on_live_gateway.py`.
