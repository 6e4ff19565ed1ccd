"""After a frequency sweep, a loop that multiplies each job's matrix by its x fails: "no product could be
made: worker1 hosts too many matrices".

Steps: four workers with the default settings solve a model at 40 frequencies. One thread then checks each
residual with job.multiply(x). A worker hosts at most eight matrices that it cannot keep whole (models,
large ones), and each keeps its place for 30 s after its last request, even if its job is deleted. The
ninth is refused. The client takes that for lost factors, runs three load cases in vain, and gives up.
Promises Y1 ("for any solved job's matrix") and Y2. The cluster is healthy and idle, and no page names the
limit.
Cause: HeldSolves::Host::guest_for (src/job/held/held_solves.cpp) never makes an idle guest leave, and
multiply_held (src/client/held/held_solve.cpp) neither waits nor, as lu_solve does, has a job to fall back
on.
Control: the first products are right, and so is a refused one after 35 idle seconds.
"""

import time

import numpy as np
from case import ROOT, SCRATCH, cluster, given, main, promise


def case():
    import farsolve

    n = 60
    with cluster(workers=4, rtt_ms=0) as lab:
        lab.run("example", "dam", n, SCRATCH / "dam", "--model").checked()
        client = farsolve.Client(lab.config)
        model = farsolve.Model(ROOT / "build/share/farsolve/models/elastodynamics", SCRATCH / "dam/mesh.bin")
        b = np.random.default_rng(1).standard_normal(n) + 0j
        outcomes = client.sweep(model, np.linspace(1, 5, 40), b, group="response")
        answers = [(each.job, each.result()) for each in outcomes]

        def check(job, x):
            given(abs(job.multiply(x) - b).max() < 1e-6, "a product is right")

        began = time.monotonic()
        for done, (job, x) in enumerate(answers):
            try:
                check(job, x)
            except farsolve.Error as refusal:
                took_s = time.monotonic() - began
                given(done >= 8, f"the first products are made: {refusal}")
                time.sleep(35)
                check(job, x)
                return promise(
                    False,
                    f"product {done + 1} of 40, after {took_s:.0f} s: {type(refusal).__name__}: {refusal}",
                )
        promise(True, "all 40 products are right")


main(case)
