"""Two senders upload a matrix coded, and it is solved. One C handle then puts the same whole matrix under
that id, in panels of columns, as a Fortran program would. Its commit is FARSOLVE_CONFLICT, and advises to
"submit the whole matrix", which it has.

Promises U2 ("Coded or raw, by rows or by columns, the same numbers are one job") and O4.

Cause: a matrix of several senders has no fingerprint, so hold_to() has the workers compare the pieces,
which agree. It then takes the job's manifest for its own digests (client/upload/block_upload.cpp). Those
are slabs' sums, and not as many as there are raw parts, so the commit names none
(client/upload/upload.cpp), and means_matrix_of() refuses it (node/ingest/seal.cpp).

Control: the same, where the two senders were raw.
"""

import os
import sys

import numpy as np
from case import ROOT, cluster, given, main, promise

sys.path.insert(0, str(ROOT / "tests/cluster"))
import c_library as c  # noqa: E402

import farsolve  # noqa: E402

N = 2600  # more than the C library keeps back, so that its columns travel as pieces


def case():
    points = np.exp(2j * np.pi * (np.arange(N) / N) ** 1.1)
    a, b = 1 / np.abs(points[:, None] - 1.01 * points) + 10 * N * np.eye(N), np.cos(np.arange(N))
    with cluster(workers=4) as lab, farsolve.Client(lab.config) as client:
        os.environ["FARSOLVE_CONFIG"] = str(lab.config)

        def repeat_by_columns(coding):
            run = client.begin(coding)
            for rows in slice(0, N // 2), slice(N // 2, N):
                client.upload(a[rows], id=coding, n=N, rows=rows, run=run, coding=coding)
            x = client.commit(coding, b, run=run).result()
            job = c.Job(coding, N, c.REAL)
            try:
                for first in range(0, N, 200):
                    job.put(0, first, np.asfortranarray(a[:, first:first + 200]))
                return "the same x" if np.array_equal(job.solve(b), x) else "another x"
            except c.Refusal as refusal:
                return f"code {refusal}"

        given(repeat_by_columns("raw") == "the same x", "control: after raw senders it gets the same x")
        print("       control: after raw senders it gets the same x")
        outcome = repeat_by_columns("coded")
        promise(outcome == "the same x", f"after coded senders: {outcome}")


main(case)
