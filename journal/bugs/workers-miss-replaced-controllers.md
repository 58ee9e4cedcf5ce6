# Workers miss replaced controllers

Found by an independent model-run test of the clients and connectors. 965defd has it.

## Symptom

After the controllers had been replaced one by one, every attachment of a running gateway failed, and so did every write after a snapshot.

## Cause

Only the gateway's reporter followed the list of controllers. Each worker, and a Rust client, kept the addresses of its start.

## Fix

The reply to every poll lists the controllers, and the session adopts that list. It costs their addresses in each reply.

## Test

`tests/bugs/clients/workers_miss_replaced_controllers.py`.
