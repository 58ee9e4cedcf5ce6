#!/usr/bin/python3
"""Imports a legacy LZ4 file, a V7 tar archive, and a fixed VHD from a pipe.

Expected: each is refused. With --control, they are the default LZ4 and tar formats, and a VHD file.
"""

import os
import subprocess

from local_cluster import IS_CONTROL, MIB, LocalCluster, run_scenario


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        directory = cluster.directory.parent
        (directory / "raw").write_bytes(os.urandom(MIB))
        # One block of eight literals, as `lz4 -l` writes it.
        signature = "04224d18" if IS_CONTROL else "02214c18"
        (directory / "lz4").write_bytes(bytes.fromhex(signature + "0900000080") + b"abcdefgh")
        for command in [
            ["tar", f"--format={'gnu' if IS_CONTROL else 'v7'}", "-cf", "tar", "raw"],
            ["qemu-img", "convert", "-O", "vpc", "-o", "subformat=fixed", "raw", "vhd"],
        ]:
            subprocess.run(command, cwd=directory, capture_output=True, check=True)
        for name in ["lz4", "tar", "vhd"]:
            content = (directory / name).read_bytes()
            source = "-" if name == "vhd" and not IS_CONTROL else directory / name
            command = cluster.format_command("volume", "import", name, source, "--size", len(content))
            subprocess.run(command, input=content, capture_output=True, check=False)
        names = {volume["name"] for volume in cluster.query_json("volume", "list")} - {"quickstart"}
        return f"imported as raw images: {sorted(names)}" if names else None


run_scenario(run_test)
