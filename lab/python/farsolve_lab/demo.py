"""A first look: the commands that a user would type, run one after another."""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .cluster import Cluster
from .command import program
from .system import System


def show(heading: str, *words: object) -> None:
    command = [str(word) for word in words]
    print(f"\n# {heading}\n$ farsolve {' '.join(command)}", flush=True)
    if code := subprocess.run([str(program()), *command]).returncode:
        sys.exit(code)


def demonstrate(n: int, workers: int) -> None:
    system = System(Path("dam"))
    with Cluster(Path("cluster")) as cluster:
        distance = ", 25 to 40 ms apart." if os.geteuid() == 0 else ". As root, they are 25 to 40 ms apart."
        show(f"Start four sites{distance}",
             "local", "up", cluster.folder, "--workers", workers, "--owner", os.getpid())
        os.environ.update(FARSOLVE_CONFIG=str(cluster.config), FARSOLVE_PROGRESS="1")
        show("Look at the cluster.", "cluster")
        show("Assemble a boundary-element model of a dam.", "example", "dam", n, system.folder)
        show("Solve it. From 4,000 unknowns, its factors are compressed. Refinement restores the digits.",
             "solve", system.a, system.b, "-o", system.x, "--id", "dam")
        show("Hear how it went.", "logs", "dam")
        errors = system.check()
        print(f"\n# numpy finds the backward error {errors.normwise:.1e}; the promise is {errors.bound:.1e}.")
    print("# The cluster is stopped, and its files are removed.")


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    roomy = len(os.sched_getaffinity(0)) >= 8
    n = int(sys.argv[1]) if sys.argv[1:] else 8000 if roomy else 4000  # a smaller job is dense
    with tempfile.TemporaryDirectory(prefix="farsolve-demo-") as folder:
        os.chdir(folder)
        demonstrate(n, workers=16 if roomy else 8)


if __name__ == "__main__":
    main()
