#!/usr/bin/python3
"""The stored bytes of an acknowledged 4 KiB write are damaged on all three members.

Expected (docs/cli.md): `fsck` has every node read and verify its required copies, so it exits with 1, or else the block
survives a restart. With --control, the write is a whole block.
"""

from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    LocalCluster,
    create_block,
    os,
    print_progress,
    re,
    run_scenario,
    signal,
    time,
    write_generation,
)

NODES = [f"node-{index}" for index in range(3)]


def damage_marker(path, marker):
    offsets = [match.start() for match in re.finditer(re.escape(marker), path.read_bytes())]
    with open(path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
        os.fsync(file.fileno())
    return len(offsets)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 2)
        payload = os.urandom(BLOCK_BYTES if IS_CONTROL else 4096)
        handle.pwrite(payload, 0)
        handle.pwrite(create_block(20, 2), 20 * BLOCK_BYTES)
        time.sleep(25)
        print_progress(
            "damaged:",
            [damage_marker(cluster.directory / name / "data" / "store.data", payload[100:116]) for name in NODES],
        )
        fsck = cluster.run_command("fsck", check=False)
        print_progress("fsck:", fsck.summary)
        if fsck.returncode:
            return None
        time.sleep(3)
        cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
        cluster.start_processes(*NODES)
        time.sleep(3)
        fsck = cluster.run_command("fsck", check=False)
        return (
            f"`fsck` exited with 0, and after a clean restart reports: {fsck.summary[:150]}"
            if fsck.returncode
            else None
        )


run_scenario(run_test)
