#!/usr/bin/env python3
"""A guest is stopped and started, so its volume is open and still attached. The controllers then fail: by default
their disks hang; --pause and --kill signal all of them, and --followers kills only the followers.

The guest's next write must succeed (C9). --control: the guest is not restarted.
"""

import json
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, try_write


def test_write():
    with LocalCluster(gateway_count=1) as cluster:
        guest = cluster.open_export(0, "quickstart")
        guest.pwrite(b"\1" * 4096, 0)
        if not IS_CONTROL:
            guest.shutdown()
            time.sleep(1)
            guest = cluster.open_export(0, "quickstart")
        guest.pread(4096, 0)
        print(cluster.describe_volume("quickstart"))
        for controller in json.loads(cluster.run_qblock("controller", "list", "--json").stdout):
            name = controller["name"]
            if "--pause" in sys.argv or "--kill" in sys.argv:
                cluster.send_signal(name, signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
            elif controller["is_leader"]:
                continue
            elif "--followers" in sys.argv:
                cluster.send_signal(name, signal.SIGKILL)
            else:
                calls = "fsync,fdatasync"
                command = f"strace -f -qq -o /dev/null -e trace={calls} -e inject={calls}:delay_enter=300s -p"
                cluster.clients.append(subprocess.Popen([*command.split(), str(cluster.get_process_id(name))]))
        time.sleep(0.1 if "--followers" in sys.argv else 2)
        start_time = time.monotonic()
        error = try_write(guest, b"\2" * 4096, 0)
        return bool(error), f"the write gave error={error} after {time.monotonic() - start_time:.1f} s"


run_test(test_write)
