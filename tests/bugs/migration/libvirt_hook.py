"""Calls packaging/libvirt/qblock as libvirt does, with the paths of a test cluster."""

from pathlib import Path

from separate_processes import run_command

HOOK_PATH = Path(__file__).resolve().parents[3] / "packaging/libvirt/qblock"


def format_definition(cluster, gateway_index, export_names, disk_elements=""):
    host = f"<host transport='unix' socket='{cluster.get_socket_path(gateway_index)}'/>"
    sources = [f"<source protocol='nbd' name='{name}'>{host}</source>" for name in export_names]
    return f"<domain><devices>{''.join(f'<disk>{it}{disk_elements}</disk>' for it in sources)}</devices></domain>"


def run_hook(cluster, gateway_index, export_names, operation="migrate", definition=None, guest_name="guest"):
    """libvirt continues exactly if the result's exit status is 0. It stores definitions in the gateway's directory."""
    directory = f"{cluster.directory}/gateway-{gateway_index}"
    script = (
        HOOK_PATH.read_text()
        .replace("/usr/bin/qblock", cluster.binary)
        .replace("/var/lib/qblock/gateway", directory)
        .replace("/etc/qblock/gateway.toml", f"{directory}/config.toml")
        .replace("--config", f"--definition-directory {directory} --config")
    )
    return run_command(
        *("sh", "-c", script, "hook", guest_name, operation, "end" if operation == "release" else "begin", "-"),
        input=definition or format_definition(cluster, gateway_index, export_names),
        check=False,
    )
