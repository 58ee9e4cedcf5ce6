"""QBLOCK_PREVIOUS (0.1.0) crashes directly after an overwrite, and the cluster is upgraded.

Default: only node-0 has received the unacknowledged overwrite, and its block is torn. node-1 does not return,
and the operator confirms the others.
Expected (promise 3): the two running members serve the acknowledged content.
--frame: node-0 and node-1 have acknowledged it, one bit of node-0's last log frame is flipped, and ALL nodes start.
Expected (promise 1): the new content, once the operator has confirmed the intact nodes.
--holder-down, with --frame: node-1 does not return. Expected (promise 2): not the old content.
--zeroed, with --frame: the frame's sector is zeroed instead.
--control leaves out the damage.
"""

import os
import signal
import sys
import time

import nbd
from local_cluster import (
    BLOCK_BYTES,
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    run_scenario,
    wait_until,
)
from preconditions import PreconditionError, repeat_setup

IS_FRAME = "--frame" in sys.argv
NODES = ["node-0", "node-1", "node-2"]
OLD, NEW = os.urandom(BLOCK_BYTES), os.urandom(BLOCK_BYTES)


def read_block(cluster, timeout_seconds):
    handle, buffer = cluster.open_volume("quickstart"), nbd.Buffer(BLOCK_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    try:
        if not wait_until(
            lambda: handle.poll(200) is not None and handle.aio_command_completed(cookie), timeout_seconds, 0
        ):
            return "no reply"
    except nbd.Error:
        return "EIO"
    return {OLD: "old", NEW: "new"}.get(bytes(buffer.to_bytearray()), "wrong")


def damage_last_write(path, earlier_content):
    content = path.read_bytes()
    block_offset = content.index(NEW)
    with open(path, "r+b") as file:
        if IS_FRAME:
            pages = (
                offset
                for offset in range(0, len(earlier_content), 4096)
                if not 0 <= offset - block_offset < BLOCK_BYTES
            )
            offsets = [page for page in pages if content[page : page + 4096] != earlier_content[page : page + 4096]]
            print_progress(f"changed pages outside the block: {offsets}")
            if "--zeroed" in sys.argv:
                file.seek(offsets[-1])
                file.write(bytes(512))
            else:
                file.seek(offsets[-1] + 50)
                file.write(bytes([content[offsets[-1] + 50] ^ 1]))
        else:
            file.seek(block_offset + BLOCK_BYTES // 2)
            file.write(bytes(BLOCK_BYTES // 2))


@repeat_setup
def run_test():
    with LocalCluster(
        "--quota", "256MiB", "--nodes", 3, "--groups", 16, binary=os.environ["QBLOCK_PREVIOUS"]
    ) as cluster:
        handle = cluster.open_volume("quickstart")
        for _ in range(20):
            handle.pwrite(OLD, 0)
        time.sleep(2.5)
        path = cluster.directory / "node-0/data/store.data"
        earlier_content = path.read_bytes()
        pids = [cluster.get_pid(name) for name in ["gateway-0", *NODES]]
        cluster.send_signal("node-2", signal.SIGSTOP)
        if IS_FRAME:
            handle.pwrite(NEW, 0)
        else:
            cluster.send_signal("node-1", signal.SIGSTOP)
            handle.aio_pwrite(NEW, 0)
            if not wait_until(lambda: handle.poll(300) is not None and NEW in path.read_bytes(), 20, 0):
                raise PreconditionError("node-0 has not stored the overwrite after 20 s")
            time.sleep(0.5)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        cluster.kill_processes("monitor-0", *CONTROLLERS, *NODES)
        if not IS_CONTROL:
            damage_last_write(path, earlier_content)
        cluster.binary = os.environ["QBLOCK"]
        if "--holder-down" in sys.argv:
            cluster.start_processes(*CONTROLLERS, "node-0", "node-2", "gateway-0")
            result = read_block(cluster, 20)
            return f"without the other holder, a read returns {result}" if result in ("old", "wrong") else None
        cluster.start_processes(*CONTROLLERS, *(NODES if IS_FRAME else ["node-0", "node-2"]), "gateway-0")
        if IS_FRAME:
            time.sleep(1)
            # A damaged node rejoins, so its old incarnation never replies to the others.
            if "rejoining" in (cluster.directory / "node-0/log").read_text():
                cluster.run_command("node", "confirm", "node-1", "node-2", "--yes")
            results = [read_block(cluster, 70)]
            time.sleep(8)
            results.append(read_block(cluster, 70))
            return None if results == ["new", "new"] else f"with all nodes running, reads return {results}"
        cluster.run_command("node", "confirm", "node-0", "node-2", "--yes")
        result = read_block(cluster, 70)
        if result in ("old", "new"):
            return None
        status = cluster.get_status()
        cluster.start_processes("node-1")
        return f"with two members: {result} (health={status['health']}); with three: {read_block(cluster, 70)}"


run_scenario(run_test)
