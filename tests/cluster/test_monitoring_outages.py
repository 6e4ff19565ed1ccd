"""What the doctor and the metrics say when nodes are gone."""

from common import NewCluster, read_live_files
from voting import etcdctl

from farsolve_lab import wait_until


def test_the_doctor_and_the_metrics_tell_of_just_the_nodes_that_the_cluster_has(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)

    def examined() -> dict[str, bool]:
        outcome = cluster.run("doctor", json=True, via="worker1", timeout=20).json
        return {worker["name"]: worker["answers"] for worker in outcome.get("workers", [])}

    def coordinators_page() -> str | None:
        page = cluster.request("GET", "/metrics", via=cluster.ask("cluster")["coordinator"]).body.decode()
        return page if 'voter="voter1"} 2000000000' in page else None

    def has_saved_the_roster() -> bool:
        saved = read_live_files(cluster.folder, "data/worker1/control/bookmark").values()
        return any(all(name.encode().hex() in text.decode() for name in truth) for text in saved)

    def awaits_recovery() -> bool:
        return b"\nfarsolve_awaiting_recovery 1" in cluster.request("GET", "/metrics", via="worker1").body

    for voter in ("dropped", "voter1"):
        wait_until(lambda: etcdctl(cluster, "voter1", "put", f"expiry/{voter}", "2000000000"), "the entry")
    assert "dropped" not in [line.split('"')[1] for line in wait_until(coordinators_page, "it").splitlines()
                             if "{voter=" in line]

    truth = {"worker1": True, "worker2": True, "worker3": False, "worker4": False}
    wait_until(has_saved_the_roster, "worker1 to know every worker from its disk")
    cluster.kill(*cluster.voters(), *cluster.workers())
    cluster.restart("worker1", "worker2")
    wait_until(lambda: examined() == truth, "the doctor to know the workers without a quorum")

    cluster.restart(*cluster.voters())
    wait_until(awaits_recovery, "the metrics to tell of the recovery")
    wait_until(lambda: examined() == truth, "the doctor to answer meanwhile")


def test_no_worker_is_spare_if_only_one_site_has_any(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers_per_site="2,1,1")
    large = cluster.workers("site1")

    def has_spare(count: int) -> bool:
        line = f"\nfarsolve_spare_workers {count}\n".encode()
        return any(line in cluster.request("GET", "/metrics", via=worker).body for worker in large)

    wait_until(lambda: has_spare(1), "the metrics to count one worker outside the large site as needed")
    cluster.stop(*set(cluster.workers()) - set(large))
    wait_until(lambda: has_spare(-1), "them to miss it")
