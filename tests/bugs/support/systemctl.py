#!/usr/bin/python3
"""Implements `systemctl enable --now UNIT` for the machines of access/documented_installation.py.

It applies the unit's command, user, environment, umask, runtime directory and type, and restarts nothing.
"""

import configparser
import os
import pwd
import shlex
import shutil
import socket
import subprocess
import sys
from pathlib import Path

READY_TIMEOUT = 60


def start_unit(unit):
    name, separator, instance = unit.partition("@")
    parser = configparser.ConfigParser(interpolation=None)
    parser.read_string(Path(f"/run/packaging/systemd/{name}{separator}.service").read_text().replace("%i", instance))
    service, pid_path = parser["Service"], Path(f"/run/units/{unit}.pid")
    if pid_path.exists():
        return
    user = pwd.getpwnam(service["User"])
    environment = dict(assignment.split("=", 1) for assignment in shlex.split(service["Environment"]))
    if directory := service.get("RuntimeDirectory"):
        os.mkdir(f"/run/{directory}", 0o755)
        shutil.chown(f"/run/{directory}", user.pw_uid, user.pw_gid)
    if service["Type"] == "notify":
        environment["NOTIFY_SOCKET"] = f"/run/units/{unit}.notify"
        notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        notifications.bind(environment["NOTIFY_SOCKET"])
        notifications.settimeout(READY_TIMEOUT)
        os.chmod(environment["NOTIFY_SOCKET"], 0o666)
    with open(f"/run/units/{unit}.log", "a") as log:
        process = subprocess.Popen(
            shlex.split(service["ExecStart"].replace("/usr/bin/qblock", "/run/bin/qblock")),
            env=environment,
            cwd="/",
            user=user.pw_uid,
            group=user.pw_gid,
            extra_groups=[],
            umask=int(service["UMask"], 8),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    pid_path.write_text(str(process.pid))
    while service["Type"] == "notify" and b"READY=1" not in notifications.recv(4096):
        pass


if sys.argv[1:3] != ["enable", "--now"] or len(sys.argv) != 4:
    sys.exit(f"only `enable --now UNIT` is implemented, not {sys.argv[1:]}")
start_unit(sys.argv[3])
