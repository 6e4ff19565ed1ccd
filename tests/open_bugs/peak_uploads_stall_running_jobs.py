"""While another user's uploads fill the links between the sites, a load case takes three to six times as
long as alone.

It is a chain of round trips. Uploads that yield still make those two or three times as long, and their
dense jobs then load their rows in the solves' class (journal/4822). No fault is needed. The control is
the same load case before the uploads.
"""

import time

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise


def case():
    model, other = System.example(SCRATCH / "model", "dam", 4200), System.example(
        SCRATCH / "other", "random", 3000
    )
    np.save(model.b, np.random.default_rng(1).standard_normal((4200, 6)))
    with cluster() as lab:
        ann, bob = lab.add_user("ann"), lab.add_user("bob")
        ann.solve(model, id="dam", keep="1h")
        lab.shape(mbit=50)

        def load_case():
            began = time.monotonic()
            seconds = ann.ask("solve", "--matrix-of", "dam", model.b, "-o", model.x, timeout=400)["seconds"]
            took = time.monotonic() - began
            model.check()
            print(
                f"{took:.1f} s:",
                {
                    phase: round(seconds[phase], 1)
                    for phase in ("upload", "queued", "load", "factor", "refine")
                },
                flush=True,
            )
            return took

        alone = min(load_case() for _ in range(2))
        began, uploads = time.monotonic(), [
            bob.start("submit", other.a, other.b, keep="none", timeout=400) for _ in range(6)
        ]
        time.sleep(3)
        beside = [load_case()]
        while not all(upload.done for upload in uploads):
            beside.append(load_case())
        given(all(upload.wait().code == 0 for upload in uploads), "the uploads succeed")
        print(f"The uploads took at most {time.monotonic() - began:.0f} s.")
        promise(
            max(beside) < 4 * alone,
            (
                f"a load case takes {alone:.1f} s alone, and up to {max(beside):.1f} s beside six uploads of"
                " 72 MB"
            ),
        )


main(case)
