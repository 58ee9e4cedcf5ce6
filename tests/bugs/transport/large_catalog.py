"""Bulk catalog commands, and a bandwidth limit for one process of an IsolatedCluster."""

import random
import socket
import ssl
import struct
import subprocess
import time

ADMINISTER_METHOD_ID = 103


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_string(text):
    return encode_varint(len(text)) + text.encode()


def encode_volume_creation(name):
    return b"\0" + encode_string(name) + encode_varint(1 << 30) + b"\0\0"


def encode_snapshot_creation(volume_name, snapshot_name):
    return b"\3" + encode_string(volume_name) + b"\5" + encode_string(snapshot_name)


def list_controllers(cluster):
    result = cluster.get_json("controller", "list")
    return result["controllers"] if isinstance(result, dict) else result


def get_leader_name(cluster):
    for _ in range(60):
        for controller in list_controllers(cluster):
            if controller["is_leader"]:
                return controller["name"]
        time.sleep(0.5)
    raise RuntimeError("no leader after 30 s")


def run_commands(cluster, commands, batch_size=64):
    """Sends the requests of `qblock volume create` or `snapshot create` on one connection, without a process for each."""
    bodies = [encode_varint(random.getrandbits(63)) + command + b"\0\0" for command in commands]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(f"{cluster.directory}/ca.pem")
    context.load_cert_chain(f"{cluster.directory}/identity.pem")
    start_index = 0
    while start_index < len(bodies):
        addresses = {controller["name"]: controller["address"] for controller in list_controllers(cluster)}
        address = tuple(addresses[get_leader_name(cluster)].split(":"))
        with (
            context.wrap_socket(socket.create_connection(address, 30)) as connection,
            connection.makefile("rb") as reader,
        ):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # The preamble and the versions, each a TLS record of its own.
            connection.sendall(reader.read(8))
            connection.sendall(reader.read(3))
            while batch := bodies[start_index : start_index + batch_size]:
                frames = (
                    struct.pack("<IHHQ", len(body), 1, ADMINISTER_METHOD_ID, start_index + index + 1) + body
                    for index, body in enumerate(batch)
                )
                connection.sendall(b"".join(frames))
                replies = []
                while len(replies) < len(batch):
                    length, kind, _, call_id = struct.unpack("<IHHQ", reader.read(16))
                    reply = reader.read(length)
                    if start_index < call_id <= start_index + len(batch):
                        if kind != 3 or reply[:2] == b"\0\1":
                            raise RuntimeError(f"command {call_id} was refused: {reply[:300]!r}")
                        replies.append(reply)
                if any(reply[0] == 1 for reply in replies):
                    break  # NotLeader. The request identifiers make the repetition idempotent.
                start_index += len(batch)


def fill_catalog(cluster, volume_count, snapshots_per_volume, name_bytes=128):
    names = [f"volume-{index}-".ljust(name_bytes, "x") for index in range(volume_count)]
    run_commands(cluster, map(encode_volume_creation, names))
    snapshot_names = [f"snapshot-{index}-".ljust(name_bytes, "x") for index in range(snapshots_per_volume)]
    run_commands(cluster, [encode_snapshot_creation(name, snapshot) for snapshot in snapshot_names for name in names])
    return names


def limit_receive_rate(cluster, name, megabits_per_second):
    """Limits the cluster traffic that process `name` receives. NBD is unaffected. The queue holds about 20 ms."""
    queue_bytes = max(64 << 10, megabits_per_second * 2500)
    mark = cluster.names.index(name) + 1
    commands = f"""ip link set lo mtu 9000
        tc qdisc replace dev lo root handle 1: htb
        tc class replace dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit burst 256k cburst 256k quantum 60000
        tc qdisc replace dev lo parent 1:1 bfifo limit {queue_bytes}"""
    for command in commands.splitlines():
        subprocess.run(command.split(), check=True)
    rules = [f"ct mark {mark} ct direction reply meta priority set 1:1"]
    if not name.startswith("gateway"):
        rules.append(f"tcp dport {cluster.ports[name]} meta priority set 1:1")
    lines = ["table inet rate {", "chain output {", "type filter hook postrouting priority 0", *rules, "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)


def remove_rate_limit():
    subprocess.run("nft delete table inet rate".split(), check=True)


def get_limited_bytes():
    """Returns the bytes that have passed the rate limit."""
    output = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    return int(output.split("Sent ")[1].split()[0])
