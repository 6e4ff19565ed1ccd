"""Looks at the real etcd under the voters' supervisors, and keeps clients solving systems meanwhile."""

import itertools
import json
import re
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from common import UNAVAILABLE, WIDTH, Example

from farsolve_lab import Cluster, Json, System, wait_until


def copy_once_still(cluster: Cluster, voter: str, copy: Path) -> None:
    """A voter that was just paused may still finish a call that deletes or renames a file."""
    command = ["cp", "-a", "--sparse=always", str(cluster.node(voter).data_dir), str(copy)]
    if subprocess.run(command).returncode != 0:
        shutil.rmtree(copy)
        subprocess.run(command, check=True)


def copy_disks(cluster: Cluster, voters: list[str], folder: Path) -> None:
    cluster.pause(*voters)
    for voter in voters:
        copy_once_still(cluster, voter, folder / voter)
    cluster.resume(*voters)


def put_disks_back(cluster: Cluster, voters: list[str], folder: Path) -> None:
    for voter in voters:
        shutil.rmtree(cluster.node(voter).data_dir)
        shutil.move(folder / voter, cluster.node(voter).data_dir)


def etcd_status(cluster: Cluster, voter: str) -> Json | None:
    """Asks etcd itself, not the service."""
    node = cluster.node(voter)
    command = node.etcdctl("--command-timeout=1s", "endpoint", "status", "-w", "json")
    reply = subprocess.run(cluster.inside(node.site, command), capture_output=True, text=True)
    return json.loads(reply.stdout)[0]["Status"] if reply.returncode == 0 else None


def voting(cluster: Cluster, voter: str) -> Json:
    def met() -> Json | None:
        status = etcd_status(cluster, voter)
        return status if status and status.get("leader") and not status.get("isLearner") else None

    return wait_until(met, f"{voter} to vote")


def etcd_process(cluster: Cluster, voter: str) -> int:
    option = f"--data-dir={Path(cluster.node(voter).data_dir, 'etcd')}".encode()
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if option in file.read_bytes().split(b"\0"):
                return int(file.parent.name)
    raise LookupError(f"{voter} runs no etcd")


def member_ids(cluster: Cluster) -> dict[str, int]:
    """Waits until all vote, in one cluster."""
    headers = {voter: voting(cluster, voter)["header"] for voter in cluster.voters()}
    assert len({header["cluster_id"] for header in headers.values()}) == 1
    return {voter: header["member_id"] for voter, header in headers.items()}


def cluster_id(cluster: Cluster, voter: str = "voter1") -> int:
    return int(voting(cluster, voter)["header"]["cluster_id"])


def replaced(cluster: Cluster, before: dict[str, int]) -> set[str]:
    return {voter for voter, member in member_ids(cluster).items() if member != before[voter]}


def leader(cluster: Cluster) -> str:
    names = {member: voter for voter, member in member_ids(cluster).items()}
    return names[voting(cluster, "voter1")["leader"]]


def wait_for_revisions(cluster: Cluster, voter: str, count: int) -> None:
    goal = voting(cluster, voter)["header"]["revision"] + count
    wait_until(lambda: voting(cluster, voter)["header"]["revision"] >= goal, f"{count} more writes")


def database(cluster: Cluster, voter: str) -> Path:
    return Path(cluster.node(voter).data_dir, "etcd/member/snap/db")


def overwrite(file: Path, old: bytes, new: bytes) -> None:
    """In place, so that a running etcd sees it too."""
    places = [found.start() for found in re.finditer(re.escape(old), file.read_bytes())]
    assert places
    with file.open("r+b") as opened:
        for place in places:
            opened.seek(place)
            opened.write(new)


def etcdctl(cluster: Cluster, voter: str, *words: str) -> bytes:
    node = cluster.node(voter)
    return subprocess.run(cluster.inside(node.site, node.etcdctl(*words)), capture_output=True).stdout


def has_sample(cluster: Cluster, voter: str, word: bytes) -> bool:
    return word in etcdctl(cluster, voter, "get", "--consistency=s", "sample")


class Clients:
    """Each solves its system again and again under new ids, and remembers what it was told."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.results: dict[str, str] = {}
        self.stopping = threading.Event()
        self._numbers = itertools.count()

    def keep_solving(self, system: System) -> None:
        while not self.stopping.is_set():
            job_id = f"job-{next(self._numbers)}"

            def attempt() -> Json | None:
                reply = self.cluster.run("solve", system.a, system.b, "-o", system.x, id=job_id, json=True,
                                         timeout=30, panel_width=WIDTH)
                return None if reply.code == UNAVAILABLE else reply.checked().json

            self.results[job_id] = wait_until(attempt, job_id, timeout_s=240)["result_sha256"]
            system.check()

    def wait_for_progress(self) -> None:
        goal = len(self.results) + 3
        wait_until(lambda: len(self.results) >= goal, "more jobs to be solved")


@contextmanager
def under_load(cluster: Cluster, example: Example) -> Iterator[Clients]:
    clients = Clients(cluster)
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(clients.keep_solving, example("random", 200, seed=seed)) for seed in (1, 2)]
        try:
            clients.wait_for_progress()
            yield clients
            clients.wait_for_progress()
        finally:
            clients.stopping.set()
            for run in runs:
                run.result()
    assert {job_id: cluster.status(job_id)["result_sha256"] for job_id in clients.results} == clients.results
