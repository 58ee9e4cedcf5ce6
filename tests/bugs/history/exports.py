"""Blocking NBD connections to an IsolatedCluster."""

import time

import nbd
from isolated_cluster import NBD_PORT

MIB = 1 << 20


def open_export(name, gateway_index=0, timeout=60):
    deadline = time.monotonic() + timeout
    while True:
        try:
            handle = nbd.NBD()
            handle.connect_uri(f"nbd://127.0.0.1:{NBD_PORT + gateway_index}/{name}")
            return handle
        except nbd.Error:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)
