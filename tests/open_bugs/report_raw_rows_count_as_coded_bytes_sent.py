"""In a run of raw and coded senders, `matrix.sent_bytes` is the size of the slabs that the workers made at
the commit. It is less than the raw sender alone has sent.

Steps: one sender codes the first strip, and another sends all the other rows raw.

Promise U8 ("A job reports true raw, sent and stored bytes"); openapi.yaml: "What its sender sent ... Raw
parts count with their plain size".

Cause: node/ingest/seal.cpp takes stored_bytes for sent_bytes whenever a coded matrix was assembled.

Control: with both senders raw, it is the matrix's size.
"""

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise

N, STRIP = 1800, 504


def case():
    points = np.exp(2j * np.pi * (np.arange(N) / N) ** 1.1)
    a = 1 / np.abs(points[:, None] - 1.01 * points) + 10 * N * np.eye(N)
    system = System.of(SCRATCH / "ring", a, np.ones(N))
    np.save(SCRATCH / "top.npy", a[:STRIP])
    np.save(SCRATCH / "rest.npy", a[STRIP:])
    with cluster(workers=4) as lab:

        def sent_bytes(coding):
            run = lab.ask("begin", coding)["run"]
            lab.run(
                "upload", SCRATCH / "top.npy", id=coding, n=N, first_row=0, run=run, coding=coding
            ).checked()
            lab.run(
                "upload", SCRATCH / "rest.npy", id=coding, n=N, first_row=STRIP, run=run, coding="raw"
            ).checked()
            lab.ask("commit", coding, system.b, run=run)
            return lab.finish(coding, system)["matrix"]["sent_bytes"]

        given(sent_bytes("raw") == a.nbytes, "control: raw senders have sent the matrix's size")
        sent = sent_bytes("coded")
        promise(
            sent is None or sent >= a[STRIP:].nbytes,
            f"sent_bytes is {sent}, and the raw sender alone has sent {a[STRIP:].nbytes}",
        )


main(case)
