# `maintenance check` approves a stop after which no write gets a certificate

Found by an independent model-run test of the operator's tools.

## Symptom and cause

The check approved a stop, and writes then got `EIO` after 60 s. It counted voters, but a write with two votes also needs their positions stored (R20). That failed in two ways:

- A remaining member could not write its `witness` file.
- A new node sent heartbeats but accepted no connection. The leader made it a witness, and never replaced it, because it was up.

## Fix

The check refuses both. Another independent test then cut a witness off from all but the controllers, so a witness also counts only if every gateway reaches it. A node's probe also writes the `witness` file, because an idle node would not notice the failure.

The leader now also [replaces such a witness](unreachable-witness-is-not-replaced.md). The outage beside an unwritable file remains if a node fails instead of being stopped, and is a [known issue](../../docs/known-issues.md).

## Tests

`tests/bugs/operator/maintenance_check_ignores_witnesses.py`, and `admin::finds_unwritable_witness_file_of_idle_node_by_probe` in the simulator.
