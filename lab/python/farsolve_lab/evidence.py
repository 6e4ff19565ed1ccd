"""A pytest plugin that keeps what is needed to understand a failure. See docs/contributing.md."""

import hashlib
import json
import os
import re
import shutil
from collections.abc import Generator, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

from .cluster import Cluster
from .cores import Reading

REPORTS = Path(__file__).parents[3] / "build/reports"
KEPT = ("logs/*.log", "audit/*.jsonl", "crash-*", "timeout-*", "oom-*", "log", "report.*")


class Evidence:
    def __init__(self, reports: Path = REPORTS) -> None:
        self.watched: set[Path] = set()  # folders to search, besides those that a test's fixtures are
        self._reports = reports
        self._failed: set[str] = set()
        self._begin("no test")

    def _begin(self, test: str) -> None:
        self._test = test
        self._cores = os.sched_getaffinity(0)
        self._at_first = Reading.of(self._cores)

    def _figures(self) -> dict[str, float]:
        return {"cores": len(self._cores), **Reading.of(self._cores).since(self._at_first)}

    def _folder(self) -> Path:
        """The present test's."""
        name = re.sub(r"[^\w.]+", "-", self._test.rpartition("::")[2])[:120]
        folder = self._reports / "failures" / f"{name}-{hashlib.sha256(self._test.encode()).hexdigest()[:6]}"
        if self._test not in self._failed:
            self._failed.add(self._test)
            shutil.rmtree(folder, ignore_errors=True)  # of an earlier run
            folder.mkdir(parents=True)
            with (self._reports / "failed.txt").open("a") as failed:
                print(self._test, file=failed)
        return folder

    def keep(self, folders: Iterable[Path]) -> None:
        """Copies the logs and records from these, for the present test."""
        for folder in folders:
            for parent, _, names in os.walk(folder):  # unlike rglob, it bears folders that vanish
                for file in (Path(parent, name) for name in names):
                    if any(map(file.match, KEPT)) and file.is_file():
                        copy = self._folder() / file.relative_to(folder.parent)
                        with suppress(OSError):
                            copy.parent.mkdir(parents=True, exist_ok=True)
                            shutil.copyfile(file, copy)

    def pytest_runtest_logstart(self, nodeid: str) -> None:
        self._begin(re.sub(r"@\w+$", "", nodeid))  # without xdist's group

    @pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
    def pytest_runtest_makereport(self, item: pytest.Item) -> Generator[None, Any, None]:
        report = (yield).get_result()
        if report.when == "teardown":
            report.user_properties += self._figures().items()
        if not report.failed:
            return
        figures = json.dumps(self._figures())
        values = (getattr(item, "funcargs", None) or {}).values()
        folders = {value.folder for value in values if isinstance(value, Cluster)}
        folders = {folder for folder in folders if self.watched.isdisjoint(folder.parents)} | self.watched
        self.keep(folders | {value for value in values if isinstance(value, Path)})
        parts = [self._test, figures, report.longreprtext, report.capstdout, report.capstderr]
        (self._folder() / f"{report.when}.txt").write_text("\n\n".join(parts), errors="replace")
        report.sections.append(("the machine, and the whole logs", f"{figures}\n{self._folder()}"))
