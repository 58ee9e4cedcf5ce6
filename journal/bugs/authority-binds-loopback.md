# Authority binds loopback

Found by an independent model-run test of 965defd.

## Symptom

With Debian's default hosts file, the authority listens only on loopback.

## Cause and fix

The authority bound the address that its own machine resolves for its name. If a host name other than `localhost` resolves to
loopback, it now binds the wildcard address. A literal address is bound as it is. No cost.

## Test

`tests/bugs/access/authority_binds_loopback.py`.
