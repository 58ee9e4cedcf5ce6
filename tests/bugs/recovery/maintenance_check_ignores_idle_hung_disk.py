#!/usr/bin/python3
"""A node's filesystem is frozen for 30 s while no guest writes.

Expected (CHANGELOG.md: "A node or controller whose disk hangs counts as down"): `maintenance check` fails for another
member of its groups. With --control, a guest writes once after the freeze. Needs root for a loop mount and `fsfreeze`.
"""

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    contextlib,
    create_block,
    nbd,
    print_progress,
    run_scenario,
    signal,
    subprocess,
    time,
    wait_until,
    write_generation,
)


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster, contextlib.ExitStack() as cleanup:
        image, data = cluster.directory / "disk.img", cluster.directory / "node-2" / "data"
        cluster.erase_disks("node-2")
        run_program("truncate", "-s", "128M", image)
        run_program("mkfs.ext4", "-q", image)
        run_program("mount", "-o", "loop", image, data)
        # The io_uring of a killed node can keep its files open after its exit.
        cleanup.callback(run_program, "umount", "--lazy", data)
        cleanup.callback(cluster.kill_processes, "node-2")
        cluster.start_processes("node-2")
        time.sleep(2)
        cluster.wait_until_healthy()
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        time.sleep(25)
        run_program("fsfreeze", "-f", data)
        cleanup.callback(run_program, "fsfreeze", "-u", data)
        if IS_CONTROL:
            write_generation(handle, 2, 1)
        time.sleep(30)
        check = cluster.run_command("maintenance", "check", "--host", "node-0", check=False)
        print_progress(f"health={cluster.get_status()['health']}; maintenance check:", check.summary)
        if check.returncode == 0:
            cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(create_block(0, 3))), 0)
            if not wait_until(lambda: handle.poll(200) is not None and handle.aio_command_completed(cookie), 20, 0):
                return "`maintenance check` succeeded 30 s after the freeze, and a write then did not complete in 20 s"
    return None


run_scenario(run_test)
