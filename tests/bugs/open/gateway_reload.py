"""Reloads the first gateway of a `separate_processes.Cluster`."""

import signal

from separate_processes import wait_until


def list_reload_outcomes(cluster):
    lines = cluster.read_log("gateway-0").splitlines()
    outcomes = [line for line in lines if "serving NBD" in line or "the reload was cancelled" in line]
    return outcomes[1:]


def reload_gateway(cluster, handle_signal_sent=lambda: None):
    """Sends SIGHUP, and waits for the outcome. Returns the reason if the reload was cancelled, or None."""
    assert wait_until(lambda: "serving NBD" in cluster.read_log("gateway-0"), 60), "the gateway has not started"
    previous_count = len(list_reload_outcomes(cluster))
    cluster.processes["gateway-0"].send_signal(signal.SIGHUP)
    handle_signal_sent()
    outcomes = wait_until(lambda: list_reload_outcomes(cluster)[previous_count:], 90)
    assert outcomes, "the reload has no outcome after 90 s"
    return "".join(outcomes[0].partition("the reload was cancelled")[1:]) or None
