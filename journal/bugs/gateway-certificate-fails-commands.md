# Documented commands fail with a hypervisor's certificate

Found by an independent model-run test. Fixed.

## Symptom

`volume attach --force` took 10 s and blamed every node, and `volume uri` was refused.

## Cause

Only an administrator could store a fence on the nodes or list the processes. By reading, the nodes also ignored the unsigned result of every command of a gateway, while they confirmed it, so an immediate controller rebuild could undo it.

## Fix

From cluster version 5 on, a controller stores the result and the fence for a gateway, as for an operator, and a gateway may list the processes.

## Test

`tests/bugs/migration/gateway_certificate_fails_commands.py` runs each command that the documents give to a hypervisor.

## Cost

A gateway's certificate shows the names, hosts and reports of all processes. Each of its commands makes one more call.
