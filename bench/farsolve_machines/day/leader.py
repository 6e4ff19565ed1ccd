"""What one machine does besides: solves or commits each job, and times its answer."""

import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, replace
from http.client import HTTPException
from itertools import repeat
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import Leader, Line
from ..watch import ENDINGS
from .arrival import Arrival
from .changes import Springs, write_change
from .schedule import Day
from .sender import birthplaces, keep_option, solve, solve_whole

POLL_PERIOD_S = 0.25
POLLS_AT_ONCE = 2  # or a long queue would swamp the worker that is asked
COMMITTED_ALREADY = 4
NO_SUCH_MATRIX, MOST_RESENDS = 5, 3
STATUSES_AT_ONCE = 8
ACKNOWLEDGEMENT_S = 300  # for which those that are still due are awaited, after the last answer
PREPARATION_S = 60  # for writing the rows of a change


class DayLeader:
    def __init__(self, machine: Machine, day: Day) -> None:
        self._machine, self._day = machine, day
        self._arrivals = day.arrivals(len(machine.workers))
        self._birthplaces = birthplaces(machine, day)
        self._successes: dict[str, SimpleQueue[bool]] = {job.id: SimpleQueue() for job in self._arrivals}
        self._polling = threading.Semaphore(POLLS_AT_ONCE)
        self._resends = {job.id: 0 for job in self._arrivals}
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
            listening = threads.map(self._listen, self._participants.hosts())
            sightings = threads.map(self._watch, self._arrivals)
            jobs = list(threads.map(self._see_through, self._arrivals))
            jobs = [job | seen for job, seen in zip(jobs, sightings)]
            list(listening)
        with ThreadPoolExecutor(STATUSES_AT_ONCE) as threads:
            deadline_s = self._clock_s() + ACKNOWLEDGEMENT_S
            jobs = list(threads.map(self._outcome, self._arrivals, jobs, repeat(deadline_s)))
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

    def _sleep_until(self, clock_s: float) -> None:
        time.sleep(max(0, clock_s - self._clock_s()))

    def _listen(self, host: str) -> None:
        due = list(self._birthplaces.values()).count(host) if host != self._machine.host else 0
        if not self._birthplaces and host in self._machine.workers:
            due = sum(not job.matrix_of for job in self._arrivals)
        for _ in range(due):
            name, succeeded = self._participants.line_to(host).receive()
            self._successes[name].put(succeeded)

    def _await_senders(self, job: Arrival, count: int) -> None:
        if not all(self._successes[job.id].get() for _ in range(count)):
            raise SystemExit(f"a sender of {job.id} has failed")

    def _solve_on_stored_matrix(self, job: Arrival) -> None:
        """If the cache has lost it, its user sends it again."""
        base = next(each for each in self._arrivals if each.id == job.matrix_of)
        with tempfile.TemporaryDirectory(dir=self._machine.folder) as folder:
            change = []
            if job.changed_share:
                self._sleep_until(job.at_s - PREPARATION_S)
                self._springs[job.id] = write_change(self._machine, job, Path(folder))
                change = ["--rows", f"{folder}/I.npy", f"{folder}/A.npy"]
            self._submitted[base.id].wait()
            self._sleep_until(job.at_s)
            while True:
                try:
                    return solve(self._machine, job, "--matrix-of", base.id, *change)
                except SystemExit as refusal:
                    if refusal.code != NO_SUCH_MATRIX or self._resends[job.id] == MOST_RESENDS:
                        raise
                self._resends[job.id] += 1
                base = replace(base, id=f"{job.id}-base{self._resends[job.id]}", keep_s=PREPARATION_S)
                solve_whole(self._machine, base)

    def _commit(self, job: Arrival) -> None:
        machine = self._machine
        load = write_loads(machine.folder / f"{job.id}.b.npy", job.id, job.n, job.loads)
        self._await_senders(job, len(machine.workers.keys() & self._participants.hosts()))
        self._last_byte_s[job.id] = self._clock_s()
        try:
            machine.ask("commit", job.id, load, "--user", job.user, *keep_option(job))
        except SystemExit as refusal:
            if refusal.code != COMMITTED_ALREADY:  # by a try whose reply was lost
                raise
        self._submitted[job.id].set()
        machine.ask("wait", job.id)
        machine.ask("result", job.id, "-o", machine.folder / f"{job.id}.x.npy")

    def _solve(self, job: Arrival) -> None:
        if job.matrix_of:
            self._solve_on_stored_matrix(job)
        elif job not in self._birthplaces:
            self._commit(job)
        elif self._birthplaces[job] != self._machine.host:
            self._await_senders(job, 1)
        else:
            self._sleep_until(job.at_s)
            solve_whole(self._machine, job)

    def _watch(self, job: Arrival) -> dict[str, float]:
        """The service's first promise of the time left, and when it had the answer, acknowledged or not."""
        seen: dict[str, float] = {}
        self._ended[job.id].wait(job.at_s)
        while not self._ended[job.id].wait(POLL_PERIOD_S):
            with self._polling, suppress(OSError, HTTPException):
                if self._ended[job.id].is_set():
                    break
                if self._machine.is_uploading(job.id):
                    continue
                status = self._machine.fetch_job(job.id)
                if status["state"] in ENDINGS:
                    break
                if status["estimated_finish_s"] and not seen:
                    seen = {"promised_at_s": self._clock_s(), "promised_s": status["estimated_finish_s"]}
        return seen | {"answered_s": self._clock_s()}

    def _see_through(self, job: Arrival) -> dict[str, Any]:
        is_lost = True
        try:
            with suppress(SystemExit):
                self._solve(job)
                is_lost = False
        finally:
            ended_s = self._clock_s()
            self._submitted[job.id].set()
            self._ended[job.id].set()
        print(f"{ended_s:.0f} s: {job.id}, n = {job.n}, {'LOST' if is_lost else 'solved'} after "
              f"{ended_s - job.at_s:.0f} s\n", end="", file=sys.stderr, flush=True)
        return {"ended_s": ended_s, "lost": is_lost}

    def _await_acknowledgement(self, job: Arrival, deadline_s: float) -> Any:
        """An only copy can be lost after `solve` has returned. Its user is then asked to send it again."""
        while not (status := self._machine.ask("status", job.id))["acknowledged"]:
            if self._clock_s() > deadline_s:
                break
            if status["takes_parts"] and not job.matrix_of and self._resends[job.id] < MOST_RESENDS:
                self._resends[job.id] += 1
                solve_whole(self._machine, job, only_submit=True)
            time.sleep(1)
        return status

    def _outcome(self, job: Arrival, seen: dict[str, Any], deadline_s: float) -> dict[str, Any]:
        """A job that was refused or has failed is in the record without a status."""
        outcome = asdict(job) | seen | {"status": {}, "answered_s": min(seen["answered_s"], seen["ended_s"])}
        with suppress(SystemExit):
            if not seen["lost"]:
                outcome["status"] = self._await_acknowledgement(job, deadline_s)
                started_s = job.at_s + outcome["status"]["seconds"]["upload"]
                outcome["last_byte_s"] = self._last_byte_s.get(job.id, started_s)
        return outcome | {"resends": self._resends[job.id]}
