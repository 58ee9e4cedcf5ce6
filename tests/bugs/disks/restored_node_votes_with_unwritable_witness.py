"""As restored_node_votes_without_witnesses.py, but node-0's credentials directory is on a full filesystem.

node-2 is down for maintenance. node-0 is stopped, copied and started. node-0 and node-1 acknowledge
an overwrite. `cluster down` stops everything, and node-0 is restored from the copy. node-0, node-2
and the gateway start before node-1 and the controllers. A read must return the overwrite, fail or wait.

--control leaves free space on that filesystem.
--controllers COUNT starts that many controllers before the nodes.
"""

import argparse
import os
import shutil
import subprocess
import time

from test_cluster import TestCluster, run_main, write_pages

OLD_ID, NEW_ID = 1, 2
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--control", action="store_true")
parser.add_argument("--controllers", type=int, default=0)
options = parser.parse_args()


def read_block(cluster):
    try:
        connection = cluster.open_volume(timeout_seconds=20)
        error, values = connection.send_request("read", 0, 16)
    except OSError:
        return "no reply"
    connection.close()
    return error or {OLD_ID: "old", NEW_ID: "new"}.get(values[0], "wrong")


def mount_system_disk(directory):
    """Puts the credentials in `directory` on a small filesystem. Returns the new directory of the other files."""
    other_directory = f"{os.path.dirname(directory)}/other"
    os.rename(directory, other_directory)
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "none", directory], check=True)
    for name in os.listdir(other_directory):
        transfer_file = os.symlink if name in ("data", "log", "pid", "runtime") else shutil.move
        transfer_file(f"{other_directory}/{name}", f"{directory}/{name}")
    with open(f"{directory}/filler", "wb") as file:
        file.write(bytes(0 if options.control else shutil.disk_usage(directory).free))
    return other_directory


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "128MiB") as cluster:
        data_directory, image_directory = cluster.get_data_directory("node-0"), f"{cluster.directory}/image"
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, OLD_ID)
        time.sleep(2)
        cluster.stop_processes(["node-2"])
        cluster.stop_processes(["node-0"])
        shutil.copytree(data_directory, image_directory)
        # The first start after an upgrade finds no witness file.
        mount_directory = os.path.dirname(data_directory)
        os.remove(f"{mount_directory}/witness")
        data_directory = f"{mount_system_disk(mount_directory)}/data"
        cluster.start_processes(["node-0"])
        write_pages(connection, 0, 16, NEW_ID)
        connection.close()
        time.sleep(3)
        assert ("witness" in cluster.run_qblock("status")) != options.control, "status is wrong about the witness file"
        cluster.run_qblock("cluster", "down")
        shutil.rmtree(data_directory)
        shutil.copytree(image_directory, data_directory)
        cluster.reboot_machines(["node-0"])
        cluster.start_processes(cluster.list_names("controller")[: options.controllers])
        cluster.start_processes(["node-0", "node-2", "gateway-0"], check=False)
        first_result = read_block(cluster)
        # Without the link, the node would only wait for node-1.
        is_detected = "rolled back" in cluster.read_log("node-0")
        cluster.run_qblock("cluster", "up", "--detach")
        time.sleep(4)
        last_result = read_block(cluster)
        subprocess.run(["umount", "--lazy", mount_directory], check=True)
        return is_detected and first_result not in ("old", "wrong") and last_result == "new", (
            f"{is_detected=}; read before node-1 and the other controllers started: {first_result}; afterwards: {last_result}"
        )


run_main(run_scenario)
