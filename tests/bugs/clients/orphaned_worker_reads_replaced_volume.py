#!/usr/bin/env python3
"""A service forks a worker, which opens a volume on the Unix socket. The service's main process exits. The gateway is killed,
the volume is deleted with --force and created again, a new guest writes on gateway-1 and stops, and the gateway restarts.

Expected (B1, docs/nbd.md#who-may-write): the client does not read the new volume. --control: the main process stays.
"""

import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test

SERVICE = """
import nbd, os, signal, sys
if os.fork():
    signal.pause()
for line in sys.stdin:
    handle = nbd.NBD()
    handle.connect_uri(sys.argv[1])
    try:
        print(hex(handle.pread(4096, 0)[0]), flush=True)
    except nbd.Error as error:
        print(error.errno, flush=True)
"""


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        command = [sys.executable, "-c", SERVICE, cluster.get_uri(0, "quickstart")]
        service = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.clients.append(service)

        def connect_and_read():
            print(file=service.stdin, flush=True)
            return service.stdout.readline().strip()

        assert connect_and_read() == "0x0"
        if not IS_CONTROL:
            service.kill()
            service.wait()
        cluster.stop_gateway(0, 9)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        cluster.start_gateway(0)
        time.sleep(2)
        result = connect_and_read()
        return result == "0xbb", f"the read of the deleted volume's client: {result}; 0xbb is the new volume's data"


run_test(test_replacement)
