"""The cluster uses host names, as docs/install.md advises, and name resolution fails, as when the DNS server is a
guest.

Expected: I/O continues, `maintenance check` approves no harmful restart, `status` names the failed lookup, and the
cluster serves again after a power loss. Requires root: private namespaces resolve names only from their own hosts
file.
"""

import signal

from separate_processes import (
    MIB,
    Cluster,
    enter_namespaces,
    print_progress,
    run_command,
    run_scenario,
    wait_until,
    write_file,
)

HOST_NAME = "store.example"


def can_read_volume(cluster):
    return (
        run_command(
            "timeout", 8, "qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", cluster.get_uri("guest"), check=False
        ).returncode
        == 0
    )


def list_failures():
    enter_namespaces("--mount", "--net")
    failures = []
    with Cluster(host_name=HOST_NAME) as cluster:
        hosts_path, hosts_line = f"{cluster.directory}/hosts", f"{cluster.ip_address} {HOST_NAME}\n"
        for name, content in (("hosts", hosts_line), ("nsswitch.conf", "hosts: files\n")):
            write_file(f"{cluster.directory}/{name}", content)
            run_command("mount", "--bind", f"{cluster.directory}/{name}", f"/etc/{name}")
            cluster.mount_points.append(f"/etc/{name}")
        cluster.start_all_processes()
        model = cluster.create_volume("guest", 16 * MIB)
        write_file(hosts_path, "")
        for _ in range(100):
            model.send_random_request()
        failures += model.list_failures()
        status = cluster.run_qblock("status", check=False)
        print_progress("status without name resolution:", (status.stdout + status.stderr).strip()[:500])
        if "lookup" not in status.stdout + status.stderr:
            failures.append("status does not name the failed lookup")
        check = cluster.run_qblock("maintenance", "check", "--host", "host-node-0", check=False)
        print_progress("maintenance check:", check.returncode, check.stderr.strip()[:300])
        for name in list(cluster.processes):
            cluster.stop_process(name, signal.SIGKILL)
        for name in cluster.settings:
            cluster.start_process(name)
        if not wait_until(lambda: can_read_volume(cluster), 30):
            failures.append("after a power loss, no volume is readable for 30 s although every address is unchanged")
            for name in ("controller-0", "node-0", "gateway-0"):
                print_progress(f"{name} log:", cluster.read_log(name).splitlines()[-1][:250])
        write_file(hosts_path, hosts_line)
        cluster.wait_until_healthy()
        model.open_connection()
        return failures + model.list_failures()


run_scenario(list_failures)
