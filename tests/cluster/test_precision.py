"""Which arithmetic an attempt uses, and that it says so."""

import pytest
from common import Example

from farsolve_lab import Cluster, Json

N = 6000  # the least at which products are split


def attempts(job: Json) -> list[tuple[str, str]]:
    return [(attempt["precision"], attempt["outcome"]) for attempt in job["attempts"]]


@pytest.mark.parametrize("family", ["dam", "random"])
def test_products_are_split_only_for_boundary_elements_and_only_if_most_workers_gain(
        cluster: Cluster, example: Example, family: str) -> None:
    logs = [path.read_text() for path in cluster.folder.glob("logs/worker*.log")]
    assert logs and all("Products use" in log for log in logs)
    split = family == "dam" and 2 * sum("which is worth it" in log for log in logs) > len(logs)
    assert attempts(cluster.solve(example(family, N))) == [("bf16x3" if split else "fp32", "solved")]


def test_single_precision_is_given_up_without_refining_once_its_pivots_are_rounding_noise(
        cluster: Cluster, example: Example) -> None:
    job = cluster.solve(example("large-condition-1e10", 2000), panel_width=64)
    assert attempts(job) == [("fp32", "ill_conditioned"), ("fp64", "solved")]
    assert "pivots vanish" in job["attempts"][0]["detail"]
    job = cluster.solve(example("large-condition-1e6", 2000), panel_width=64)
    assert attempts(job) == [("fp32", "solved")]
