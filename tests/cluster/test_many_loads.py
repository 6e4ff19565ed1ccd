"""Many load cases on a coded matrix, whose strips' two holders each multiply by half of x."""

from pathlib import Path

import numpy as np
from common import Example, NewCluster

from farsolve_lab import System

N, LOADS = 7000, 24  # two bands of about one size


def test_twins_take_half_of_x_each_and_one_does_both_once_the_other_is_dead(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(workers=8, rtt_ms=0, settings={"batch_bytes": 6 * 8 * N})
    model = example("dam", N)
    first = cluster.solve(model, coding="coded", keep="1h")
    a, b = np.load(model.a), np.random.default_rng(1).standard_normal((N, LOADS))
    loads = System(scratch)
    np.save(loads.b, b)

    def solve_all() -> None:
        job = cluster.ask("solve", loads.b, matrix_of=first["id"], output=loads.x)
        x = np.load(loads.x)
        assert (np.abs(b - a @ x) / (np.abs(a) @ np.abs(x) + np.abs(b))).max() < 1e-14
        log = cluster.run("logs", job["id"]).stdout
        assert "Each reader gets half of x" in log and "did not finish" not in log

    solve_all()
    cluster.kill(next(name for name in cluster.workers() if name != first["coordinator"]))
    solve_all()
