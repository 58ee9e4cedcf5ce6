#!/usr/bin/python3
"""A guest stays connected during a `group rebuild` that returns its blocks to an earlier content.

Expected (docs/recover.md): a 4 KiB write gives EIO. After `loss accept` it succeeds and changes no other byte.
With --control, the gateway restarts after the rebuild.
"""

from doubtful_blocks import accept_losses
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    LocalCluster,
    nbd,
    print_progress,
    run_scenario,
    signal,
    time,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 1)
        time.sleep(1)
        cluster.kill_processes("node-2")
        write_generation(handle, 2, 1)
        handle.trim(BLOCK_BYTES, 0)
        time.sleep(2)
        cluster.erase_disks("node-0", "node-1")
        cluster.start_processes("node-0", "node-1", "node-2")
        time.sleep(3)
        print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes").summary)
        try:
            handle.pwrite(b"z" * 4096, BLOCK_BYTES)
            return "a 4 KiB write to a doubtful block succeeds before `loss accept`"
        except nbd.Error as error:
            assert error.errno == "EIO", error
        accept_losses(cluster)
        cluster.wait_until_healthy()
        if IS_CONTROL:
            cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
            cluster.start_processes("gateway-0")
            handle = cluster.open_volume("quickstart")
        failures = []
        for offset in [0, BLOCK_BYTES]:
            expected = b"z" * 4096 + handle.pread(BLOCK_BYTES, offset)[4096:]
            try:
                handle.pwrite(expected[:4096], offset)
                if handle.pread(BLOCK_BYTES, offset) != expected:
                    failures.append(f"a 4 KiB write at offset={offset} changed the other 60 KiB of its block")
            except nbd.Error as error:
                print_progress((cluster.directory / "gateway-0" / "log").read_text().splitlines()[-1])
                failures.append(f"a 4 KiB write at offset={offset} failed with {error.errno}")
        return failures and f"health={cluster.get_status()['health']}, but " + "; ".join(failures)


run_scenario(run_test)
