"""O5: the commands of docs/install.md and the package's units must lead from empty machines to a verified write.

Each machine has its own network, mount and UTS namespace, with an empty /etc, /run, /srv and /var. The test runs the
package's postinst and the shell blocks of the documentation in them. It changes only the numbers that the text says to
change. support/systemctl.py stands in for systemd, and starts each unit as its file says.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from installed_cluster import run_test, wait_until
from processes import stop_processes

REPOSITORY = Path(__file__).resolve().parents[3]
STORAGE_HOSTS = ["store-a", "store-b", "store-c"]
DISK_BYTES = 1 << 30
ENVIRONMENT = {"PATH": "/run/bin:/usr/sbin:/usr/bin:/sbin:/bin"}


class CommandError(Exception):
    pass


def read_section(page, heading):
    text = (REPOSITORY / "docs" / page).read_text()
    return re.search(rf"^## {re.escape(heading)}\n(.*?)(?=^## |\Z)", text, re.DOTALL | re.MULTILINE)[1]


def list_shell_blocks(section):
    return re.findall(r"^```sh\n(.*?)^```", section, re.DOTALL | re.MULTILINE)


def find_inline_command(section, prefix):
    return re.search(f"`({prefix}[^`]*)`", section)[1]


class Machine:
    def __init__(self, directory, name, addresses):
        self.name, self.root = name, directory / name
        for path in ["etc/qblock", "home", "run/bin", "run/units", "srv", "var/lib", "var/log"]:
            (self.root / path).mkdir(parents=True)
        hosts = "".join(f"{address} {host}\n" for host, address in addresses.items())
        (self.root / "etc/hosts").write_text("127.0.0.1 localhost\n" + hosts)
        (self.root / "etc/passwd").write_text("root:x:0:0::/root:/bin/sh\nlibvirt-qemu:x:64055:64055::/:/bin/false\n")
        (self.root / "etc/group").write_text("root:x:0:\nlibvirt-qemu:x:64055:\n")
        (self.root / "run/bin/qblock").touch()
        shutil.copy(REPOSITORY / "tests/bugs/support/systemctl.py", self.root / "run/bin/systemctl")
        shutil.copytree(REPOSITORY / "packaging", self.root / "run/packaging")
        script = f"""hostname {name}
            mount --bind "$QBLOCK" run/bin/qblock
            for path in etc run srv var; do mount --no-mtab --no-canonicalize --rbind $path /$path; done
            cd home; echo ready; exec sleep infinity"""
        command = ["unshare", "--net", "--mount", "--uts", "bash", "-ec", script]
        self.init = subprocess.Popen(command, cwd=self.root, stdout=subprocess.PIPE, text=True)
        assert self.init.stdout.readline() == "ready\n", f"cannot create the namespaces of {name}"
        for line in [
            f"ip link add {name} type veth peer name eth0 netns {self.init.pid}",
            f"ip link set {name} master switch up",
        ]:
            subprocess.run(line.split(), check=True)
        self.run_script(f"ip link set lo up; ip address add {addresses[name]}/24 dev eth0; ip link set eth0 up")
        self.run_script("sh /run/packaging/debian/postinst configure")

    def run_script(self, script, check=True):
        command = ["nsenter", f"--target={self.init.pid}", "--net", "--mount", "--uts", "--wd", "bash", "-ec", script]
        result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=180, check=False)
        if check and result.returncode:
            raise CommandError(f"on {self.name}, {script!r} exited with {result.returncode}: {result.stderr!r}")
        return result.stdout

    def copy_to(self, machine, name):
        subprocess.run(["cp", "-r", self.root / "home" / name, machine.root / "home"], check=True)

    def mount_disk(self, name):
        image = f"{name}.img"
        self.run_script(f"truncate -s {DISK_BYTES} {image}; mkfs.ext4 -q {image}; mkdir /srv/{name}")
        self.run_script(f"mount -o loop {image} /srv/{name}")

    def shut_down(self):
        for path in (self.root / "run/units").glob("*.pid"):
            if Path("/proc", pid := path.read_text()).exists():
                os.kill(int(pid), signal.SIGKILL)
        self.init.kill()
        self.init.wait()


def install_cluster(create_machine, addresses):
    [admin_script] = list_shell_blocks(read_section("install.md", "1. Admin machine"))
    controller_hosts = re.findall(r"([\w-]+):\d+", re.search(r"--controllers (\S+)", admin_script)[1])
    admin_host = re.search(r"--authority ([\w-]+):", admin_script)[1]
    node_count = int(re.search(r"--nodes (\d+)", admin_script)[1])
    for index, host in enumerate([admin_host, *controller_hosts, *STORAGE_HOSTS, "hypervisor"], 1):
        addresses[host] = f"10.0.0.{index}"
    admin = create_machine(admin_host)
    admin.run_script(admin_script)

    def run_admin_command(command, check=True):
        return admin.run_script(f"{re.search('export QBLOCK_CLUSTER=.*', admin_script)[0]}\n{command}", check)

    def wait_for_output(command, predicate):
        def get_json():
            return json.loads(run_admin_command(f"{command} --json", check=False) or "null")

        if not wait_until(lambda: (output := get_json()) and predicate(output), 120):
            raise CommandError(f"after 120 s, {command!r} prints {str(get_json())[:1000]}")

    section = read_section("install.md", "2. Controllers")
    for index, host in enumerate(controller_hosts):
        admin.copy_to(machine := create_machine(host), f"controller-{index}")
        machine.run_script(list_shell_blocks(section)[0].replace("controller-0", f"controller-{index}"))
    command = find_inline_command(section, "qblock controller")
    wait_for_output(command, lambda controllers: any(entry["is_leader"] for entry in controllers))

    section = read_section("install.md", "3. Nodes")
    storage_machines = [create_machine(host) for host in STORAGE_HOSTS]
    for index in range(node_count):
        disk_index, host_index = divmod(index, len(storage_machines))
        admin.copy_to(machine := storage_machines[host_index], "node.token")
        machine.mount_disk(f"disk{disk_index}")
        script = list_shell_blocks(section)[0].replace("disk0", f"disk{disk_index}")
        # "These commands are safe to repeat."
        machine.run_script(script.replace("7100", str(7100 + disk_index)) * (2 if index == 0 else 1))
    command = find_inline_command(section, "qblock status")
    wait_for_output(command, lambda status: status["health"] == "ok")

    # On a reinstalled host, the files of the data disk can belong to another user ID.
    machine = storage_machines[0]
    stop_processes([int((pid_path := machine.root / "run/units/qblock-node@disk0.pid").read_text())])
    pid_path.unlink()
    wait_for_output(command, lambda status: any(node["state"] == "down" for node in status["nodes"]))
    machine.run_script("chown -R 54321:54321 /srv/disk0/qblock")
    machine.run_script(list_shell_blocks(section)[0])
    wait_for_output(command, lambda status: all(node["state"] == "up" for node in status["nodes"]))

    section = read_section("install.md", "4. Gateways")
    gateway_script, write_script = list_shell_blocks(section)
    admin.copy_to(hypervisor := create_machine("hypervisor"), "gateway.token")
    hypervisor.run_script(gateway_script)
    hypervisor.run_script(find_inline_command(section, "adduser"))
    run_admin_command(find_inline_command(section, "qblock volume"))
    output = hypervisor.run_script(f"setpriv --reuid libvirt-qemu --regid libvirt-qemu --init-groups {write_script}")

    run_admin_command(list_shell_blocks(read_section("monitor.md", "Dashboard"))[0])
    if not wait_until(lambda: "qblock_node_up" in admin.run_script("curl -s 127.0.0.1:7080/metrics", False), 60):
        raise CommandError("the monitor serves no metrics after 60 s")
    return "read 1048576/1048576 bytes" in output and "failed" not in output, f"qemu-io printed {output!r}"


def test_installation():
    os.umask(0o022)
    subprocess.run("ip link add switch up type bridge".split(), check=True)
    machines, addresses = [], {}
    with tempfile.TemporaryDirectory(prefix="qblock-") as directory:

        def create_machine(name):
            machines.append(Machine(Path(directory), name, addresses))
            return machines[-1]

        try:
            return install_cluster(create_machine, addresses)
        except CommandError as error:
            for path in Path(directory).glob("*/run/units/*.log"):
                print(path, *path.read_text(errors="replace").splitlines()[-2:], sep="\n  ")
            return False, str(error)
        finally:
            for machine in machines:
                machine.shut_down()


run_test(test_installation)
