"""One solve on a fresh cluster, watched from outside."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from farsolve_lab import Cluster, Json, System
from farsolve_lab.command import Running
from farsolve_lab.processes import peak_resident_bytes

from .case import JOB, TIMEOUT_S, Case
from .disturbances import Disturbance

MB = 1e6
POLL_S = 0.25
PHASES = ("upload", "load", "factor", "refine", "solve")
ENDED = ("solved", "failed", "cancelled")


@dataclass
class Measurement:
    job: Json = field(default_factory=dict)
    estimate: Json = field(default_factory=dict)  # from before the upload
    disk_bytes: int = 0  # that a worker used, on average
    backward_error: float = float("nan")  # by numpy
    upload_link_bytes: int = 0
    solve_link_bytes: int = 0
    client_s: float = 0  # from the first byte until the job was acknowledged and seen to have ended
    client_peak_bytes: int = 0
    worker_peak_bytes: list[int] = field(default_factory=list)
    polls: list[tuple[float, Json]] = field(default_factory=list)  # when each status came
    disturbed_at: float | None = None

    @property
    def solve_s(self) -> float:
        return float(self.job["seconds"]["solve"])

    def summary(self, case: Case) -> dict[str, str]:
        seconds = self.job["seconds"]
        attempts = [f"{each.get('method', 'dense')} {each['precision']} d={each['panel_width']}"
                    for each in self.job["attempts"]]
        last = self.job["attempts"][-1]
        return {"attempts": ", ".join(attempts), **{phase: f"{seconds[phase]:.2f}" for phase in PHASES},
                "for the client": f"{self.client_s:.2f}", "passes": str(last.get("passes", "")),
                "factors, MB": f"{last.get('factor_bytes', 0) / MB:.0f}",
                "WAN rounds": str(self.job["wan_rounds"]), "growth": f"{self.job['growth']:.3g}",
                "WAN ÷ matrix": f"{self.solve_link_bytes / case.matrix_bytes:.2f}",
                "largest worker, MB": f"{max(self.worker_peak_bytes) / MB:.0f}",
                "backward error (numpy)": f"{self.backward_error:.1e}"}

    def seconds_to_pass_old_step(self) -> float | None:
        """From the fault until a polling client saw the job past the furthest step of its old epoch."""
        if self.disturbed_at is None:
            return None
        before = [job for at, job in self.polls if at <= self.disturbed_at] or [self.polls[0][1]]
        old_epoch = before[-1]["epoch"]
        if self.job["epoch"] > old_epoch:  # statuses lag, so the old epoch's last may come after the fault
            before = [job for _, job in self.polls if job["epoch"] <= old_epoch]
        # It may have been further than any status showed.
        resumed_from = [recovery["resumed_from_step"] for recovery in self.job["recoveries"][:1]]
        old_step = max([job["step"] for job in before] + resumed_from)
        return next(at - self.disturbed_at for at, job in self.polls
                    if at > self.disturbed_at and (job["step"] > old_step or job["state"] in ENDED))


def _upload(case: Case, cluster: Cluster, system: System, result: Measurement) -> Running:
    """Returns the client once the job has been acknowledged or has begun."""
    before = cluster.wan_bytes()
    client = cluster.start("submit", system.a, system.b, id=JOB, method=case.method, precision=case.precision,
                           panel_width=case.panel_width, timeout=TIMEOUT_S)
    while not client.done and not cluster.has_begun(JOB):
        result.client_peak_bytes = max(result.client_peak_bytes, peak_resident_bytes(client.process.pid))
        time.sleep(0.03)
    if client.done:
        client.wait().checked()
    result.upload_link_bytes = cluster.wan_bytes() - before
    return client


def _disk_bytes(cluster: Cluster) -> int:
    total = 0
    for file in (file for node in cluster.nodes("worker") for file in Path(node.data_dir).rglob("*")):
        with suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


def _poll_to_the_end(cluster: Cluster, result: Measurement) -> None:
    def record(job: Json) -> bool:
        result.polls.append((time.monotonic(), job))
        return job["state"] in ENDED

    cluster.watch(JOB, record, TIMEOUT_S, POLL_S)


def measure(case: Case, system: System, disturbance: Disturbance | None = None,
            program: Path | None = None, timeline: Path | None = None,
            afterwards: Callable[[Cluster], object] | None = None, estimate: bool = False) -> Measurement:
    """`afterwards` gets the cluster while it still holds the solved job."""
    result = Measurement()
    with case.cluster(program=program) as cluster, ThreadPoolExecutor() as background:
        if estimate:
            result.estimate = cluster.ask("estimate", case.n, precision=case.precision)
        first_byte_at = time.monotonic()
        client = _upload(case, cluster, system, result)
        origin = time.monotonic()  # on an idle cluster a job starts as it is acknowledged
        over = threading.Event()
        playing = background.submit(disturbance.play, cluster, origin, over) if disturbance else None
        before = cluster.wan_bytes()
        try:
            _poll_to_the_end(cluster, result)
            client.wait().checked()
            result.client_s = time.monotonic() - first_byte_at
        finally:
            over.set()
        result.disturbed_at = playing.result() if playing else None
        result.solve_link_bytes = cluster.wan_bytes() - before
        result.worker_peak_bytes = [peak_resident_bytes(node.pid) for node in cluster.nodes("worker")]
        result.disk_bytes = _disk_bytes(cluster) // case.workers
        cluster.resume(*cluster.workers())
        result.job = cluster.ask("wait", JOB)
        cluster.ask("result", JOB, "-o", system.x)
        if timeline:
            cluster.run("timeline", JOB, "-o", timeline).checked()
        if afterwards:
            afterwards(cluster)
    result.backward_error = system.check().normwise
    return result
