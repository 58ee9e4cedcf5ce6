#!/usr/bin/env python3
"""Promise: no guest overwrites a later writer. Each stale writer sends the same bytes as a rightful one would.

--unlock     A guest is idle since its gateway's restart, and runs through `volume unlock`. It is then replaced.
--reconnect  A client other than QEMU closes its socket, is replaced, and reconnects by itself.
             With --kernel, it has no structured replies, like nbd-client.
--shared     Two guests use one bare name on one gateway.
--transfer   A second guest uses the transfer that an operator has started for the first.
"""

import sys

import nbd
from local_cluster import LocalCluster, run_test, wait_until

IS_KERNEL_CLIENT = "--kernel" in sys.argv


def wait_until_closed(cluster, gateway_name):
    wait_until(lambda: gateway_name not in cluster.get_volume_info("quickstart")["open_on"], 90)


def run_replacement(cluster):
    def write_block():
        replacement = cluster.start_qemu(1, "quickstart")
        error = replacement.run_command("write -P 2 0 4k")
        replacement.process.communicate(b"quit\n")
        wait_until_closed(cluster, "gateway-1")
        return error is None

    if not IS_KERNEL_CLIENT:
        wait_until_closed(cluster, "gateway-0")
    # The write is refused until the first gateway has noticed the end of its connection.
    wait_until(write_block, 90)


def write_without_disconnection(cluster, value):
    handle = nbd.NBD()
    handle.set_request_structured_replies(not IS_KERNEL_CLIENT)
    handle.connect_uri(cluster.get_uri(0, "quickstart"))
    try:
        handle.pwrite(bytes([value]) * 4096, 0)
    except nbd.Error as error:
        print(error)


def test_stale_writer():
    with LocalCluster(quota="64MiB") as cluster:
        if "--reconnect" in sys.argv:
            write_without_disconnection(cluster, 1)
            run_replacement(cluster)
            write_without_disconnection(cluster, 0xEE)
        elif "--unlock" in sys.argv:
            stale_guest = cluster.start_qemu(0, "quickstart")
            stale_guest.check_command("write -P 1 0 4k")
            cluster.restart_gateway(0)
            cluster.run_qblock("volume", "unlock", "quickstart")
            run_replacement(cluster)
            cluster.run_stale_command(0, stale_guest, "write -P 0xee 0 4k")
        else:
            guest = cluster.start_qemu(0, "quickstart")
            guest.check_command("write -P 2 0 4k")
            if "--transfer" in sys.argv:
                cluster.transfer_volume("quickstart", "gateway-1", "gateway-0")
            cluster.start_qemu(int("--transfer" in sys.argv), "quickstart").run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 2, f"{value=:#x}, expected=0x2"


run_test(test_stale_writer)
