"""O14: an export has the size from before a resize and the content from after it, and exits with 0.

The export waits for the reader of its named pipe while the volume grows and is written.
--control starts the export after those changes.
"""

import os
import time

from test_cluster import IS_CONTROL, MIB, LocalCluster, run_test


def test_export_shows_one_instant():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", MIB)
        cluster.connect_export("desktop").pwrite(b"old", 0)
        path = f"{cluster.work_directory}/pipe"
        os.mkfifo(path)
        if not IS_CONTROL:
            export = cluster.spawn_qblock("volume", "export", "desktop", path)
            time.sleep(2)
        cluster.run_qblock("volume", "resize", "desktop", "--size", 2 * MIB)
        guest = cluster.connect_export("desktop")
        guest.pwrite(b"end", MIB)
        guest.pwrite(b"new", 0)
        if IS_CONTROL:
            export = cluster.spawn_qblock("volume", "export", "desktop", path)
        with open(path, "rb") as file:
            image = file.read()
        valid_images = [b"old".ljust(MIB, b"\0"), b"new".ljust(MIB, b"\0") + b"end".ljust(MIB, b"\0")]
        return export.wait(60) == 0 and image not in valid_images, (
            f"returncode={export.returncode} size={len(image)} first write={image[MIB : MIB + 3]} "
            f"second write={image[:3]}"
        )


run_test(test_export_shows_one_instant)
