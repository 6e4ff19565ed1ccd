"""What an idle cluster holds on to."""

from common import Example, NewCluster

from farsolve_lab import wait_until
from farsolve_lab.processes import connections, usage

MOST_CONNECTIONS = 64
MOST_THREADS = 32


def test_workers_drop_a_jobs_connections_soon_after_it(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=28)
    pids = [node.pid for node in cluster.nodes("worker") if node.pid]
    cluster.solve(example("random", 2000), panel_width=128)
    assert max(map(connections, pids)) > MOST_CONNECTIONS, "the cluster is too small to tell"
    wait_until(lambda: max(map(connections, pids)) <= MOST_CONNECTIONS / 2, "the connections to close")
    assert max(usage(pid).threads for pid in pids) <= MOST_THREADS
