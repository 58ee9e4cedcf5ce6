#!/usr/bin/python3
"""A node can accept connections but cannot open any, and only the administrator's machine reaches it.

`status` shows it as down. Expected (docs/operate.md): `maintenance check` fails for another member of its groups, or
else guests see no error when that member stops. With --control, the administrator cannot reach it either.
Needs root, `unshare`, `ip` and `nft`. All rules are in a new network namespace.
"""

from local_cluster import (
    BLOCK_BYTES,
    HarnessError,
    IS_CONTROL,
    LocalCluster,
    nbd,
    os,
    print_progress,
    run_scenario,
    signal,
    subprocess,
    sys,
    time,
    wait_until,
    write_generation,
)

ADMIN_GROUP_ID, NODE_GROUP_ID = 61001, 61002

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--in-namespace"])


def run_as_group(cluster, group_id, *arguments):
    return subprocess.run(
        cluster.format_command(*arguments), group=group_id, capture_output=True, text=True, timeout=100
    )


def run_test():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        run_as_group(cluster, NODE_GROUP_ID, "cluster", "start-process", "node-2").check_returncode()
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        time.sleep(2)
        cluster.wait_until_healthy()
        port = cluster.get_node("node-2")["address"].split(":")[1]
        admin_rule = "" if IS_CONTROL else f"meta skgid {ADMIN_GROUP_ID} accept"
        rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0
            {admin_rule}
            tcp sport {port} accept
            tcp dport {port} drop
            meta skgid {NODE_GROUP_ID} drop
        }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        if not wait_until(lambda: cluster.get_node("node-2")["state"] == "down", 20):
            raise HarnessError("node-2 is not down")
        time.sleep(10)
        check = run_as_group(cluster, ADMIN_GROUP_ID, "maintenance", "check", "--host", "node-0")
        print_progress(
            f"node-2 is {cluster.get_node('node-2')['state']}; maintenance check:",
            (check.stdout + check.stderr).strip(),
        )
        if check.returncode == 0:
            cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
            try:
                handle.pread(BLOCK_BYTES, 0)
            except nbd.Error as error:
                return f"`maintenance check` succeeded while node-2 was down, and a read then failed with {error.errno}"
    return None


run_scenario(run_test)
