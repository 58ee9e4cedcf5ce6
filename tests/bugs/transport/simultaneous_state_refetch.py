"""Snapshots of idle volumes must not cost live gateways their sessions.

The catalog has 3,000 volumes with 30 snapshots each. Eight gateways with 8 threads each hold one open volume. Each
controller sends at 1 Gbit/s. No process or link fails. One more snapshot of 1,500 idle volumes is the trigger.
--control takes 300 snapshots, which cause less than 4 MiB of updates.
--rate MBITS selects another rate. Requires root, tc, nftables and about 7 GB of memory.
"""

import asyncio
import re
import subprocess
import sys
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction
from large_catalog import encode_snapshot_creation, fill_catalog, run_commands

GATEWAY_COUNT = 8
# The 64 threads need 500 MB of updates, and up to ten commands 15 MB each. One more state per thread takes 900 MB.
MAX_SENT_MEGABYTES = 900
RATE = int(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 1000


def limit_controller_send_rates(cluster):
    commands, rules = ["tc qdisc add dev lo root handle 1: htb"], []
    for index, name in enumerate(cluster.list_names("controller"), 1):
        commands.append(
            f"tc class add dev lo parent 1: classid 1:{index} htb rate {RATE}mbit burst 1m cburst 1m quantum 66000"
        )
        commands.append(f"tc qdisc add dev lo parent 1:{index} bfifo limit {RATE * 2500}")
        rules.append(f"tcp sport {cluster.ports[name]} meta priority set 1:{index}")
        rules.append(f"ct mark {cluster.names.index(name) + 1} ct direction original meta priority set 1:{index}")
    for command in commands:
        subprocess.run(command.split(), check=True)
    lines = ["table inet rate {", "chain output {", "type filter hook postrouting priority 0", *rules, "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


def get_sent_megabytes():
    output = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"Sent (\d+)", output))) // 10**6


async def run_snapshots(cluster, names, snapshot_count):
    holders = [await Connection.open_export(NBD_PORT + index, names[index]) for index in range(GATEWAY_COUNT)]
    for connection in holders:
        assert (await connection.send_request("write", 0, 4096, b"h" * 4096)).error is None
    others = [
        await Connection.open_export(NBD_PORT + (index + 1) % GATEWAY_COUNT, names[index])
        for index in range(GATEWAY_COUNT)
    ]
    limit_controller_send_rates(cluster)
    takeovers, holder_errors, command_errors, start_time = set(), set(), [], time.monotonic()

    async def repeat_writes(index, connection, is_holder):
        while True:
            reply = await connection.send_request("write", 0, 4096, (b"h" if is_holder else b"o") * 4096)
            if is_holder and reply.error:
                holder_errors.add((index, reply.error))
            if not is_holder and not reply.error:
                takeovers.add(index)
            await asyncio.sleep(0.2 if is_holder else 1)

    tasks = [asyncio.create_task(repeat_writes(index, connection, True)) for index, connection in enumerate(holders)]
    tasks += [
        asyncio.create_task(repeat_writes(index, connection, False)) for index, connection in enumerate(others) if index
    ]
    await asyncio.sleep(3)
    assert not takeovers and not holder_errors, (
        f"before the trigger: takeovers={takeovers} holder_errors={holder_errors}"
    )
    commands = [encode_snapshot_creation(name, "nightly") for name in names[-snapshot_count:]]
    await asyncio.to_thread(run_commands, cluster, commands, 1)
    print(f"{snapshot_count} snapshots ended at {time.monotonic() - start_time:.0f} s")
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        command_time = time.monotonic()
        result = await asyncio.to_thread(
            cluster.run_qblock, "snapshot", "create", f"{names[0]}@{command_time}", check=False
        )
        command_errors += [result.stderr[-200:]] * bool(result.returncode)
        print(
            f"time={command_time - start_time:.0f} snapshot_exit={result.returncode} snapshot_seconds={time.monotonic() - command_time:.1f}",
            f"sent_megabytes={get_sent_megabytes()} takeovers={sorted(takeovers)} {result.stderr[-200:]}",
        )
        await asyncio.sleep(5)
    print(cluster.run_qblock("status", check=False).stdout[:600])
    for task in tasks:
        task.cancel()
    summary = f"{len(takeovers)} of {GATEWAY_COUNT - 1} volumes were taken from live holders, holder_errors={sorted(holder_errors)}"
    return not (
        takeovers or holder_errors or command_errors or get_sent_megabytes() > MAX_SENT_MEGABYTES
    ), f"{summary}, {len(command_errors)} commands failed, the controllers sent {get_sent_megabytes()} MB"


def check_product(is_control):
    subprocess.run("ip link set lo mtu 9000".split(), check=True)
    with IsolatedCluster("--nodes", 3, "--quota", "512MiB", "--gateways", GATEWAY_COUNT) as cluster:
        for name in cluster.list_names("gateway"):
            cluster.stop_process(name, 15)
        names = fill_catalog(cluster, 3000, 30)
        for name in cluster.list_names("gateway"):
            cluster.extra_arguments[name] = ["--threads", "8"]
            cluster.start_process(name)
            time.sleep(1)
        cluster.wait_until_healthy()
        return asyncio.run(run_snapshots(cluster, names, 300 if is_control else 1500))


run_reproduction(check_product)
