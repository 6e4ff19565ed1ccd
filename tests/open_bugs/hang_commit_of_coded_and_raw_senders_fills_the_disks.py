"""Two senders of one run upload their rows with exit 0, and leave: one codes a quarter of A, and the other
sends the rest raw. The disks have room for the job, and the same rows are solved if both send raw. But
the commit fills every disk to the brim, and then waits for ever. Nothing frees that room, and another
user's tiny job waits too. The only way out is to cancel the run, which loses its flushed rows.

Promises U7 (a run may mix coded and raw senders), Q4 (short disks make uploads wait in turn), and Q3 (a
job too large for the cluster is refused before its upload). There is no fault.

Cause: once one strip has all its slabs, the commit codes every other strip
(src/node/pieces/completion.cpp, strip_census.cpp), with parity. The raw parts stay until the job is
acknowledged (src/node/ingest/seal.cpp), so the upload needs room for both forms. Its claim is for the raw
size alone, and less once slabs have arrived (src/node/ingest/slabs.cpp). The commit never falls back on
raw parts.

The control sends both shares raw. The case holds if the job is solved, or if a sender is refused or made
to wait before its rows are taken.
"""

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise

N, FIRST_ROWS, DISK_MB = 4500, 1100, 105


def upload_and_commit(lab, system, coding):
    """Nothing if the rows were not taken."""
    run = lab.run("begin", "dam").checked().stdout.strip()
    for file, first_row, how in (("top.npy", 0, coding), ("rest.npy", FIRST_ROWS, "raw")):
        if (
            lab.run(
                "upload", SCRATCH / file, id="dam", n=N, run=run, first_row=first_row, coding=how, timeout=60
            ).code
            != 0
        ):
            return None
    reply = lab.run("commit", "dam", system.b, run=run, timeout=75)
    if reply.code == 0:
        lab.finish("dam", system)
    return reply


def case():
    system = System.example(SCRATCH / "dam", "dam", N)
    tiny = System.example(SCRATCH / "tiny", "random", 400)
    a = np.load(system.a, mmap_mode="r")
    np.save(SCRATCH / "top.npy", a[:FIRST_ROWS])
    np.save(SCRATCH / "rest.npy", a[FIRST_ROWS:])
    with cluster({"disk_mb": DISK_MB}, workers=8, rtt_ms=0) as lab:
        reply = upload_and_commit(lab, system, "raw")
        given(reply and reply.code == 0, "with both shares raw, the job fits and is solved")
        print("control: the job is solved")
    with cluster({"disk_mb": DISK_MB}, workers=8, rtt_ms=0) as lab:
        other = lab.add_user("bob")
        reply = upload_and_commit(lab, system, "coded")
        if reply is None:
            return print("the rows were not taken")
        free = [
            round(node["disk_free_bytes"] / 2**20)
            for node in lab.ask("cluster")["nodes"]
            if node["role"] == "worker"
        ]
        promise(
            reply.code == 0,
            f"the commit exits {reply.code}, with {free} MB free: {reply.stderr.strip()[:120]!r}",
        )
        reply = other.run("solve", tiny.a, tiny.b, "-o", tiny.x, timeout=30)
        promise(reply.code == 0, f"another user's job of order 400 exits {reply.code}")


main(case)
