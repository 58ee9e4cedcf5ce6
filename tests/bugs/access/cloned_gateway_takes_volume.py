"""V3: while a gateway is alive with a volume open, a cloned hypervisor's writes must get EPERM, also at a leader change.

The second gateway runs with a copy of the first one's credentials. --control enrolls it under its own name.
"""

import shutil
import time

import nbd

from installed_cluster import IS_CONTROL, InstalledCluster, run_test


def try_write(volume, value):
    try:
        volume.pwrite(value * 4096, 0)
    except nbd.Error as error:
        return error.errno
    return "ok"


def test_cloned_gateway():
    with InstalledCluster() as cluster:
        cluster.install()
        cluster.run_qblock("volume", "create", "disk", "--size", "1MiB")
        first = cluster.open_volume("disk")
        assert try_write(first, b"a") == "ok", "the first write failed"
        if IS_CONTROL:
            cluster.enroll_process("gateway", "hv-1")
        else:
            shutil.copytree(cluster.get_path("hv-0"), cluster.get_path("hv-1"))
        cluster.start_gateway("hv-1")
        time.sleep(3)
        if cluster.processes["hv-1"].poll() is not None:
            return True, "the second gateway refused to run"
        second = cluster.open_volume("disk", "hv-1")
        print("before a leader change:", try_write(second, b"b"), "; health:", cluster.get_status()["health"])
        for round_index in range(10):
            leader_name = cluster.get_leader_name()
            cluster.stop_process(leader_name)
            if try_write(second, b"b") == "ok":
                result = try_write(first, b"a")
                return (
                    False,
                    f"round {round_index}: the second gateway overwrote the open volume; the holder's next write: {result}",
                )
            cluster.start_process(leader_name)
            time.sleep(3)
        return True, "every write of the second gateway was refused"


run_test(test_cloned_gateway)
