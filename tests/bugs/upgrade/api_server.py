"""An API server on a Unix socket."""

import subprocess

from separate_processes import run_command, wait_until


def start_api_server(cluster, process_name, certificate_name, environment=None):
    """Returns a function of a method and a path that returns the response's status."""
    directory = f"{cluster.directory}/{process_name}"
    socket_path = f"{directory}/api.sock"
    cluster.run_qblock("credentials", "issue", "admin", certificate_name, "--output", directory)
    command = [cluster.binary, "api", "run", "--cluster", directory, "--socket", socket_path]
    with open(f"{directory}.log", "w") as log:
        cluster.processes[process_name] = subprocess.Popen(command, env=environment, stderr=log)

    def send_request(method, path):
        options = ["--silent", "--output", "/dev/null", "--write-out", "%{http_code}", "--unix-socket", socket_path]
        return int(run_command("curl", *options, "--request", method, f"http://localhost/v1{path}", check=False).stdout)

    if not wait_until(lambda: send_request("GET", "/volumes") == 200, 60):
        raise RuntimeError(f"{process_name} does not answer")
    return send_request
