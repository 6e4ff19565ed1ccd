"""Three workers join eight, and `cluster` lists all eleven. The power is cut at once, and four of the eleven
stay away. The cluster never serves.

All voters and seven of eleven workers are back, at every site. The
control is the same with 30 s between the joining and the cut.

Promises G1 (after a power cut the cluster serves with no operator, once most workers are back) and C4.
Cause: Electorate::can_found (src/control/membership/electorate.cpp) wants most of all workers, and also
most of those that are not joining. Four of those eight are no majority.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case import SCRATCH, System, cluster, given, main, promise, wait_until


def serves_after_cut(delay_s):
    system = System.example(SCRATCH / f"system{delay_s}", "random", 200)
    with cluster(workers=8) as lab:
        lab.solve(system, id="before")
        away = [lab.workers(site)[0] for site in lab.sites()]
        for site in lab.sites()[:3]:
            lab.add_worker(site)
        everyone = [node.name for node in lab.nodes()]
        wait_until(
            lambda: sum(
                node["role"] == "worker" and node.get("state") in ("live", "joining")
                for node in lab.ask("cluster")["nodes"]
            )
            == 11,
            "eleven workers",
            60,
            0.2,
        )
        time.sleep(delay_s)
        lab.kill(*everyone)
        lab.restart(*(name for name in everyone if name not in away))
        deadline = time.monotonic() + 75
        while (
            reply := lab.run("result", "before", output=system.x, timeout=5)
        ).code != 0 and time.monotonic() < deadline:
            time.sleep(1)
        return reply


def case():
    with ThreadPoolExecutor() as pool:
        control, trial = pool.map(serves_after_cut, (30, 0))
    given(control.code == 0, f"the cluster serves if the cut comes 30 s later: {control.stderr}")
    promise(
        trial.code == 0,
        f"with 7 of 11 workers back for 75 s, `result` exits {trial.code}: {trial.stderr.strip()[:300]}",
    )


main(case)
