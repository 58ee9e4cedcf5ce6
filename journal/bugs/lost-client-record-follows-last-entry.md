# The record of a lost client follows only the latest entry

Found by an independent model-run test of the first version of [that record](../lost-clients.md). No release has it.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A migrated guest got `EPERM` once its next transfer was permitted | Each write needed a pending transfer to its gateway | None: keeping the exemption [admitted a stale guest](withdrawn-transfer-admits-stale-guest.md), and was undone |
| A stale guest wrote after a transfer to its gateway had ended | The entry kept `transfer_destination` | Each end of a transfer clears it |
| A stale guest wrote after another guest had attached on its gateway | Only the last attachment was compared | The record stores that it was replaced |
| A guest behind a local proxy wrote after the gateway's host had rebooted | Only remote clients' records were synced and kept | Those of loopback and proxy clients are too |

## Test

`tests/bugs/clients/killed_tcp_guest_is_replaced.py`, and `proxy_close_admits_stale_guest.py` with `--cancel`, `--migrate`, `--return --restart` and `--restart --reboot`.
