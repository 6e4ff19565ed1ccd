"""Six senders each upload a sixth of A coded, and leave. Rows whose strips they share travel raw, and the
commit codes them. The raw parts are then erased, but their room never comes back: for as long as the
matrix is stored, it takes twice the disk that it should, and far more than if it had been sent raw.
`status` gives the same `stored_bytes` as for the matrix from one sender.

Promise U8 (a job reports true stored bytes). sizing.md gives a raw matrix 4.9 shares of disk, and the
ledger counts a coded one as less. There is no fault.

Cause: src/node/ingest/seal.cpp erases the raw parts, and src/store/local/local_store.cpp
(LocalStore::erase) only forgets them. They share their files with slabs, and only `trim` has a file
rewritten. So those files go only with the whole matrix.

The control has one sender. The measure is the disk that `cluster` shows as used, for each of the job's
stored bytes.
"""

import time

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise

N, DISK_MB = 3600, 1000


def disk_for_each_stored_byte(system, senders):
    a = np.load(system.a, mmap_mode="r")
    with cluster({"disk_mb": DISK_MB}, workers=8, rtt_ms=0) as lab:
        run = lab.run("begin", "dam").checked().stdout.strip()
        for first in range(0, N, N // senders):
            np.save(SCRATCH / "share.npy", a[first:first + N // senders])
            lab.run(
                "upload", SCRATCH / "share.npy", id="dam", n=N, run=run, first_row=first, coding="coded"
            ).checked()
        lab.run("commit", "dam", system.b, run=run, keep="1h").checked()
        matrix = lab.finish("dam", system)["matrix"]
        for _ in range(12):
            time.sleep(5)
            workers = [node for node in lab.ask("cluster")["nodes"] if node["role"] == "worker"]
            used = sum(node["disk_total_bytes"] - node["disk_free_bytes"] for node in workers)
            if used < 5 * matrix["stored_bytes"]:
                break
        print(
            f"{senders} senders: coded {matrix['coded']}, raw {matrix['raw_bytes'] / 1e6:.0f} MB, stored"
            f" {matrix['stored_bytes'] / 1e6:.0f} MB, on the disks {used / 1e6:.0f} MB"
        )
        return used / matrix["stored_bytes"]


def case():
    system = System.example(SCRATCH / "dam", "dam", N)
    usual = disk_for_each_stored_byte(system, 1)
    given(usual < 5, "from one sender, the matrix takes its copies and parity and little else")
    shared = disk_for_each_stored_byte(system, 6)
    promise(
        shared < 1.3 * usual,
        (
            f"a minute after the job's end, each stored byte takes {shared:.1f} of disk, and {usual:.1f} from"
            " one sender"
        ),
    )


main(case)
