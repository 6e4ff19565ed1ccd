"""A real cluster finds a bad link, shows it, and works round it. Timings are for `bench/run bad-links`."""

import pytest
from common import Example, NewCluster

from farsolve_lab import wait_until


@pytest.mark.wan
def test_a_dead_link_is_shown_and_avoided_until_it_is_back(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    leader = wait_until(cluster.leader, "etcd's leader").site
    ends = [leader, next(site for site in cluster.sites() if site != leader)]

    def states() -> list[str]:
        links = cluster.ask("cluster")["links"]
        return [link["state"] for link in links if {link["from"], link["to"]} == set(ends)]

    cluster.shape(between=ends, loss=100)
    wait_until(lambda: states() == ["dead", "dead"], "the link to be found dead")
    wait_until(lambda: f"{ends[0]} to {ends[1]} is dead" in cluster.run("cluster").stdout, "it to be shown")
    wait_until(lambda: (voter := cluster.leader()) and voter.site not in ends, "the leader to move")
    cluster.solve(example("random", 400), panel_width=32)
    cluster.shape(between=ends, loss=0)
    wait_until(lambda: states() == ["good", "good"], "the link to be found good")
