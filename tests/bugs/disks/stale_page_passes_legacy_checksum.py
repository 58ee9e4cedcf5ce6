#!/usr/bin/env python3
"""As stale_page_passes_checksum.py, but the pages and the backup are from QBLOCK_PREVIOUS, before an upgrade.

Checks that a restored node does not return an old page that ends in its own CRC-32C.

All such pages have the same CRC-32C; ext4's extent tree blocks are an example. While node-0 runs,
its store.data and then its store.table are copied, in the order of rsync. The first page of each
block is overwritten in between. node-0 is restored from the copy, with all other processes running.
No read may return the old page. --control uses pages without the trailing checksum.
--read-errors stops the controllers before the restore, so that node-0 cannot rejoin, and makes the
other nodes' reads of store.data fail for 5 s.
"""

import argparse
import json
import os
import struct
import subprocess
import time

from test_cluster import TestCluster, run_main, write_pages

BLOCK_COUNT, BLOCK_BYTES, PAGE_BYTES, FILLER_PAGE = 240, 65536, 4096, 16 * 4096
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--read-errors", action="store_true")
options = parser.parse_args()
if options.read_errors:
    os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


def create_page(text):
    body = (text * PAGE_BYTES)[: PAGE_BYTES - 4]
    return body + struct.pack("<I", 0 if options.control else compute_crc32c(body))


def transfer_bytes(connection, offset, data=b"", read_length=0):
    """Writes `data`, or reads `read_length` bytes. Returns None after an error."""
    header = struct.pack(">IHHQQI", 0x25609513, 0, int(bool(data)), 1, offset, len(data) or read_length)
    connection.socket.sendall(header + data)
    _, error, _ = struct.unpack(">IIQ", connection.receive_bytes(16))
    return None if error else connection.receive_bytes(read_length)


def write_and_compact(connection, data):
    for block_index in range(BLOCK_COUNT):
        if transfer_bytes(connection, block_index * BLOCK_BYTES, data) is None:
            raise RuntimeError(f"the write to block_index={block_index} failed")
    # These writes exceed the log's length, so compaction writes the slots and rows above.
    for _ in range(1500 if options.read_errors else 400):
        write_pages(connection, FILLER_PAGE, 16, 1)
    time.sleep(2)


def read_during_errors(cluster):
    """Requests the first page of each block, and returns those that arrive until 5 s pass without one."""
    command = ["strace", "-qq", "-f", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    for name in ("node-1", "node-2"):
        command += ["-p", str(cluster.get_process_id(name)), "-P", f"{cluster.get_data_directory(name)}/store.data"]
    connection = cluster.open_volume()
    connection.socket.settimeout(5)
    pages = []
    with subprocess.Popen(command) as tracer:
        try:
            time.sleep(1)
            if tracer.poll():
                raise RuntimeError(f"strace exited with {tracer.returncode}")
            for offset in range(0, BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES):
                connection.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, offset, offset, PAGE_BYTES))
            for _ in range(BLOCK_COUNT):
                _, error, _ = struct.unpack(">IIQ", connection.receive_bytes(16))
                pages += [] if error else [connection.receive_bytes(PAGE_BYTES)]
        except TimeoutError:
            pass
        finally:
            tracer.terminate()
    return pages


def run_scenario():
    old_page, new_page = create_page(b"old "), create_page(b"new ")
    with TestCluster("--nodes", "3", "--quota", "256MiB", binary=os.environ["QBLOCK_PREVIOUS"]) as cluster:
        data_directory, backup = cluster.get_data_directory("node-0"), {}
        connection = cluster.open_volume()
        for file_name, data in [("store.data", 16 * old_page), ("store.table", new_page)]:
            write_and_compact(connection, data)
            with open(f"{data_directory}/{file_name}", "rb") as file:
                backup[file_name] = file.read()
        cluster.stop_processes(cluster.list_names())
        cluster.binary = os.environ["QBLOCK"]
        cluster.run_qblock("cluster", "up", "--detach")
        cluster.wait_until_healthy()
        connection = cluster.open_volume()
        cluster.stop_processes(["node-0", *(cluster.list_names("controller") if options.read_errors else [])])
        for file_name, content in backup.items():
            with open(f"{data_directory}/{file_name}", "wb") as file:
                file.write(content)
        cluster.start_processes(["node-0"], check=False)
        time.sleep(3)
        pages = read_during_errors(cluster) if options.read_errors else []
        if cluster.get_process_id("node-0") and not options.read_errors:
            cluster.wait_until_healthy()
        offsets = range(0, BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES)
        pages += [transfer_bytes(connection, offset, read_length=PAGE_BYTES) for offset in offsets]
        wrong_count = sum(page not in (new_page, None) for page in pages)
        if options.read_errors:
            return not wrong_count and None not in pages, f"{pages.count(old_page)} of {len(pages)} pages are old"
        fsck = json.loads(cluster.run_qblock("fsck", "--json", check=False))
        return not wrong_count, (
            f"{wrong_count} of {BLOCK_COUNT} pages are wrong, {pages.count(old_page)} of them old; "
            f"health={cluster.get_status()['health']} fsck corrupt_count={fsck['corrupt_count']}"
        )


run_main(run_scenario)
