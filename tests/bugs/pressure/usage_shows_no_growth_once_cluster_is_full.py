"""On a full cluster, `volume usage` shows no growth for the volume that has just filled it.

Step 1 of "When the cluster is full" in docs/operate.md identifies that volume by its growth.
"""

import nbd
from repeated_scenario import run_repeatedly
from separate_processes import BLOCK_BYTES, GIB, MIB, Cluster


def fill_cluster(handle):
    offset = 0
    for length in (MIB, BLOCK_BYTES):
        try:
            while True:
                handle.pwrite(b"x" * length, offset)
                offset += length
        except nbd.Error as error:
            assert error.errno == "ENOSPC", error


def list_failures():
    with Cluster(quota="64M") as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "growing", "--size", GIB)
        fill_cluster(cluster.open_export("growing"))
        # The first measurements can include late third copies, and the nodes' reports of the last blocks.
        for _ in range(5):
            header, row = cluster.run_qblock("volume", "usage").stdout.splitlines()[:2]
            print(header, row, sep="\n")
            if row[header.index("GROWTH") :].strip().startswith("0 B/s"):
                return ["the volume that has just filled the cluster shows a growth of 0 B/s"]
        return []


run_repeatedly(list_failures)
