"""Which arithmetic an attempt uses, and that it says so."""

from pathlib import Path

import numpy as np
import pytest
from common import Example

from farsolve_lab import Cluster, Json, System

N = 6000  # the least at which products are split


def attempts(job: Json) -> list[tuple[str, str]]:
    return [(attempt["precision"], attempt["outcome"]) for attempt in job["attempts"]]


@pytest.mark.parametrize("family", ["dam", "random"])
def test_products_are_split_only_for_boundary_elements_and_only_if_most_workers_gain(
        cluster: Cluster, example: Example, family: str) -> None:
    job = cluster.solve(example(family, N), method="dense")
    # Beside another job, it gets only some of the workers.
    logs = [Path(cluster.node(name).log).read_text() for name in job["berth"] or cluster.workers()]
    assert len(logs) == job["workers"] and all("Products use" in log for log in logs)
    split = family == "dam" and 2 * sum("which is worth it" in log for log in logs) > len(logs)
    assert attempts(job) == [("bf16x3" if split else "fp32", "solved")]


def test_single_precision_is_given_up_without_refining_once_its_pivots_are_rounding_noise(
        cluster: Cluster, example: Example) -> None:
    job = cluster.solve(example("large-condition-1e10", 2000), panel_width=64)
    assert attempts(job) == [("fp32", "ill_conditioned"), ("fp64", "solved")]
    assert "pivots vanish" in job["attempts"][0]["detail"]
    job = cluster.solve(example("large-condition-1e6", 2000), panel_width=64)
    assert attempts(job) == [("fp32", "solved")]


def test_a_singular_matrix_cannot_be_made_to_fit_the_probe(cluster: Cluster, scratch: Path) -> None:
    """Its left null vector is orthogonal to the probe that every job once had, from std::mt19937_64(2)."""
    n, state, numbers = 300, [2], []
    for i in range(1, 312):
        state.append((6364136223846793005 * (state[-1] ^ state[-1] >> 62) + i) % 2**64)
    for i in range(n):
        x = state[i] & 0xFFFFFFFF80000000 | state[i + 1] & 0x7FFFFFFF
        y = state[i] = state[(i + 156) % 312] ^ x >> 1 ^ (0xB5026F5AA96619E9 if x & 1 else 0)
        y ^= y >> 29 & 0x5555555555555555
        y ^= y << 17 & 0x71D67FFFEDA60000
        y ^= y << 37 & 0xFFF7EEE000000000
        numbers.append(y ^ y >> 43)
    probe = np.array(numbers, np.uint64).view(np.int64) * 2.0**-63
    for seed in range(10):
        random = np.random.default_rng(seed)
        a = random.uniform(-1, 1, (n, n))
        np.fill_diagonal(a, 1.5)
        left = random.standard_normal(n)
        left -= probe * (probe @ left) / (probe @ probe)
        a -= np.outer(left, left @ a) / (left @ left)
        system = System.of(scratch, a, a @ random.standard_normal(n))
        job = cluster.run("solve", system.a, system.b, "-o", system.x, json=True).json
        assert job["state"] == "failed" or job["warning"], seed
