"""A user with an ample quota interrupts a Python generator's upload a few times, and changes the model in
between. The service then cancels the id for good, and the corrected model is exit 4 under it. Nothing was
ever committed, and no fault is needed.

Steps: a user has 5 GB, and the matrix 8 MB. `submit(generator, b, id=...)` is interrupted before the last
row, up to ten times, each time with other numbers. Then the matrix is solved under that id. It happens
raw and coded, as a rule at the fifth or sixth try.

Promises O4 ("abandoned uploads block nothing"; submitting.md: "Before the commit an id is bound to
nothing. An abandoned upload does not stand in the way of other data") and O6 ("Ctrl-C and timeouts never
cancel a job").

Cause: rows that come in order give every matrix of one size the same run (client/upload/upload.cpp), and
a sender that cannot read them again does not move on when it meets other numbers (upload.cpp). So all
versions pile up in one upload. Above three times the job's charge, hold_to_quota() drops other uploads,
and if there are none it cancels the job (node/ingest/put.cpp).

Control: the same tries from a function that yields the rows, which gets a run of its own for each, leave
the id free.
"""

import time

import numpy as np
from case import cluster, given, main, promise

import farsolve

N, TRIES = 1000, 10


class Interrupted(Exception):
    pass


def interrupted(a):
    yield a[:-1]
    time.sleep(2)
    raise Interrupted


def case():
    a, b = np.random.default_rng(1).standard_normal((N, N)), np.ones(N)
    with cluster(workers=4) as lab, farsolve.Client(lab.add_user("ann", max_stored_gb=5).config) as client:

        def outcome(job_id, source):
            try:
                for tries in range(1, TRIES + 1):
                    try:
                        client.submit(source(a * (1 + tries / 7)), b, id=job_id)
                    except Interrupted:
                        pass
                return np.allclose(a @ client.solve(a, b, id=job_id), b), f"solved after {tries} tries"
            except farsolve.Error as error:
                return False, f"at try {tries}: {error}"

        holds, what = outcome("function", lambda matrix: lambda: interrupted(matrix))
        given(holds, f"control: {what}")
        print("       control:", what)
        promise(*outcome("generator", interrupted))


main(case)
