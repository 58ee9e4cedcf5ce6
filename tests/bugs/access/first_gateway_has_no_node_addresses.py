"""C9, O11: a gateway that is enrolled after the first nodes gets no node addresses, and cannot read without controllers.

--control runs `qblock status` on the admin machine before the enrollment.
"""

import time

import nbd

from installed_cluster import IS_CONTROL, InstalledCluster, run_test


def test_first_gateway():
    with InstalledCluster() as cluster:
        cluster.install_controllers()
        for index in range(3):
            cluster.enroll_process("node", f"node-{index}")
            cluster.start_node(f"node-{index}", f"store-{index}")
        time.sleep(15)
        if IS_CONTROL:
            cluster.wait_until_healthy()
        cluster.enroll_process("gateway", "hv-0")
        cluster.run_qblock("volume", "create", "disk", "--size", "1MiB")
        time.sleep(2)
        for index in range(3):
            cluster.stop_process(f"controller-{index}")
        cluster.start_gateway("hv-0")
        try:
            return cluster.open_volume("disk").pread(512, 0) == bytes(512), "the gateway read the volume"
        except nbd.Error as error:
            return False, f"all nodes run, but the gateway cannot open the volume: {error.string}"


run_test(test_first_gateway)
