"""Real clusters for tests: always torn down, with their logs shown and kept when a test fails."""

import functools
import itertools
import os
import resource
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Generator, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import needs
import pytest
from common import ROOT, Example, NewCluster, NewTrial
from seating import ALL_CORES, Seating
from threadpoolctl import threadpool_limits

from farsolve_audit.trial import Trial
from farsolve_lab import Cluster, System, holds
from farsolve_lab.cluster import RESTART_NOTICE
from farsolve_lab.evidence import Evidence

EVIDENCE = Evidence()
SHARED_KEEPERS: set[int] = set()
MEMORY = Path("/dev/shm")
ROOM_IN_MEMORY = 32 << 30  # as much as all clusters of a run have held, and twice what makes a disk roomy


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "wan: needs the privileges to delay, cap or cut links")
    config.addinivalue_line("markers", "essential: starts a cluster of its own even on a small machine")
    config.addinivalue_line("markers", "shared: given to the tests that need only the shared cluster")
    config.addinivalue_line("markers", "cores(count): needs so many to itself; see needs.py")
    config.addinivalue_line("markers", "disk: its clusters need a real disk, and not a folder in memory")
    config.pluginmanager.register(EVIDENCE)
    if hasattr(config, "workerinput"):  # one of xdist's processes
        config.pluginmanager.register(Seating(config, SHARED_KEEPERS))
    # On a busy machine, OpenBLAS's threads spend seconds waiting for each other, here and in our children.
    threadpool_limits(1)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # A shell's background jobs ignore Ctrl-C, and so would the clients that tests interrupt.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    until_the_end = ExitStack()
    until_the_end.enter_context(holds.enabled())
    config.add_cleanup(until_the_end.close)


@pytest.hookimpl(tryfirst=True)  # before the marks and the groups are read
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests are dealt to the processes one by one, but those that share a module's fixture go together."""
    for item in items:
        if "cluster" in item.fixturenames and "new_cluster" not in item.fixturenames:
            item.add_marker(pytest.mark.shared)
        definitions = item._fixtureinfo.name2fixturedefs.values()
        if any(versions[-1].scope == "module" for versions in definitions):
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))
    items.sort(key=_place)


def _place(item: pytest.Function) -> int:
    """The longest go first. The shared cluster goes last: it takes processor time until the very end."""
    if "cluster" in item.fixturenames:
        return 3 if item.get_closest_marker("xdist_group") else 4
    if item.get_closest_marker("xdist_group"):
        return 1
    return 0 if "new_trial" in item.fixturenames else 2


@functools.cache
def _missing_privileges() -> bool:
    """Root in a container may lack them too. Asking the lab instead would let its bugs skip tests."""
    probe = ["unshare", "--net", "ip", "tuntap", "add", "mode", "tun"]
    return subprocess.run(probe, capture_output=True).returncode != 0


def pytest_runtest_setup(item: pytest.Function) -> None:
    # Without delays, a trial's fault would find no message on its way.
    if (item.get_closest_marker("wan") or "new_trial" in item.fixturenames) and _missing_privileges():
        pytest.skip("emulating the links between sites needs root, network namespaces and TUN devices")
    is_small = len(ALL_CORES) < 4 and not os.environ.get("FARSOLVE_ALL_TESTS")
    has_own_cluster = "new_cluster" in item.fixturenames or item.get_closest_marker("xdist_group")
    if is_small and has_own_cluster and not item.get_closest_marker("essential"):
        pytest.skip("on fewer than four cores, the tests that start a cluster of their own take hours; "
                    "set FARSOLVE_ALL_TESTS to run them")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed:
        for value in getattr(item, "funcargs", {}).values():
            for cluster in value.started if isinstance(value, Clusters) else [value]:
                if isinstance(cluster, Cluster):
                    report.sections.append((f"logs of {cluster.folder.name}", cluster.log_tails()))


@pytest.fixture(autouse=True)
def _no_hold_outlasts_its_test() -> Iterator[None]:
    yield
    holds.release_all()


@contextmanager
def _scratch(parent: Path | None = None) -> Iterator[Path]:
    """Unlike tmp_path it is freed at once: a suite's matrices and their copies would fill a small disk."""
    folder = Path(tempfile.mkdtemp(prefix="farsolve-test-", dir=parent))
    EVIDENCE.watched.add(folder)
    try:
        yield folder
    except Exception:  # as when a cluster does not start, or is found to have crashed
        EVIDENCE.keep([folder])
        raise
    finally:
        EVIDENCE.watched.remove(folder)
        shutil.rmtree(folder)


def _has_room_in_memory() -> bool:
    if not os.access(MEMORY, os.W_OK):
        return False
    available_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
    return min(shutil.disk_usage(MEMORY).free, available_kib << 10) >= ROOM_IN_MEMORY


def _check_for_crashes(cluster: Cluster) -> None:
    """A worker that crashes in a job starts again, so only its log shows it."""
    for log in cluster.folder.glob("logs/worker*.log"):
        before, notice, _ = log.read_bytes().partition(RESTART_NOTICE)
        assert not notice, before[-4000:].decode(errors="replace")


class Clusters(ExitStack):
    """Starts clusters with Cluster.up's options, eight workers by default, and stops them on exit.

    Their data is in memory if there is room, so that no cluster's syncs wait for another's writes.
    """

    def __init__(self, real_disk: bool = False) -> None:
        super().__init__()
        self._on_disk = self.enter_context(_scratch())
        is_in_memory = not real_disk and _has_room_in_memory()
        self._folder = self.enter_context(_scratch(MEMORY)) if is_in_memory else self._on_disk
        self.started: list[Cluster] = []

    def __call__(self, may_crash: bool = False, **options: Any) -> Cluster:
        if "workers_per_site" not in options:
            options.setdefault("workers", 8)
        folder = self._on_disk if options.get("memory_cap_mb") else self._folder  # or it would count files
        cluster = self.enter_context(Cluster(folder / f"cluster{len(self.started) + 1}"))
        self.started.append(cluster)
        if not may_crash:
            self.callback(_check_for_crashes, cluster)
        return cluster.up(**options)


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """Shared between tests, so use ids of your own and inject no faults."""
    with Clusters() as clusters:
        shared = clusters()
        SHARED_KEEPERS.add(shared.info()["keeper_pid"])
        yield shared
        SHARED_KEEPERS.clear()


@pytest.fixture
def configured(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """This process and its children find the shared cluster and the Python package, as a user's would."""
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "clients/python"))


@pytest.fixture
def new_cluster(request: pytest.FixtureRequest) -> Iterator[NewCluster]:
    with Clusters(needs.real_disk(request.node)) as clusters:
        yield clusters


@pytest.fixture
def scratch() -> Iterator[Path]:
    with _scratch() as folder:
        yield folder


@pytest.fixture
def many_descriptors() -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.fixture
def example(scratch: Path) -> Example:
    """example("random", 500, seed=2) generates a system."""
    numbers = itertools.count(1)
    return lambda name, n, seed=None: System.example(scratch / f"{name}{next(numbers)}", name, n, seed)


@pytest.fixture
def new_trial(new_cluster: NewCluster, scratch: Path) -> NewTrial:
    """A new cluster whose clients are recorded, to be checked against the promises."""
    def start(family: str = "dam", **options: Any) -> Trial:
        return Trial(new_cluster(**options), scratch / "audit", family)

    return start


@pytest.fixture
def trial(new_trial: NewTrial) -> Trial:
    return new_trial()
