"""An upload waits out a short loss of the quorum, at whichever stage that meets it."""

import pytest
from common import UNAVAILABLE, Example, NewCluster

from farsolve_lab import issued, wait_until

N = 1000
OUTAGE_S = 25  # longer than any other command waits


@pytest.mark.wan
def test_senders_and_commits_carry_on_after_the_voters_were_silent(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=4)
    shared, uploaded, whole = (example("random", N, seed) for seed in (1, 2, 3))
    cluster.ask("upload", shared.a, id="shared", run=issued("shared"), n=N, share="0/2")
    cluster.ask("upload", uploaded.a, id="uploaded", run=issued("uploaded"), n=N)
    cluster.shape(mbit=1)  # so that its parts take minutes
    before = cluster.wan_bytes()
    in_its_parts = cluster.start("submit", whole.a, whole.b, id="whole")
    wait_until(lambda: cluster.wan_bytes() > before + 4_000_000, "its first parts")

    cluster.pause(*cluster.voters())
    cluster.shape(mbit=2000)
    clients = [in_its_parts,
               cluster.start("upload", shared.a, id="shared", run=issued("shared"), n=N, share="1/2"),
               cluster.start("commit", "uploaded", uploaded.b, run=issued("uploaded"))]
    assert cluster.run("submit", whole.a, whole.b, id="new").code == UNAVAILABLE
    wait_until(lambda: cluster.request("GET", "/v1/health").json.get("without_quorum_s", 0) > OUTAGE_S,
               "the outage to last")
    assert not any(client.done for client in clients)

    cluster.resume(*cluster.voters())
    for client in clients:
        client.wait().checked()
    cluster.ask("commit", "shared", shared.b, run=issued("shared"))
    for job, system in {"shared": shared, "uploaded": uploaded, "whole": whole}.items():
        cluster.finish(job, system)
