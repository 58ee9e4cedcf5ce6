# An inspection through a forking proxy admits a stale guest

Found by an independent model-run test of the control plane. It was not run on 0.2.0.

## Symptom

A gateway restarted under an idle guest behind a forking proxy, and `qemu-img info` used the same proxy. After a failover, the old guest's write was applied.

## Cause

The inspection [had the proxy's identity](forking-proxy-admits-stale-guest.md), so its close counted as the end of the old guest.

## Fix

A close ends an earlier client only if the same process has made both connections.

## Cost and limits

After a gateway's restart, such a client counts as able to reconnect until the proxy exits. The reuse of its export's name needs `volume unlock` until then.

## Test

`tests/bugs/clients/inspection_through_proxy_admits_stale_guest.py`.
