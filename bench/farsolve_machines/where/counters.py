"""What `record` has written on one machine."""

import json
from bisect import bisect_left
from pathlib import Path

from ..recorder import COLUMNS, DEAD, FACTS, RECORD, STOPPED

USES = ("worker_s", "network_s", "disk_s", "idle_s", "stolen_s")


class Counters:
    def __init__(self, folder: Path) -> None:
        facts = json.loads((folder / FACTS).read_text())
        self.host: str = facts["host"]
        self.worker: str | None = facts["worker"]
        self.probe_s: float = facts["probe_s"]
        lines = (folder / RECORD).read_text().split("\n")[:-1]
        self._columns = dict(zip(COLUMNS, zip(*(map(float, line.split(",")) for line in lines))))
        self._times = self._columns["at_s"]

    def at(self, name: str, at_s: float) -> float:
        after = min(max(bisect_left(self._times, at_s), 1), len(self._times) - 1)
        (t0, t1), (v0, v1) = (column[after - 1:after + 1] for column in (self._times, self._columns[name]))
        return v0 + (v1 - v0) * min(max((at_s - t0) / (t1 - t0), 0), 1)

    def gain(self, name: str, start_s: float, end_s: float) -> float:
        return self.at(name, end_s) - self.at(name, start_s)

    def filled_at_s(self, start_s: float, end_s: float) -> float:
        """When its disk had all but a hundredth of what it gained in that time."""
        enough = self.at("stored_mb", end_s) - 0.01 * self.gain("stored_mb", start_s, end_s)
        samples = zip(self._times, self._columns["stored_mb"])
        return min(end_s, next((at_s for at_s, mb in samples if at_s >= start_s and mb >= enough), end_s))

    def faulty_s(self, start_s: float, end_s: float) -> float:
        """For how long its worker was stopped or dead."""
        samples = zip(self._times, self._times[1:], self._columns["state"])
        return sum(max(0, min(t1, end_s) - max(t0, start_s)) for t0, t1, state in samples
                   if state in (STOPPED, DEAD))
