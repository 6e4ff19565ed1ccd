"""What each test needs of the machine: how many cores, and whether its clusters need a real disk."""

import inspect
import re
from fnmatch import fnmatchcase

import pytest

# Tests that take more than their fixtures suggest, by their id. A test may also say so itself, with a mark.
HEAVY = {
    "*test_every_promise_holds_under_load*": 8,
    "*restores_lost_tiles_from_a_snapshot*": 6,
    "*test_pinned_workers_have_their_cores*": 5,
    "*/test_python_package.py::test_pip_builds*": 8,
    "*/test_lab_links.py::*": 4,
    "*/test_bench*.py::*": 4,
    "*/test_bulk_traffic.py::*": 4,
    "*/test_crowds.py::*": 8,
    "*/test_queue.py::*": 5,
    "*test_small_jobs_end_beside_a_long_one*": 8,  # a starved worker loses its tiles (journal/3001)
    "*/test_rolling_restart.py::*": 4,
    # These take a stall of a few seconds for a failure.
    "*test_a_pause_of_two_seconds_is_no_death*": 6,
    "*test_two_releases_serve_side_by_side*": 6,
    "*test_lost_parts_*_never_mixed_with_others*": 5,
    "*/test_lost_refinement.py::*": 5,
    "*test_pins_outlast_an_outage*": 5,
    "*test_slow_distant_and_interrupted_lines*": 5,
    "*test_right_hand_sides_by_the_ten_thousand*": 5,
    "*test_a_running_job_is_spared_unless_forced*": 5,
    "*/test_idle_claims.py::*": 5,
    "*/test_mixed_releases.py::*": 5,
    "*/test_held.py::*children*": 4,
    "*/test_held.py::*forked_child*": 4,
    "*test_a_refused_password*": 4,
    "*/test_lines.py::*arrived_of_a_body*": 3,
    "*/test_lines.py::*records_that_were_cut*": 3,
}
# These take their cores like any other, but are not confined to them.
SEE_EVERY_CORE = [
    "*::*memory*", "*::*holds_at_most*",  # a client has buffers for each core, so fewer would be easier
    "*crowd*", "*test_every_promise_holds_under_load*",  # they play many machines' clients
]
# They are about disks, or about memory, to which the kernel would count the files of a tmpfs.
ON_DISK = ["*::*disk*", "*::*memory*", "*/test_bad_machines.py::*", "*/test_doctor.py::*",
           "*/test_flushed_blocks.py::*", "*/test_memory.py::*", "*/test_no_room*.py::*",
           "*/test_paused_jobs.py::*"]


def _is_among(item: pytest.Function, patterns: list[str]) -> bool:
    return any(fnmatchcase(item.nodeid, pattern) for pattern in patterns)


def _starts_many_workers(item: pytest.Function) -> bool:
    """Ten or more, as far as the test's own text says."""
    return bool(re.search(r"new_(cluster|trial)\(workers=\d\d", inspect.getsource(item.function)))


def cores(item: pytest.Function) -> int:
    """A test takes 0.8 cores on the shared cluster and 1.3 on its own, but in bursts (journal/3400)."""
    if mark := item.get_closest_marker("cores"):
        return mark.args[0]
    usual = 2 if item.get_closest_marker("shared") else 5 if _starts_many_workers(item) else 3
    return max([usual] + [count for pattern, count in HEAVY.items() if _is_among(item, [pattern])])


def sees_every_core(item: pytest.Function) -> bool:
    return _is_among(item, SEE_EVERY_CORE)


def real_disk(item: pytest.Function) -> bool:
    return bool(item.get_closest_marker("disk")) or _is_among(item, ON_DISK)
