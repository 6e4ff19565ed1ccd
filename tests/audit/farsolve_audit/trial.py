"""A directed fault test: jobs in every state, a fault, and then the same check as a storm gets."""

import itertools
import math
import queue
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from farsolve_lab import Cluster, Json, holds, wait_until

from .data import Recipe
from .final import final_phase
from .history import ENDED, Call
from .injector import FaultLog
from .recorder import Recorder
from .storm import check_folder, crashes

PATIENCE_S = 180
N = 1500
# The usual width. A small job that names none stays inside one site, out of the way of most faults.
ON_ALL_SITES = ("--panel-width", "256")


def is_factoring(job: Json, fraction: float = 0.3) -> bool:
    return job.get("phase") == "factoring" and job["step"] >= fraction * job["steps"]


class Trial:
    def __init__(self, cluster: Cluster, folder: Path, family: str = "dam") -> None:
        self.cluster = cluster
        self.recorder = Recorder(cluster.program, cluster.config, folder)
        self.faults = FaultLog(self.recorder)
        self._pool = ThreadPoolExecutor(16)
        self._submissions: list[Future[Call]] = []
        self._family = family
        self._seeds = itertools.count(1)

    def submit(self, job_id: str, n: int = N, *, via: str = "", options: Sequence[str] = ON_ALL_SITES,
               started: Callable[[int], None] | None = None, load_cases: int = 0) -> Future[Call]:
        """Submits a fresh model in the background, and repeats the command until it is acknowledged."""
        recipe = Recipe(self._family, n, next(self._seeds), load_cases)

        def insist() -> Call:
            with self.recorder.data(recipe) as data:
                call = self.recorder.call("submit", job_id, data, via=via, options=options, started=started)
                deadline = time.monotonic() + PATIENCE_S
                while call.exit == 3 and time.monotonic() < deadline:
                    time.sleep(0.5)
                    call = self.recorder.call("submit", job_id, data, options=options)
            assert call.exit == 0, str(call)
            return call

        self._submissions.append(self._pool.submit(insist))
        return self._submissions[-1]

    def watch(self, job_id: str, condition: Callable[[Json], bool], via: str = "") -> Json:
        """The first status that meets the condition, or else that of the job's end."""
        def met() -> Json | None:
            call = self.recorder.call("status", job_id, via=via, timeout_s=10)
            return call.job if call.job and (call.state in ENDED or condition(call.job)) else None

        return wait_until(met, f"job {job_id}", PATIENCE_S, every_s=0.02)

    def outcome(self, job_id: str, via: str = "") -> Json:
        def ended() -> Json | None:
            call = self.recorder.call("wait", job_id, via=via, timeout_s=20)
            return call.job if call.state in ENDED else None

        return wait_until(ended, f"the end of job {job_id}", PATIENCE_S, every_s=0.5)

    @contextmanager
    def uploading(self, job_id: str = "uploading") -> Iterator[None]:
        """Holds an upload half done during the block, by freezing its client."""
        pids: queue.Queue[int] = queue.Queue()
        self.submit(job_id, 2000, started=pids.put)
        pid = pids.get(timeout=PATIENCE_S)
        self.watch(job_id, lambda _: True)
        with self.recorder.frozen(pid):
            yield

    @contextmanager
    def busy(self, steps: int = 125, fraction: float = 0.3) -> Iterator[Json]:
        """In the block one job is uploading, "running" is held at a step, and two wait.

        Another, "beside", goes on being factored, so that messages are on their way. It cannot end.
        """
        with (self.uploading(), holds.held("running", math.ceil(fraction * steps)),
              holds.held("beside", "refining")):
            narrow = ["--panel-width", str(N // steps)]
            for early in [self.submit(job_id, options=narrow) for job_id in ("running", "beside")]:
                early.result()
            # Only two jobs get all sites at once.
            for later in [self.submit(f"queued{number}", 600) for number in (1, 2)]:
                later.result()
            job = self.watch("running", lambda job: is_factoring(job, fraction))
            assert job["state"] == "running", "the job ended before the fault"
            yield job

    def verify(self, left_down: Sequence[str] = (), max_lost_work_s: float = 600) -> None:
        """Every job must be acknowledged, end, and read the same through every worker not left down."""
        for submission in self._submissions:
            submission.result()
        final_phase(self.recorder, PATIENCE_S, len(self.recorder.sites()), left_down)
        verdict = check_folder(self.recorder.folder, self.cluster.program, max_lost_work_s=max_lost_work_s)
        verdict.violations.extend(crashes(self.cluster, left_down))
        assert not verdict.violations, str(verdict)
