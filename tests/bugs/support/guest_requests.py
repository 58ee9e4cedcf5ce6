"""NBD requests with a timeout, for `separate_processes.Cluster`."""

import time

import nbd


def describe_failure(handle, cookie, timeout_seconds):
    """Waits for the asynchronous request `cookie`. Returns None if it succeeds within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    try:
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return f"no reply within {timeout_seconds} s"
            handle.poll(100)
    except nbd.Error as error:
        return error.errno or error.string
    return None


def start_write(handle, offset, length=4096):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * length)), offset)


def start_read(handle, offset, length=4096):
    return handle.aio_pread(nbd.Buffer(length), offset)


def write_stripes(handle, offsets):
    """Writes 4 KiB at each of `offsets`, concurrently."""
    for cookie in [start_write(handle, offset) for offset in offsets]:
        failure = describe_failure(handle, cookie, 120)
        assert failure is None, f"a write of the setup got {failure}"


def open_attachment(cluster, volume_name, gateway_index=0):
    attachment = cluster.get_json("volume", "attach", volume_name, "--gateway", f"gateway-{gateway_index}")
    return cluster.open_export(attachment["export_name"], gateway_index)
