"""What a machine's processor, memory and disk are used for, as Linux counts it."""

import os
import shutil
import threading
import time
from contextlib import suppress
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SAMPLE_PERIOD_S = 2

Figures = dict[str, float]


def gigabytes(file: str, key: str) -> float:
    line = next((line for line in Path(file).read_text().splitlines() if line.startswith(key)), "_ 0")
    return int(line.split()[1]) * 1024 / 1e9


class Meter:
    """Measures one stretch of time after another."""

    def __init__(self, worker_pid: int, data_dir: Path) -> None:
        self._process, self._data_dir = f"/proc/{worker_pid}", data_dir
        self._worker_ticks = (0, 0)
        self._totals = self._counters()
        self._peaks: Figures = {}
        threading.Thread(target=self._sample, daemon=True).start()

    def lap(self) -> Figures:
        """Sums and peaks since the last call."""
        before, self._totals = self._totals, self._counters()
        peaks, self._peaks = self._peaks, {}
        return {name: total - before[name] for name, total in self._totals.items()} | peaks

    def _counters(self) -> Figures:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        with suppress(FileNotFoundError, ProcessLookupError):  # a killed worker's count stands still
            words = Path(self._process, "stat").read_text().rpartition(")")[2].split()
            self._worker_ticks = int(words[11]), int(words[12])
        user, system = self._worker_ticks
        idle, stolen = ticks[3] + ticks[4], ticks[7]
        return {"worker_user_s": user * TICK_S, "worker_system_s": system * TICK_S,
                "others_s": (sum(ticks) - idle - stolen - user - system) * TICK_S,
                "idle_s": idle * TICK_S, "stolen_s": stolen * TICK_S}

    def _sample(self) -> None:
        used_at_first = shutil.disk_usage(self._data_dir).used
        while True:
            with suppress(FileNotFoundError, ProcessLookupError):
                self._note("worker_memory_gb", gigabytes(f"{self._process}/status", "VmRSS"))
            total, available = (gigabytes("/proc/meminfo", key) for key in ("MemTotal", "MemAvailable"))
            self._note("machine_memory_gb", total - available)
            self._note("disk_gb", (shutil.disk_usage(self._data_dir).used - used_at_first) / 1e9)
            time.sleep(SAMPLE_PERIOD_S)

    def _note(self, name: str, value: float) -> None:
        self._peaks[name] = max(self._peaks.get(name, 0), value)
