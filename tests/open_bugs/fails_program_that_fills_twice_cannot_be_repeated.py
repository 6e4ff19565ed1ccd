"""A C or Fortran program hands over all of A through one handle, by two calls of farsolve_fill, and commits.
It is started again with the same id and the same numbers, as after dying before it had x. Its commit is
FARSOLVE_CONFLICT, "takes no more rows". It takes only that A is coded, which is the default from 1 GiB
on, and that the calls meet inside a strip.

Promises O4 ("Every request is safe to repeat"), U2; libraries.md: "A program that dies half-way can be
started again with the same id".

Cause: the strip in which the calls meet goes raw, and the others go coded. BlockUpload::finish() knows a
sender of the whole matrix only if all of it is in strips, or all of it is raw
(client/upload/block_upload.cpp). So this handle passes for one that has only a share, and is refused
although the comparison has found its numbers to be the job's.

Controls: the same program with the coding raw, and coded with one call, can be repeated.
"""

import ctypes
import os
import sys

import numpy as np
from case import ROOT, cluster, given, main, promise

sys.path.insert(0, str(ROOT / "tests/cluster"))
import c_library as c  # noqa: E402

N = 1800


def case():
    points = np.exp(2j * np.pi * (np.arange(N) / N) ** 1.1)
    a, b = 1 / np.abs(points[:, None] - 1.01 * points) + 10 * N * np.eye(N), np.cos(np.arange(N))

    @c.CALLBACK
    def compute(_, first_row, first_col, block):
        entries = a[first_row:first_row + block.rows, first_col:first_col + block.cols]
        ctypes.memmove(block.data, entries.tobytes(), entries.nbytes)
        return 0

    def run(job_id, coding, edges):
        job = c.Job(job_id, N, c.REAL)
        job.set("coding", coding)
        try:
            for first, end in zip(edges, edges[1:]):
                job.fill(first, 0, end - first, N, c.ROW_MAJOR, compute, None)
            return "solved" if np.abs(a @ job.solve(b) - b).max() < 1e-10 else "a wrong x"
        except c.Refusal as refusal:
            return f"code {refusal}"

    with cluster(workers=4) as lab:
        os.environ["FARSOLVE_CONFIG"] = str(lab.config)
        for program in ("raw-halves", "raw", (0, N // 2, N)), ("coded-whole", "coded", (0, N)):
            given(run(*program) == run(*program) == "solved", f"control: {program[0]} can be repeated")
        print("       controls: raw in halves, and coded in one call, can be repeated")
        program = "coded-halves", "coded", (0, N // 2, N)
        given(run(*program) == "solved", "its first start is solved")
        again = run(*program)
        promise(again == "solved", f"coded in halves, the second start: {again}")


main(case)
