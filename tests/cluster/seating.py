"""Gives each test of a parallel run cores of its own, which its clusters and clients inherit."""

import os
from collections.abc import Iterator
from pathlib import Path

import needs
import pytest

from farsolve_lab.cores import Lease, confine

ALL_CORES = os.sched_getaffinity(0)


class Seating:
    """A plugin. `keepers` are the process ids of the clusters that outlive a test, and so must move along."""

    def __init__(self, config: pytest.Config, keepers: set[int]) -> None:
        self._lease = Lease(Path(config.option.basetemp).parent / "cores", ALL_CORES)
        self._keepers = keepers
        self._is_kept = False

    def _move_to(self, cores: set[int]) -> None:
        confine([os.getpid(), *self._keepers], cores)

    @pytest.hookimpl(hookwrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Function, nextitem: pytest.Item | None) -> Iterator[None]:
        group = _group(item)
        if not self._is_kept:
            members = [other for other in item.session.items if _group(other) == group] if group else [item]
            self._move_to(ALL_CORES)  # while it waits, its idle cluster must not weigh on one neighbour
            self._lease.take(max(map(needs.cores, members)))
        self._move_to(ALL_CORES if needs.sees_every_core(item) else self._lease.cores)
        yield
        # A module's cluster stays where it began, so the group keeps those cores.
        self._is_kept = bool(group and nextitem and _group(nextitem) == group)
        if not self._is_kept:
            self._lease.give_back()


def _group(item: pytest.Item) -> str | None:
    mark = item.get_closest_marker("xdist_group")
    return mark.args[0] if mark else None
