"""A client that runs the farsolve command and writes down every request and reply."""

import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict
from pathlib import Path

from .data import Data, Recipe, file_digest, make
from .history import ANSWERS, HISTORY, Call, Json, Lines, read_calls, steady_time

PROMISED_FIELDS = [
    "id", "n", "reason", "state", "step", "steps", "checkpoint_step", "stored_at_sites", "backward_error",
    "componentwise_error", "condition_estimate", "growth", "result_sha256", "seconds", "wan_rounds",
    "wan_bytes", "attempts", "recoveries"]
KEPT_FIELDS = [
    "id", "n", "state", "reason", "phase", "step", "steps", "checkpoint_step", "epoch", "coordinator",
    "stored_at_sites", "result_sha256", "recoveries", "wan_rounds", "backward_error", "componentwise_error",
    "forward_error_estimate", "warning", "acknowledged"]
REQUEST = ["number", "verb", "id", "start", "via", "timeout_s", "final", "recipe", "digest", "matrix_of",
           "options", "account"]
REPLY = ["number", "end", "thawed", "exit", "job", "listing", "answer", "token_id", "error", "malformed"]
HUNG_AFTER_S = 60  # beyond the command's own timeout


def _digest_output(call: Call, stdout: str) -> None:
    try:
        document = json.loads(stdout)
    except ValueError:
        call.malformed = "one JSON document"
        return
    if isinstance(document, list) and any(job.get("state", "") is None for job in document):
        call.exit, call.error = 3, "a job's state is withheld"  # so it counts as no answer
    elif isinstance(document, list):
        call.listing = {job["id"]: job["state"] for job in document if "state" in job}
    elif "token_id" in document:
        call.token_id = document["token_id"]
    elif "state" in document:
        call.malformed = " ".join(name for name in PROMISED_FIELDS if name not in document)
        call.job = {name: document[name] for name in KEPT_FIELDS if document.get(name) not in (None, "", [])}
        call.job["attempts"] = [attempt["outcome"] for attempt in document.get("attempts", [])]


class Recorder:
    """Many threads may share one. It appends to the folder's history, if there is one."""

    def __init__(self, program: Path, config: Path, folder: Path) -> None:
        self.program = program
        self.folder = folder
        self.final = False
        self.listeners: list[Callable[[Call], None]] = []
        self._config = config
        (folder / ANSWERS).mkdir(parents=True, exist_ok=True)
        self._lines = Lines(folder / HISTORY)
        self._numbers = itertools.count(len(read_calls(folder)) + 1)
        self._lock = threading.Lock()
        self._thaws: dict[int, float] = {}  # by process; infinite while it is frozen

    def sites(self) -> dict[str, str]:
        """Each worker's site."""
        endpoints = tomllib.loads(self._config.read_text())["endpoints"]
        return {endpoint["name"]: endpoint["site"] for endpoint in endpoints}

    def cluster(self, timeout_s: float = 10) -> Json:
        """What `farsolve cluster` says, or nothing. It is no part of the history."""
        process = self._spawn(["cluster", "--timeout", str(timeout_s)])
        stdout, _ = process.communicate()
        return dict(json.loads(stdout)) if process.returncode == 0 else {}

    def add_user(self, name: str, file: Path, *options: str) -> None:
        """Writes the user's file, unless an earlier run has. It is no part of the history."""
        if not file.exists():
            file.parent.mkdir(parents=True, exist_ok=True)
            process = self._spawn(["user", "add", name, "-o", str(file), *options])
            _, stderr = process.communicate()
            assert process.returncode == 0, stderr

    @contextmanager
    def data(self, recipe: Recipe) -> Iterator[Data]:
        with tempfile.TemporaryDirectory(prefix="farsolve-audit-") as folder:
            yield make(self.program, recipe, Path(folder))

    def call(self, verb: str, job_id: str = "", data: Data | None = None, *, via: str = "",
             timeout_s: float = 60, matrix_of: str = "", options: Sequence[str] = (), account: str = "",
             started: Callable[[int], None] | None = None) -> Call:
        """`started` is told the command's process id. An `account` has its file in the folder."""
        call = Call(verb, job_id, via=via, timeout_s=timeout_s, final=self.final, matrix_of=matrix_of,
                    options=list(options), account=account)
        if data:
            call.recipe, call.digest = data.recipe, data.digest
        with tempfile.TemporaryDirectory(prefix="farsolve-audit-") as folder:
            output = Path(folder) / "x.npy"
            self._run(call, _words(call, data, output), started)
            if output.exists():
                call.answer = file_digest(output)[:16]
                shutil.move(output, self.folder / ANSWERS / f"{call.answer}.npy")
        self._write(call, REPLY)
        for listener in list(self.listeners):
            listener(call)
        return call

    @contextmanager
    def frozen(self, pid: int) -> Iterator[None]:
        """Stops a command for the block. If its time runs out meanwhile, it must end once it is let go."""
        self._thaws[pid] = math.inf
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            self._thaws[pid] = steady_time()
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def _run(self, call: Call, words: list[str], started: Callable[[int], None] | None) -> None:
        with self._lock:
            call.number, call.start = next(self._numbers), round(steady_time(), 4)
            self._write(call, REQUEST)
        process = self._spawn(words, call.account)
        if started:
            started(process.pid)
        while True:
            try:
                stdout, stderr = process.communicate(timeout=1)
                break
            except subprocess.TimeoutExpired:
                due = max(call.start + call.timeout_s, self._thaws.get(process.pid, 0))
                if steady_time() > due + HUNG_AFTER_S:
                    process.kill()
        call.thawed = min(self._thaws.pop(process.pid, 0), steady_time())
        call.end, call.exit = round(steady_time(), 4), process.returncode
        call.error = stderr.strip()[-200:] if call.exit else ""
        _digest_output(call, stdout)

    def _spawn(self, words: list[str], account: str = "") -> "subprocess.Popen[str]":
        config = self.folder / f"{account}.toml" if account else self._config
        return subprocess.Popen(
            [str(self.program), *words, "--json"], env={**os.environ, "FARSOLVE_CONFIG": str(config)},
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
            errors="replace", start_new_session=True)  # a frozen client is then safe from a shell's SIGHUP

    def _write(self, call: Call, names: list[str]) -> None:
        fields = asdict(call)
        self._lines.append({name: fields[name] for name in names})


def _words(call: Call, data: Data | None, output: Path) -> list[str]:
    words = call.verb.split()
    if data:
        words += ["--matrix-of", call.matrix_of] if call.matrix_of else [str(data.folder / "A.npy")]
        words += [str(data.folder / "b.npy"), "--id"]
    if call.id:
        words.append(call.id)
    if call.verb in ("solve", "result"):
        words += ["-o", str(output)]
    if call.via:
        words += ["--via", call.via]
    return [*words, *call.options, "--timeout", str(call.timeout_s)]
