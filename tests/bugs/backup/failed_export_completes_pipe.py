"""O13, O14: an export that fails still sends every byte, so `volume import - --size` accepts a mixed image.

A guest attaches the detached volume during `volume export NAME - | volume import COPY - --size SIZE`, and
writes its first block and then its last. --control omits those writes.
"""

import os
import time

from test_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, read_bytes, run_test, write_bytes

SIZE_BYTES = 32 * MIB


def test_pipeline_copies_one_instant():
    with LocalCluster() as cluster:
        images = [os.urandom(SIZE_BYTES)]
        cluster.run_qblock("volume", "create", "desktop", "--size", SIZE_BYTES)
        handle = cluster.connect_export("desktop")
        write_bytes(handle, images[0])
        handle.shutdown()
        # The limit gives the export the duration that a large volume would.
        cluster.run_qblock("volume", "set", "desktop", "--max-bandwidth", "8M")
        exporter = cluster.spawn_qblock("volume", "export", "desktop", "-")
        importer = cluster.spawn_qblock("volume", "import", "copy", "-", "--size", SIZE_BYTES, stdin=exporter.stdout)
        time.sleep(1.5)
        if not IS_CONTROL:
            guest = cluster.connect_export("desktop")
            for offset in [0, SIZE_BYTES - BLOCK_BYTES]:
                guest.pwrite(b"new", offset)
                images.append(images[-1][:offset] + b"new" + images[-1][offset + 3 :])
        details = f"export returncode={exporter.wait(60)}, import returncode={importer.wait(60)}"
        if importer.returncode == 0 and read_bytes(cluster.connect_export("copy"), SIZE_BYTES) not in images:
            return True, f"the imported volume equals no state of its source; {details}"
        return False, details


run_test(test_pipeline_copies_one_instant)
