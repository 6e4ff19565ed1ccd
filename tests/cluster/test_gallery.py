"""Every example family on a real cluster, beside LAPACK. `bench/run gallery` tries more sizes."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pytest
from common import Example

from farsolve_lab import Cluster
from farsolve_lab.gallery import PRECISIONS, Family, Reference, Trial, catalogue, measure

FAMILIES = [family for family in catalogue() if family.min_n == 1]  # the others need a real mesh
# The two lengths have no common factor, so the families between them meet every pairing.
SIZES = (127, 211, 257, 331)
PANEL_WIDTHS = (7, 16, 33, 64, 256)


@pytest.fixture(scope="module")
def nearby(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """No delay between the sites: it changes no digit, and there are over a hundred jobs."""
    with Cluster(tmp_path_factory.mktemp("gallery") / "cluster") as cluster:
        yield cluster.up(workers=8, rtt_ms=0)


@pytest.mark.parametrize("family", FAMILIES, ids=[family.name for family in FAMILIES])
def test_a_family_is_solved_as_well_as_by_lapack_or_refused_with_a_reason(
        nearby: Cluster, example: Example, family: Family) -> None:
    place = FAMILIES.index(family)
    system = example(family.name, SIZES[place % len(SIZES)])
    reference = Reference.of(system)
    for turn, precision in enumerate(PRECISIONS):
        panel_width = PANEL_WIDTHS[(place + 2 * turn) % len(PANEL_WIDTHS)]
        trial = Trial.run(nearby, family, system, reference, precision, panel_width)
        assert not trial.complaints(), trial


def test_the_judge_objects_to_bad_outcomes(nearby: Cluster, example: Example) -> None:
    dam = next(family for family in FAMILIES if family.name == "dam")
    system = example("dam", 100)
    good = Trial.run(nearby, dam, system, Reference.of(system), "fp64", 16)
    assert not good.complaints()

    x = np.load(system.x)
    without_displacements = np.where(np.abs(x) < 1, 0, x)
    for wrong in (x * (1 + 1e-12), without_displacements, x * np.nan):
        assert replace(good, errors=measure(system, wrong)).complaints()
    assert replace(good, family=replace(dam, nature="singular")).complaints()
    refusal = {**good.job, "state": "failed", "reason": "singular"}
    assert replace(good, job=refusal, exit_code=1, errors=None).complaints()


@pytest.mark.parametrize("name, n, shuffled", [("tournament-trap", 4099, False), ("wilkinson", 331, True)])
def test_growth_is_cured_by_a_smaller_d_or_else_by_shuffled_columns(
        nearby: Cluster, example: Example, name: str, n: int, shuffled: bool) -> None:
    first, *_, last = nearby.solve(example(name, n), precision="fp64", panel_width=128)["attempts"]
    assert (first["panel_width"], first["outcome"]) == (128, "growth")
    assert last["panel_width"] < 128
    assert (last["shuffled_columns"], last["outcome"]) == (shuffled, "solved")
