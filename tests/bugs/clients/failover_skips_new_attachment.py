#!/usr/bin/env python3
"""A guest migrates, and the destination's gateway dies before its first write. The guest is started again on the
source, where a reader has had the volume open throughout. The old guest's waiting write must be refused.

--election: no reader; the leader is paused between the new guest's open and its first write. --control: neither.
--single-write: the new guest does not write again after the election.
--writer: that reader has written before the migration. --unwritten: nobody has written before the migration.
--kill-source: all controllers are paused, and the source's gateway is killed after that write has ended or waited for 5 s.
--hang: the migrated guest is idle and its gateway keeps running.
"""

import json
import select
import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_failover():
    has_election = "--election" in sys.argv
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        if "--unwritten" not in sys.argv:
            source.check_command("write -P 1 0 64k")
        if not IS_CONTROL and not has_election:
            cluster.start_qemu(0, "quickstart").check_command("write 1M 64k" if "--writer" in sys.argv else "read 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        stale_guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        if "--hang" not in sys.argv:
            cluster.stop_gateway(1, signal.SIGKILL)
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(6)
        guest = cluster.start_qemu(0, "quickstart")
        if has_election:
            controllers = json.loads(cluster.run_qblock("controller", "list", "--json").stdout)
            names = [item["name"] for item in controllers if item["is_leader"] or "--kill-source" in sys.argv]
            for name in names:
                cluster.send_signal(name, signal.SIGSTOP)
        guest.process.stdin.write(b"write -P 0xbb 0 64k\n")
        if "--kill-source" in sys.argv:
            select.select([guest.process.stdout], [], [], 5)
            cluster.stop_gateway(0, signal.SIGKILL)
            for name in names:
                cluster.send_signal(name, signal.SIGCONT)
            cluster.start_gateway(0)
        output = guest.read_output(60)
        assert "wrote 65536" in output, output
        time.sleep(6)
        if "--single-write" not in sys.argv:
            guest.check_command("write -P 0xbb 0 64k")
        if "--hang" in sys.argv:
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        else:
            cluster.start_gateway(1)
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        error = guest.run_command("write -P 0xcc 64k 64k")
        return value != 0xBB, f"value={value:#x}, expected 0xbb; the old guest printed {output!r}; the new one has {error=}"


run_test(test_failover)
