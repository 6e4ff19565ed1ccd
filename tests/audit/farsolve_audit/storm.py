"""Load, random faults, healing, the final phase and the check, on a local cluster."""

import uuid
from collections.abc import Sequence
from pathlib import Path

from farsolve_lab import Cluster

from .checker import Verdict, check
from .final import final_phase
from .history import FAULTS, read_calls, read_faults
from .injector import Injector
from .intruder import intruding
from .load import Load, running_load
from .promises.evidence import Evidence, Violation
from .recorder import Recorder


def check_folder(folder: Path, program: Path, faults: Path | None = None,
                 max_lost_work_s: float = 600) -> Verdict:
    return check(Evidence(read_calls(folder), folder, program, read_faults(faults or folder / FAULTS),
                          max_lost_work_s))


def storm(cluster: Cluster, folder: Path, load: Load, duration_s: float,
          only: list[str] | None = None) -> Verdict:
    recorder = Recorder(cluster.program, cluster.config, folder)
    other_user = cluster.add_user(f"intruder-{uuid.uuid4().hex[:8]}")
    intruder = Recorder(cluster.program, other_user.config, folder / "intruder")
    with running_load(recorder, load), intruding(intruder, recorder, load.seed):
        Injector(cluster, recorder, load.seed).run(duration_s, only)
    final_phase(recorder)
    verdict = check_folder(folder, cluster.program)
    final_phase(intruder)
    intrusion = check_folder(intruder.folder, cluster.program, folder / FAULTS)
    verdict.counts["requests of an intruder"] = intrusion.counts["requests"]
    verdict.violations.extend(intrusion.violations + crashes(cluster))
    return verdict


def crashes(cluster: Cluster, left_down: Sequence[str] = ()) -> list[Violation]:
    """Any other node that is down has ended by itself."""
    return [Violation("node.crashed", f"see {node.log}") for node in cluster.nodes()
            if node.state == "down" and node.name not in left_down]
