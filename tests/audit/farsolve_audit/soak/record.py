"""Runs client commands, and writes each with its reply and times to record.jsonl. Each x goes to x/."""

import hashlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from farsolve_lab import Cluster, Json

from . import systems
from .systems import System

ENDED = ("solved", "failed", "cancelled")
SENDS = ("solve", "submit", "commit")
HELD = "lu_solve"  # has a base and no job
KEPT = ("state acknowledged input_sha256 result_sha256 reason pause stored_at_sites checkpoint_step "
        "backward_error componentwise_error forward_error_estimate warning recoveries takes_parts stalls "
        "phase coordinator matrix").split()
FORMS = {"": "", "T": "--transpose", "H": "--transpose --conjugate"}
ROOT = Path(__file__).parents[4]


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder, self.began, self.numbers = folder, time.monotonic(), itertools.count(1)
        self.entries: list[Json] = []
        self._lock, self._file = threading.Lock(), (folder / "record.jsonl").open("w")
        # The faults aim at these moments: "provisional", "running", "ack", "solved" and "x".
        self.on_moment: Callable[[str, Json], bool] = lambda moment, entry: False
        for name in ("x", "tmp"):
            (folder / name).mkdir()

    def now(self) -> float:
        return round(time.monotonic() - self.began, 4)

    def add(self, **entry: Any) -> None:
        with self._lock:
            self.entries.append(entry)
            print(json.dumps(entry), file=self._file, flush=True)

    def keep_answer(self, entry: Json, file: Path) -> None:
        try:
            x = np.load(file)
        except (ValueError, EOFError):
            entry["x"] = "torn"
            return
        entry["x"] = hashlib.sha256(np.ascontiguousarray(x).tobytes()).hexdigest()
        entry["x_file"] = f"x/{entry['x']}-{x.ndim}.npy"
        file.replace(self.folder / entry["x_file"])


def document(job: Json) -> Json:
    attempts = [f"{each['method']} {each['precision']} {each['outcome']}" for each in job.get("attempts", [])]
    return {key: job.get(key) for key in KEPT} | dict(attempts=attempts)


def _environment(lab: Cluster) -> dict[str, str]:
    """The Python package is that of the program's own checkout, if it has one."""
    folders = [lab.program.parent / "../../clients/python", ROOT / "clients/python", ROOT / "lab/python",
               ROOT / "tests/audit", ROOT / "tests/cluster"]
    return {**os.environ, "FARSOLVE_CONFIG": str(lab.config), "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONPATH": ":".join(map(str, folders))}


class Call:
    """One command in the background. `job` is OWNER/ID, and `base` is the job whose matrix it uses.

    `library` is "python" or "c" for a program that calls one in the command's place.
    """

    def __init__(self, record: Record, lab: Cluster, user: str, op: str, job: str | None = None,
                 system: System | None = None, *words: object, base: str | None = None,
                 via: str | None = None, timeout: float = 60, library: str = "", **notes: object) -> None:
        self._record, number = record, next(record.numbers)
        self._b, self._x = (record.folder / f"tmp/{name}{number}.npy" for name in "bx")
        line: list[object] = [op]
        if job:
            line += ["--id"] * (op in ("solve", "submit", "upload")) + [job.removeprefix(user + "/")]
        if system and op in ("solve", "submit", HELD):
            line += (["--matrix-of", base.removeprefix(user + "/")] if base
                     else systems.source(record.folder, system[0]))
        if system and op in (*SENDS, HELD):
            np.save(self._b, systems.load_of(record.folder, system))
            line += [self._b, *FORMS[system[2]].split()]
        line += [*words, *(["-o", self._x] if op in ("solve", "result", HELD) else [])]
        line += ["--json", "--timeout", timeout, *(["--via", via] if via else [])]
        program = [sys.executable, "-m", f"{__package__}.{library}_client"] if library else [str(lab.program)]
        self.entry: Json = dict(kind="call", number=number, user=user, op=op, job=job, system=system,
                                words=[str(word) for word in words], base=base, via=via, timeout=timeout,
                                library=library, t0=record.now(), **notes)
        self._out, self._err = (tempfile.TemporaryFile("w+", errors="replace") for _ in range(2))
        # A frozen client in our own session would get SIGHUP when the shell that started the soak ends.
        self._process = subprocess.Popen([*program, *map(str, line)], stdin=subprocess.DEVNULL,
                                         stdout=self._out, stderr=self._err, env=_environment(lab),
                                         start_new_session=True)
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()

    @property
    def running(self) -> bool:
        return self._watcher.is_alive()

    def signal(self, number: int) -> None:
        self.entry["frozen" if number in (signal.SIGSTOP, signal.SIGCONT) else "killed"] = True
        self._process.send_signal(number)

    def has_said(self, word: str) -> bool:
        return word.encode() in os.pread(self._err.fileno(), 1 << 16, 0)

    def until_it_says(self, word: str) -> bool:
        while self.running and not self.has_said(word):
            time.sleep(0.05)
        return self.running

    def allow(self, seconds: float) -> None:
        self._watcher.join(seconds)

    def wait(self, seconds: float | None = None) -> Json:
        """Kills it if it takes longer."""
        self.allow(self.entry["timeout"] + 60 if seconds is None else seconds)
        if self.running:
            self.signal(signal.SIGKILL)
            self._watcher.join()
        return self.entry

    def _watch(self) -> None:
        entry = self.entry
        entry["code"] = self._process.wait()
        entry["t1"] = self._record.now()
        moment = {"submit": "ack", "commit": "ack", "solve": "x", "result": "x"}.get(entry["op"])
        if entry["code"] == 0 and moment:
            self._record.on_moment(moment, entry)
        self._read_reply()
        if entry["code"]:
            self._err.seek(0)
            entry["error"] = self._err.read()[-400:].strip()
        if self._x.exists():
            self._record.keep_answer(entry, self._x)
        self._b.unlink(missing_ok=True)
        self._record.add(**entry)

    def _read_reply(self) -> None:
        self._out.seek(0)
        try:
            reply = json.loads(self._out.read())
        except ValueError:
            self.entry["no_json"] = True
        else:
            self._take(reply)

    def _take(self, reply: Any) -> None:
        entry = self.entry
        if isinstance(reply, list) and any(job["state"] is None for job in reply):
            entry["code"] = 3  # a list that withholds a state counts as no answer
        elif isinstance(reply, list):
            entry["listed"] = {f"{job['owner']}/{job['id'].split('/')[-1]}": job["state"] for job in reply}
        elif "state" in reply:
            entry["doc"] = document(reply)
            if reply["state"] == "running" and reply.get("phase") in ("factoring", "refining"):
                self._record.on_moment("running", entry)
            if reply["state"] == "solved":
                self._record.on_moment("solved", entry)
