"""O14: an export to a new file fails at its end on a filesystem without hard links and RENAME_NOREPLACE.

The destination is an `rclone mount` of a local directory (packages rclone and fuse3). 965defd passes.
--control exports to that local directory.
"""

import os
import subprocess

from test_cluster import IS_CONTROL, MIB, LocalCluster, run_test, wait_until


def test_export_to_new_file():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", MIB)
        cluster.connect_export("desktop").pwrite(b"content", 0)
        source, mount_point = f"{cluster.work_directory}/source", f"{cluster.work_directory}/mount"
        os.mkdir(source)
        os.mkdir(mount_point)
        options = ["--vfs-cache-mode", "writes", "--cache-dir", f"{cluster.work_directory}/cache", "--config", ""]
        rclone = subprocess.Popen(["rclone", "mount", source, mount_point, *options])
        try:
            wait_until(lambda: os.path.ismount(mount_point), "mount", 120)
            output_directory = source if IS_CONTROL else mount_point
            result = cluster.run_qblock("volume", "export", "desktop", f"{output_directory}/disk.raw", check=False)
            file_names = os.listdir(output_directory)
        finally:
            rclone.terminate()
            rclone.wait()
        return result.returncode != 0, f"returncode={result.returncode} files={file_names} {result.stderr.strip()}"


run_test(test_export_to_new_file)
