"""One site of three drains. Every node is stopped by a signal, as before planned work or by a UPS, and
another site is lost meanwhile. The cluster never serves, and `recover` asks for a forced recovery.

Four of six workers are back with their disks, at two sites, and so are most voters. The control kills the
nodes in place of stopping them.

Promises G1 (after a power cut the cluster serves with no operator, once most workers are back) and C4.
Cause: Generations::note_leaving (src/control/membership/generations.cpp) marks every worker that is stopped
while it drains, even if all the others stop too. can_found_without_leavers (founding_plan.cpp) then wants a
majority of the unmarked ones. Two of those four are none.
"""

import time

from case import SCRATCH, System, cluster, given, main, promise


def serves_after(ending):
    system = System.example(SCRATCH / ending, "random", 60)
    with cluster(workers=6, sites=3, rtt_ms=0) as lab:
        lab.solve(system, id="before")
        draining, lost, _ = lab.sites()
        lab.ask("drain", *lab.workers(draining))
        lab.local(ending, *lab.workers())
        lab.local(ending, *lab.voters())
        lab.restart(*(node.name for node in lab.nodes() if node.site != lost))
        deadline = time.monotonic() + 75
        while (
            reply := lab.run("result", "before", output=system.x, timeout=5)
        ).code != 0 and time.monotonic() < deadline:
            time.sleep(1)
        return reply


def case():
    control = serves_after("kill")
    given(control.code == 0, f"the cluster serves if its nodes were killed: {control.stderr}")
    trial = serves_after("stop")
    promise(
        trial.code == 0,
        f"with 4 of 6 workers back for 75 s, `result` exits {trial.code}: {trial.stderr.strip()[:300]}",
    )


main(case)
