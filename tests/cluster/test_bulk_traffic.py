"""The cluster's own bulk traffic leaves the links' queues short, since the voters' messages wait in them too."""

import pytest
from common import Example, NewCluster

from farsolve_lab import Running

pytestmark = pytest.mark.wan
MBIT = 40


def test_a_job_sent_from_one_site_over_slow_links_never_fills_their_deep_queues(
        new_cluster: NewCluster, example: Example) -> None:
    """It counts bytes, of which a busy machine has only fewer in flight."""
    cluster = new_cluster(workers=16, mbit=MBIT, queue_ms=30_000)
    if cluster.info()["emulation"] == "netem":
        pytest.skip("netem does not say how long its queue has been")
    system = example("dam", 2500)
    submit = cluster.inside("site1", [cluster.program, "submit", system.a, system.b, "--id", "job"])
    Running(*submit, config=cluster.config).wait().checked()
    cluster.finish("job", system)

    longest_queue_s = max(link["most_queued_bytes"] for link in cluster.info()["links"]) * 8 / (MBIT * 1e6)
    assert 0 < longest_queue_s < 1
