#!/usr/bin/env python3
"""`volume detach --force` succeeds without locking the guest's gateway, and the guest keeps writing.

Both gateways are restarted with SIGTERM, as in an upgrade. A reader on gateway-1, such as a backup,
does not reconnect. The guest on gateway-0 reconnects and reads before the command.

--control omits the reader.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_forced_detach():
    with LocalCluster() as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write 0 4k")
        reader = None if IS_CONTROL else cluster.open_export(1, "quickstart")
        cluster.restart_gateway(1)
        del reader
        cluster.restart_gateway(0)
        guest.check_command("read 0 4k")
        result = cluster.run_qblock("volume", "detach", "quickstart", "--force", check=False)
        state = cluster.describe_volume("quickstart")
        error = guest.run_command("write 0 4k")
        is_bug = result.returncode == 0 and error is None
        return (
            is_bug,
            f"detach exited with {result.returncode}; {state}; the guest on gateway-0: {error or 'write succeeded'}",
        )


run_test(test_forced_detach)
