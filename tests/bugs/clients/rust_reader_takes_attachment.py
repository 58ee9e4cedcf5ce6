#!/usr/bin/env python3
"""A Rust client that only reads takes the attachment, and every writer then gets EPERM.

Two programs use ClientConfig::default(). The first writes and drops its handle. The second opens
the volume and reads. Requires CLIENT_SHELL; see client_shell.rs.

--control gives the reader another ClientConfig::name.
"""

from local_cluster import IS_CONTROL, ClientShell, LocalCluster, run_test, try_write


def test_reader():
    with LocalCluster(gateway_count=1) as cluster:
        writer, reader = ClientShell(cluster), ClientShell(cluster)
        for command in ("open volume client quickstart", "await write volume 0 4096 1", "drop volume"):
            writer.check_command(command)
        if IS_CONTROL:
            reader.check_command("create-client client reader")
        reader.check_command("open volume client quickstart")
        reader.check_command("await read volume 0 4096 0")
        writer.check_command("open volume client quickstart")
        result = writer.run_command("await write volume 0 4096 2")
        writer.check_command("close volume")
        error = try_write(cluster.open_export(0, "quickstart"), b"\3" * 4096, 0)
        return not result.startswith("ok") or bool(
            error
        ), f"the only writer's next write: {result}; an NBD write: {error or 'ok'}"


run_test(test_reader)
