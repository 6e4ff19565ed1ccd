"""Load, random faults, healing, the final phase and the check, on a local cluster."""

import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path

from farsolve_lab import Cluster

from .checker import TRAITS, Verdict, check
from .final import final_phase
from .history import FAULTS, Call, read_calls, read_faults
from .injector import Injector
from .intruder import intruding
from .load import Load, running_load
from .promises.evidence import Evidence, Violation
from .recorder import Recorder

LONGEST_WAIT_FOR_A_TRAIT_S = 400


def check_folder(folder: Path, program: Path, faults: Path | None = None,
                 max_lost_work_s: float = 600) -> Verdict:
    return check(Evidence(read_calls(folder), folder, program, read_faults(faults or folder / FAULTS),
                          max_lost_work_s))


def _has_answered(recorder: Recorder, trait: str) -> Callable[[], bool]:
    """Whether a client has read the answer of such a job by now, or it is no use waiting for one."""
    calls: list[Call] = []
    recorder.listeners.append(calls.append)
    deadline = time.monotonic() + LONGEST_WAIT_FOR_A_TRAIT_S
    return lambda: time.monotonic() > deadline or any(
        job.candidates and TRAITS[trait](job) and any(call.answer for call in job.calls)
        for job in Evidence(list(calls), recorder.folder, recorder.program).jobs.values())


def storm(cluster: Cluster, folder: Path, load: Load, duration_s: float,
          only: list[str] | None = None, until_answered: str = "") -> Verdict:
    """How far the users get depends on the machine. `until_answered` names one of the checker's TRAITS:
    the load and the faults then go on past their time, until such a job has been answered."""
    recorder = Recorder(cluster.program, cluster.config, folder)
    may_end = _has_answered(recorder, until_answered) if until_answered else lambda: True
    other_user = cluster.add_user(f"intruder-{uuid.uuid4().hex[:8]}")
    intruder = Recorder(cluster.program, other_user.config, folder / "intruder")
    with running_load(recorder, load), intruding(intruder, recorder, load.seed):
        Injector(cluster, recorder, load.seed).run(duration_s, only, may_end)
    final_phase(recorder)
    verdict = check_folder(folder, cluster.program)
    final_phase(intruder)
    intrusion = check_folder(intruder.folder, cluster.program, folder / FAULTS)
    verdict.counts["requests of an intruder"] = intrusion.counts["requests"]
    verdict.violations.extend(intrusion.violations + crashes(cluster))
    return verdict


def crashes(cluster: Cluster, left_down: Sequence[str] = ()) -> list[Violation]:
    """Any other node that is down has ended by itself. One that crashed in a job is up again."""
    return [Violation("node.crashed", f"see {node.log}") for node in cluster.nodes()
            if (node.state == "down" and node.name not in left_down) or node.own_restarts()]
