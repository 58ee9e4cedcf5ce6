"""One new filesystem for the data directories of all nodes. Needs root."""

import contextlib
import os
import shutil
import signal
import subprocess


@contextlib.contextmanager
def mount_node_filesystem(cluster, *mount_arguments):
    """Restarts the nodes with their files on the filesystem, and yields its path."""
    names, mount_path = cluster.list_names("node"), f"{cluster.directory}/mount"
    os.mkdir(mount_path)
    subprocess.run(["mount", *mount_arguments, mount_path], check=True)
    try:
        cluster.stop_processes(names)
        for name in names:
            path = cluster.get_data_directory(name)
            os.symlink(shutil.move(path, f"{mount_path}/{name}"), path)
        cluster.start_processes(names)
        yield mount_path
    finally:
        cluster.stop_processes(names, signal.SIGKILL)
        subprocess.run(["umount", "--lazy", mount_path])
