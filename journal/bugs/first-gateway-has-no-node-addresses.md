# First gateway has no node addresses

Found by an independent model-run test of the operator's tools.

## Symptom

The first gateway that enrolled got an empty `nodes.txt`, and could not serve reads if it first started without controllers.

## Cause and fix

The authority read its own `nodes.txt` while a background task was writing it. It now takes the addresses from the map. No cost.

## Test

`tests/bugs/access/first_gateway_has_no_node_addresses.py`.
