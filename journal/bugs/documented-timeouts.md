# Documented timeouts

Found by an independent model-run test of 965defd.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Without a quorum, queued writes failed after 60, 120, 180 and 240 s | Each timeout started after admission | [Queued requests share the timeout](unavailable-group-blocks-volume.md) |
| Without controllers, SIGTERM took 9.1 s instead of 8 s | The report of the shutdown, with its timeout of 1 s, followed 8 s for the volumes | The volumes have 6.5 s |
| With `reconnect-delay=120`, a restart of 113 s gave `EIO` | QEMU's delay between attempts grows to 16 s, so its last one is at 111 s | The manual gives 130, which includes the attempt at 127 s |

Reporting the shutdown while the volumes drain was not chosen, because a gateway that is killed during the drain would count as stopped on purpose.

The promise is for the documented settings, and holds with them. A guest that keeps `reconnect-delay=120` still fails: no gateway process exists at QEMU's last
attempt. An independent model-run review showed that a listener which outlives the gateway, as with systemd's socket activation, could hold that attempt.
That is not built: it is a new way to deploy a gateway, and would not help one that systemd does not start.

## Test

`tests/bugs/clients/documented_timeouts.py`. It takes `reconnect-delay` from the manual, and restarts for 119 s instead of 113 s. `--former-delay` uses 120, and is an expected failure.

## Cost

After a drain of the full 4 s, a gateway has 2.5 s instead of 4 s to detach cleanly. Existing guests keep the limit of 111 s until
their setting is changed.
