"""A reload drops the unread replies of a client that has sent NBD_CMD_DISC.

The client sends two reads of 2 MiB and NBD_CMD_DISC, and takes the replies after the reload. Both must return their
data (docs/nbd.md#reloading).

--control omits the reload.
"""

import fcntl
import select
import sys
import termios

import nbd
from gateway_reload import reload_gateway
from guest_requests import describe_failure
from preconditions import PreconditionError, repeat_setup
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, wait_until


@repeat_setup
def list_failures():
    with Cluster(quota="64M") as cluster:
        cluster.start_all_processes()
        model = cluster.create_volume("disk", 2 * MIB)
        handle, buffers = model.handle, [nbd.Buffer(2 * MIB) for _ in range(2)]
        cookies = [handle.aio_pread(buffer, 0) for buffer in buffers]
        handle.aio_disconnect(0)
        descriptor = handle.aio_get_fd()
        has_sent_all = wait_until(lambda: not any(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))), 60)
        assert has_sent_all and select.select([descriptor], [], [], 60)[0], "the gateway has not started to reply"
        if "--control" not in sys.argv and (cancellation := reload_gateway(cluster)):
            raise PreconditionError(cancellation)
        for cookie, buffer in zip(cookies, buffers):
            if failure := describe_failure(handle, cookie, 60):
                return [f"a read that preceded the disconnection got {failure}"]
            assert buffer.to_bytearray() == model.content, "a read returned wrong data"
        return []


run_repeatedly(list_failures)
