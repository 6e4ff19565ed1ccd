"""The recorder must charge a command with the time that it took: no more, and no less."""

import itertools
import time
from pathlib import Path

import pytest

from farsolve_audit.history import FAULTS, read_faults
from farsolve_audit.injector import FaultLog
from farsolve_audit.recorder import Recorder

HOUR_S = 3600


@pytest.mark.parametrize("jump_s", [HOUR_S, -HOUR_S])
def test_jumps_of_the_machines_clock_change_no_duration(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, jump_s: int) -> None:
    program = tmp_path / "program"
    program.write_text("#!/bin/sh\nsleep 1.5; echo []\n")
    program.chmod(0o755)
    recorder = Recorder(program, tmp_path / "client.toml", tmp_path)
    readings = itertools.count(time.time(), jump_s)
    monkeypatch.setattr(time, "time", lambda: next(readings))

    began = time.monotonic()
    with FaultLog(recorder).during("pause", ["worker1"]):
        call = recorder.call("list")
    taken_s = time.monotonic() - began
    monkeypatch.undo()

    [fault] = read_faults(tmp_path / FAULTS)
    assert call.exit == 0
    assert 1.499 <= call.end - call.start <= taken_s + 0.001
    assert fault.start - 0.001 <= call.start and call.end <= fault.end + 0.001
    assert fault.end - fault.start <= taken_s + 0.001
