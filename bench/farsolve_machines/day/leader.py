"""What one machine does besides: commits each job once all have sent their rows, and times its answer."""

import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict
from http.client import HTTPException
from pathlib import Path
from typing import Any

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import TIMEOUT_S, Leader, Line
from ..watch import ENDINGS
from .arrival import Arrival
from .changes import Springs, write_change
from .schedule import Day
from .sender import birthplaces, send_rows

POLL_PERIOD_S = 0.25
PREPARATION_S = 60  # for writing the rows of a change


class DayLeader:
    def __init__(self, machine: Machine, day: Day) -> None:
        self._machine, self._day = machine, day
        self._arrivals = day.arrivals(len(machine.workers))
        self._shares = {job.id: threading.Semaphore(0) for job in self._arrivals}
        self._submitted = {job.id: threading.Event() for job in self._arrivals}
        self._ended = {job.id: threading.Event() for job in self._arrivals}
        self._last_byte_s: dict[str, float] = {}
        self._springs: dict[str, Springs] = {}
        self._participants = Leader(machine.host, len(machine.workers) + len(machine.other_senders))
        self._origin = time.monotonic()
        self._participants.announce("begin")

    def play(self) -> dict[str, Any]:
        """Returns the day's record."""
        lines = self._participants.lines()
        with ThreadPoolExecutor(len(lines) + 2 * len(self._arrivals)) as threads:
            listening = threads.map(self._listen, lines)
            sightings = threads.map(self._watch, self._arrivals)
            jobs = list(threads.map(self._see_through, self._arrivals))
            jobs = [job | seen for job, seen in zip(jobs, sightings)]
            list(listening)
        cluster = self._machine.ask("cluster")
        solved = [job["id"] for job in jobs if job["status"].get("state") == "solved"]
        self._participants.keep_only(self._machine.workers)
        for line in set(lines) - set(self._participants.lines()):
            line.dismiss()
        return {"day": asdict(self._day), "jobs": jobs, "cluster": cluster, **self._have_checked(solved)}

    def _have_checked(self, solved: list[str]) -> dict[str, Any]:
        """Each machine checks a share of the rows. A lost machine's share goes to another."""
        lines = self._participants.lines()
        unchecked = [{"jobs": solved, "share": f"{i}/{len(lines)}", "springs": self._springs}
                     for i in range(len(lines))]
        figures, residuals = {}, []
        with ThreadPoolExecutor(len(lines)) as threads:
            while given := dict(zip(lines, unchecked)):
                for line, answer in zip(given, threads.map(Line.ask, given, given.values())):
                    if answer:
                        unchecked.remove(given[line])
                        residuals.append(answer.pop("residuals"))
                        figures[line] = answer
                    else:
                        lines.remove(line)
        for line in lines:
            line.dismiss()
        return {"machines": list(figures.values()), "residuals": residuals,
                "machines_lost": len(self._machine.workers) - len(lines)}

    def _clock_s(self) -> float:
        return time.monotonic() - self._origin

    def _listen(self, line: Line) -> None:
        for _ in range(sum(not job.matrix_of for job in self._arrivals)):
            self._shares[line.receive()].release()

    def _submit_on_stored_matrix(self, job: Arrival, load: Path) -> None:
        with tempfile.TemporaryDirectory(dir=self._machine.folder) as folder:
            change = []
            if job.changed_share:
                time.sleep(max(0, job.at_s - PREPARATION_S - self._clock_s()))
                self._springs[job.id] = write_change(self._machine, job, Path(folder))
                change = ["--rows", f"{folder}/I.npy", f"{folder}/A.npy"]
            self._submitted[str(job.matrix_of)].wait()
            time.sleep(max(0, job.at_s - self._clock_s()))
            self._machine.ask("submit", "--matrix-of", job.matrix_of, load, "--id", job.id,
                              "--user", job.user, *change)

    def _submit(self, job: Arrival) -> None:
        load = write_loads(self._machine.folder / f"{job.id}.b.npy", job.id, job.n, job.loads)
        if job.matrix_of:
            self._submit_on_stored_matrix(job, load)
        elif all(self._shares[job.id].acquire(timeout=self._day.length_s + TIMEOUT_S)
                 for _ in self._participants.lines()):
            is_own = birthplaces(self._machine, self._arrivals)[job.id] == self._machine.host
            if self._day.sent_from == "one-host" and is_own:
                send_rows(self._machine, job, "0/1")
            self._last_byte_s[job.id] = self._clock_s()
            self._machine.ask("commit", job.id, load, "--user", job.user)

    def _watch(self, job: Arrival) -> dict[str, float]:
        """The service's first promise of the time left, and when it had the answer, acknowledged or not."""
        seen: dict[str, float] = {}
        self._ended[job.id].wait(job.at_s)
        while not self._ended[job.id].wait(POLL_PERIOD_S):
            with suppress(OSError, HTTPException):
                if self._machine.is_uploading(job.id):
                    continue
                status = self._machine.fetch_job(job.id)
                if status["state"] in ENDINGS:
                    break
                if status["estimated_finish_s"] and not seen:
                    seen = {"promised_at_s": self._clock_s(), "promised_s": status["estimated_finish_s"]}
        return seen | {"answered_s": self._clock_s()}

    def _see_through(self, job: Arrival) -> dict[str, Any]:
        """A job that is refused or fails is in the record without a status."""
        acknowledged_s = None
        try:
            self._submit(job)
            acknowledged_s = self._clock_s()
            self._submitted[job.id].set()
            status = self._machine.ask("wait", job.id)
            self._machine.ask("result", job.id, "-o", self._machine.folder / f"{job.id}.x.npy")
        except SystemExit:
            status = {}
            self._submitted[job.id].set()
        ended_s = self._clock_s()
        self._ended[job.id].set()
        print(f"{ended_s:.0f} s: {job.id}, n = {job.n}, {status.get('state', 'LOST')} after "
              f"{ended_s - job.at_s:.0f} s", file=sys.stderr, flush=True)
        return asdict(job) | {"acknowledged_s": acknowledged_s, "ended_s": ended_s, "status": status,
                              "last_byte_s": self._last_byte_s.get(job.id, job.at_s)}
