# A half-open connection admits a stale guest

Found by an independent model-run test of the guests' failover. 0.2.0 has it too.

## Symptom and cause

A firewall reset only a remote guest's end. After a failover or the reuse of the name, the guest reconnected before the gateway's timeout, and overwrote data.
The [record of a lost client](../lost-clients.md) begins only when the old connection ends.

## Fix

An open connection of a remote address counts like that record while its handle is stale or has another target.

## Cost and limit

While such a connection is open, a new client of its address needs a transfer or `volume unlock`, or must connect again after its close.
A loopback connection does not count, because all local clients share that address, and a new connection would be refused beside any stale one.
That case is open. A probe of the old connection could tell the two apart unless a proxy acknowledges it; there was no time to try.

## Test

`tests/bugs/clients/half_open_connection_admits_stale_guest.py`, also with `--delete`. `--delete --loopback` is an expected failure.
