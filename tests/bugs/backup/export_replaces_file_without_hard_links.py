"""An export without --force ends on a filesystem without hard links and RENAME_NOREPLACE, which strace emulates.

Another program creates the file exclusively, directly before the export's plain rename. Only one may succeed.
"""

import subprocess
from pathlib import Path

from test_cluster import MIB, LocalCluster, run_test, wait_until


def test_export_keeps_other_file():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", MIB)
        image_path, trace_path = Path(cluster.work_directory, "disk.raw"), Path(cluster.work_directory, "trace")
        trace_path.touch()
        injections = ["renameat2:error=EINVAL", "link,linkat:error=EPERM", "rename,renameat:delay_enter=3s"]
        command = ["strace", "-f", "-o", trace_path, "-P", image_path, *(f"--inject={it}" for it in injections)]
        export = subprocess.Popen([*command, *cluster.build_command("volume", "export", "desktop", image_path)])

        def is_renaming():
            return any(f" {name}(" in trace_path.read_text() for name in ("rename", "renameat"))

        wait_until(is_renaming, "rename", 120)
        try:
            with image_path.open("xb") as file:
                file.write(b"other")
            expected = b"other"
        except FileExistsError:
            expected = bytes(MIB)
        return_code, content = export.wait(120), image_path.read_bytes()
        return content != expected, f"{return_code=} size_bytes={len(content)} expected_bytes={len(expected)}"


run_test(test_export_keeps_other_file)
