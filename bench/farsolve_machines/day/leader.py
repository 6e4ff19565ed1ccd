"""What one machine does besides: solves or commits each job, and times its answer."""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, replace
from http.client import HTTPException
from itertools import repeat
from queue import SimpleQueue
from typing import Any

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import Leader, Line
from ..watch import ENDINGS
from .arrival import Arrival
from .schedule import Day
from .sender import MOST_RESENDS, Outcome, Sender, birthplaces

POLL_PERIOD_S = 0.25
POLLS_AT_ONCE = 2  # or a long queue would swamp the worker that is asked
COMMITTED_ALREADY = 4
STATUSES_AT_ONCE = 8
ACKNOWLEDGEMENT_S = 300  # for which those that are still due are awaited, after the last answer


class DayLeader:
    def __init__(self, machine: Machine, day: Day, begin_at_s: float = 0) -> None:
        """It returns as the day begins: once all machines are there, and no sooner than that Unix time."""
        self._machine, self._day = machine, day
        self._arrivals = day.arrivals(len(machine.workers))
        self._birthplaces = birthplaces(machine, day)
        self._outcomes: dict[str, SimpleQueue[Outcome]] = {job.id: SimpleQueue() for job in self._arrivals}
        self._polling = threading.Semaphore(POLLS_AT_ONCE)
        self._sender = Sender(machine, day, self._clock_s)
        self._ended = {job.id: threading.Event() for job in self._arrivals}
        self._last_byte_s: dict[str, float] = {}
        self._participants = Leader(machine.host, len(machine.workers) + len(machine.other_senders))
        time.sleep(max(0, begin_at_s - time.time()))
        self._began_at_s, self._origin = time.time(), time.monotonic()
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
        return {"day": asdict(self._day), "began_at_s": self._began_at_s, "jobs": jobs, "cluster": cluster,
                **self._have_checked(solved)}

    def _have_checked(self, solved: list[str]) -> dict[str, Any]:
        """Each machine checks a share of the rows. A lost machine's share goes to another."""
        lines = self._participants.lines()
        unchecked = [{"jobs": solved, "share": f"{i}/{len(lines)}"} for i in range(len(lines))]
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

    def _listen(self, host: str) -> None:
        due = list(self._birthplaces.values()).count(host) if host != self._machine.host else 0
        if not self._birthplaces and host in self._machine.workers:
            due = sum(not job.matrix_of for job in self._arrivals)
        for _ in range(due):
            name, outcome = self._participants.line_to(host).receive()
            self._outcomes[name].put(outcome)

    def _commit(self, job: Arrival) -> None:
        machine = self._machine
        load = write_loads(machine.folder / f"{job.id}.b.npy", job.id, job.n, job.loads)
        senders = machine.workers.keys() & self._participants.hosts()
        if any(self._outcomes[job.id].get()["lost"] for _ in senders):
            raise SystemExit(f"a sender of {job.id} has failed")
        self._last_byte_s[job.id] = self._clock_s()
        try:
            machine.ask("commit", job.id, load, "--user", job.user)
        except SystemExit as refusal:
            if refusal.code != COMMITTED_ALREADY:  # by a try whose reply was lost
                raise
        self._sender.submitted[job.id].set()
        machine.ask("wait", job.id)
        machine.ask("result", job.id, "-o", machine.folder / f"{job.id}.x.npy")

    def _solve(self, job: Arrival) -> Outcome:
        if self._birthplaces.get(job, self._machine.host) != self._machine.host:
            return self._outcomes[job.id].get()
        if job.matrix_of or job in self._birthplaces:
            return self._sender.play(job)
        is_lost = True
        with suppress(SystemExit):
            self._commit(job)
            is_lost = False
        return {"lost": is_lost, "resends": 0, "ended_s": self._clock_s()}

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

    def _see_through(self, job: Arrival) -> Outcome:
        try:
            outcome = self._solve(job)
        finally:
            self._sender.submitted[job.id].set()
            self._ended[job.id].set()
        print(f"{outcome['ended_s']:.0f} s: {job.id}, n = {job.n}, {'LOST' if outcome['lost'] else 'solved'} "
              f"after {outcome['ended_s'] - job.at_s:.0f} s\n", end="", file=sys.stderr, flush=True)
        return outcome

    def _await_acknowledgement(self, job: Arrival, outcome: Outcome, deadline_s: float) -> Any:
        """An only copy can be lost after `solve` has returned. Its user is then asked to send it again."""
        while not (status := self._machine.ask("status", job.id))["acknowledged"]:
            if self._clock_s() > deadline_s:
                break
            if status["takes_parts"] and not job.matrix_of and outcome["resends"] < MOST_RESENDS:
                outcome["resends"] += 1
                self._sender.send_whole(replace(job, restart_after_s=None), "submit")
            time.sleep(1)
        return status

    def _outcome(self, job: Arrival, seen: dict[str, Any], deadline_s: float) -> dict[str, Any]:
        """A job that was refused or has failed is in the record without a status."""
        outcome = asdict(job) | seen | {"status": {}, "answered_s": min(seen["answered_s"], seen["ended_s"])}
        with suppress(SystemExit):
            if not seen["lost"]:
                outcome["status"] = self._await_acknowledgement(job, outcome, deadline_s)
                started_s = job.at_s + outcome["status"]["seconds"]["upload"]
                outcome["last_byte_s"] = self._last_byte_s.get(job.id, started_s)
        return outcome
