"""No stop that `maintenance check` approves may make a request fail. Requires root.

Each round injects one random fault into the nodes or the controllers, checks all of their hosts, and stops an approved
one. With the fault still present, both gateways then read and write in every group, and attach a volume.
"""

import argparse
import asyncio
import random
import signal

from async_nbd import Connection
from isolated_cluster import IsolatedCluster, run_reproduction

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=2)
parser.add_argument("--rounds", type=int, default=3)
options = parser.parse_args()
generator = random.Random(options.seed)

GATEWAYS = ["gateway-0", "gateway-1"]
OFFSETS = range(0, 64 << 20, 1 << 20)
LINK_VERDICTS = ["drop", "reject with tcp reset", "meta length > 4000 drop"]
# Keeps the tasks of idle connections from being collected.
connections = []


class Guest:
    """Overwrites and verifies one page of each MiB in passes."""

    def __init__(self, connection):
        self.connection, self.pass_count, self.failures = connection, 0, []
        self.task = asyncio.create_task(self.run_passes())

    async def check_page(self, offset):
        content = self.pass_count.to_bytes(8, "little") * 512
        write = await self.connection.send_request("write", offset, 4096, content)
        read = write if write.error else await self.connection.send_request("read", offset, 4096)
        if read.error or read.data != content:
            self.failures.append(f"{offset=}: {read.error} {read.message}")

    async def run_passes(self):
        while not self.failures:
            await asyncio.gather(*map(self.check_page, OFFSETS))
            self.pass_count += 1
            await asyncio.sleep(0.2)

    async def wait_for_whole_pass(self):
        expected_count = self.pass_count + 2
        while self.pass_count < expected_count and not self.failures:
            assert not self.task.done(), self.task.exception()
            await asyncio.sleep(0.1)


def inject_fault(cluster, role):
    target, other = generator.sample(cluster.list_names(role), 2)
    kind = generator.choice(["kill", "pause", "gateway link", "gateway link", "peer link", "peer link"])
    if kind == "kill":
        cluster.stop_process(target)
    elif kind == "pause":
        cluster.send_signal(target, signal.SIGSTOP)
    else:
        source = generator.choice(GATEWAYS) if kind == "gateway link" else other
        verdict = generator.choice(LINK_VERDICTS)
        cluster.set_link_rules([(source, target), (target, source)], verdict)
        kind = f"{verdict!r} between {source} and"
    return target, f"{kind} {target}"


def remove_faults(cluster):
    cluster.set_link_rules([])
    for name in cluster.names:
        if name in cluster.processes:
            cluster.send_signal(name, signal.SIGCONT)
        else:
            cluster.start_process(name)


async def list_approved_hosts(cluster, names):
    def run_check(name):
        return cluster.run_qblock("maintenance", "check", "--host", name, check=False)

    results = await asyncio.gather(*(asyncio.to_thread(run_check, name) for name in names))
    return [name for name, result in zip(names, results, strict=True) if not result.returncode]


async def wait_until_all_approved(cluster):
    names = cluster.list_names("node") + cluster.list_names("controller")
    while await list_approved_hosts(cluster, names) != names:
        await asyncio.sleep(0.5)


async def write_first_page(cluster, gateway, volume):
    connection = await Connection.open_export(cluster.ports[gateway], volume)
    connections.append(connection)
    reply = await connection.send_request("write", 0, 4096, b"x" * 4096)
    return connection, [f"first write to {volume}: {reply.error} {reply.message}"] if reply.error else []


async def run_rounds(cluster):
    guests, stop_count = [], 0
    for gateway in GATEWAYS:
        for suffix in ["guest", *range(options.rounds)]:
            cluster.run_qblock("volume", "create", f"{gateway}-{suffix}", "--size", "64MiB")
        connection, failures = await write_first_page(cluster, gateway, f"{gateway}-guest")
        assert not failures, failures
        guests.append(Guest(connection))
    for index in range(options.rounds):
        await asyncio.wait_for(wait_until_all_approved(cluster), 120)
        role = generator.choice(["node", "controller"])
        faulty_name, fault = inject_fault(cluster, role)
        await asyncio.sleep(generator.choice([0, 0, 1, 4]))
        approved_names = await list_approved_hosts(cluster, cluster.list_names(role))
        print(f"round {index}: {fault}; {approved_names=}", flush=True)
        approved_names = [name for name in approved_names if name in cluster.processes]
        if approved_names:
            name = generator.choice([name for name in approved_names if name != faulty_name] or approved_names)
            await asyncio.to_thread(cluster.stop_process, name, signal.SIGTERM)
            stop_count += 1
            for gateway, guest in zip(GATEWAYS, guests, strict=True):
                await guest.wait_for_whole_pass()
                failures = guest.failures or (await write_first_page(cluster, gateway, f"{gateway}-{index}"))[1]
                if failures:
                    return False, f"after {fault} and the approved stop of {name}: {failures[0]}"
        remove_faults(cluster)
    assert stop_count, "the check approved no stop"
    failures = [failure for guest in guests for failure in guest.failures]
    return not failures, f"{stop_count=} pass_count={guests[0].pass_count} failures={failures[:3]}"


def check_product(_):
    with IsolatedCluster("--nodes", 4, "--quota", "128MiB", "--groups", 16, "--gateways", 2) as cluster:
        return asyncio.run(run_rounds(cluster))


run_reproduction(check_product)
