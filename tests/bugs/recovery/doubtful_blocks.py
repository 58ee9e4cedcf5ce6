"""The steps that follow `group rebuild` in docs/recover.md."""

import nbd
from local_cluster import BLOCK_BYTES, HarnessError, LocalCluster, wait_until


def count_readable_blocks(handle: nbd.NBD, mib_count: int) -> int:
    """Count the blocks whose read succeeds. Every other read must fail with EIO."""
    readable_count = 0
    for block_index in range(mib_count * 16):
        try:
            handle.pread(16, block_index * BLOCK_BYTES)
            readable_count += 1
        except nbd.Error as error:
            if error.errno != "EIO":
                raise
    return readable_count


def check_doubtful_blocks(cluster: LocalCluster, mib_count: int, name: str = "quickstart") -> str | None:
    """Describe the failure if any of the first `mib_count` MiB can be read before `loss accept`."""
    handle = cluster.open_volume(name)
    readable_count = count_readable_blocks(handle, mib_count)
    handle.shutdown()
    return f"{readable_count} blocks of {name} are readable before `loss accept`" if readable_count else None


def accept_losses(cluster: LocalCluster, *options: str) -> None:
    for name in cluster.get_status()["volumes_with_losses"]:
        cluster.run_command("loss", "accept", name, "--yes", *options)


def rebuild_after_loss_of_two_disks(cluster: LocalCluster) -> None:
    """Erase two disks of a healthy cluster of three nodes, and rebuild its groups."""
    cluster.wait_until_healthy()
    cluster.erase_disks("node-1", "node-2")
    cluster.start_processes("node-1", "node-2")
    if not wait_until(lambda: cluster.query_json("group", "rebuild")["groups"], 60):
        raise HarnessError("no group has lost its majority")
    cluster.run_command("group", "rebuild", "--yes")
