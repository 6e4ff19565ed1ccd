"""Running the farsolve command."""

import json
import os
import shlex
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
TIMEOUT_S = 600.0


def program() -> Path:
    """The program under test: $FARSOLVE_PROGRAM, or this checkout's build."""
    return Path(os.environ.get("FARSOLVE_PROGRAM") or Path(__file__).parents[3] / "build/bin/farsolve")


def flags(**options: object) -> list[str]:
    """panel_width=8 is --panel-width 8, pin=True is --pin, and None or False is nothing."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            words.append(flag)
        elif value is not None and value is not False:
            words += [flag, str(value)]
    return words


@dataclass(frozen=True)
class Reply:
    command: list[str]
    code: int
    stdout: str
    stderr: str

    @property
    def json(self) -> Any:
        return json.loads(self.stdout)

    def checked(self) -> "Reply":
        if self.code != 0:
            raise CommandFailed(self)
        return self


class CommandFailed(Exception):
    def __init__(self, reply: Reply) -> None:
        super().__init__(f"{shlex.join(reply.command)} exited {reply.code}\n{reply.stderr}{reply.stdout}")
        self.reply = reply


class Running:
    """A command in the background. Its output goes to files, so it never waits for a reader."""

    def __init__(self, *words: object, config: Path | None = None) -> None:
        self._command = [str(word) for word in words]
        self._stdout = tempfile.TemporaryFile("w+", errors="replace")
        self._stderr = tempfile.TemporaryFile("w+", errors="replace")
        self.process = subprocess.Popen(
            self._command, stdin=subprocess.DEVNULL, stdout=self._stdout, stderr=self._stderr,
            env={**os.environ, "FARSOLVE_CONFIG": str(config)} if config else None)

    @property
    def done(self) -> bool:
        return self.process.poll() is not None

    def said(self) -> str:
        """Its standard error so far."""
        return os.pread(self._stderr.fileno(), 1 << 20, 0).decode(errors="replace")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait(self, timeout_s: float = TIMEOUT_S) -> Reply:
        try:
            code = self.process.wait(timeout_s)
        finally:
            self.kill()
        self._stdout.seek(0)
        self._stderr.seek(0)
        return Reply(self._command, code, self._stdout.read(), self._stderr.read())


def farsolve(*words: object, **options: object) -> Reply:
    """Runs a command that needs no cluster, whatever its exit code."""
    return Running(program(), *words, *flags(**options)).wait()
