"""The benchmark for separate machines, with a loopback address and a folder for each."""

import json
import os
import re
import signal
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
from common import ROOT

from farsolve_lab import Running, wait_until
from farsolve_lab.command import program

BENCH = ROOT / "bench/machines"
HOSTS = [f"127.251.{os.getpid() % 256}.{site}" for site in (1, 2, 3, 4)]

OnEveryMachine = Callable[..., str]
pytestmark = pytest.mark.xdist_group("machines")  # two processes may draw the same hosts


def has_senders(folder: Path) -> bool:
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if b"\0--stay\0--rhs-out\0" + bytes(folder) in file.read_bytes():
                return True
    return False


@pytest.fixture
def on_every_machine(scratch: Path) -> Iterator[OnEveryMachine]:
    def run(*words: object, hosts: list[str] = HOSTS) -> str:
        commands = [Running(BENCH, "--program", program(), "--folder", scratch / host, "--host", host, *words)
                    for host in hosts]
        try:
            return "".join(command.wait().checked().stdout for command in commands)
        finally:
            for command in commands:
                command.kill()

    yield run
    for file in scratch.glob("*/*.pid"):
        with suppress(ProcessLookupError):
            os.killpg(int(file.read_text()), signal.SIGKILL)
    wait_until(lambda: not has_senders(scratch), "the senders to end")


@pytest.fixture(autouse=True)
def started(on_every_machine: OnEveryMachine, scratch: Path) -> None:
    sites = "\n".join(f'site{number} = ["{host}"]' for number, host in enumerate(HOSTS))
    inventory, plan = scratch / "inventory.toml", scratch / "plan"
    inventory.write_text(f'data_dir = "{scratch}/data"\n[sites]\n{sites}\n')
    Running(BENCH, "--program", program(), "--folder", plan, "plan", inventory).wait().checked()
    (plan / "ca.key").unlink()
    on_every_machine("start", plan)


def test_the_machines_counters_and_the_timeline_say_where_a_jobs_time_went(
        on_every_machine: OnEveryMachine, scratch: Path) -> None:
    records, config = scratch / "records", scratch / "plan/client.toml"
    recorders = [Running(BENCH, "--folder", scratch / host, "--host", host, "record", records / host)
                 for host in HOSTS]
    try:
        wait_until(lambda: sum(file.read_text().count("\n") > 1 for file in records.glob("*/*.csv")) == 4,
                   "the first counters")
        on_every_machine("run", "job", "dam", 3000)
    finally:
        for recorder in recorders:
            recorder.kill()
    ask = partial(Running, "env", f"FARSOLVE_CONFIG={config}", program())
    (scratch / "job.json").write_text(ask("--json", "status", "job").wait().checked().stdout)
    ask("timeline", "job", "--workers", 1000, "-o", scratch / "trace.json").wait().checked()
    table = on_every_machine("where", records, scratch / "job.json", scratch / "trace.json", hosts=HOSTS[:1])
    assert re.search(r"^\| upload +\| [1-4] ", table, re.MULTILINE)  # as the samples fell
    assert re.search(r"^\| workers +\| solving +\| \d+%", table, re.MULTILINE)


def test_machines_that_each_upload_their_rows_check_all_rows_of_the_answer(
        on_every_machine: OnEveryMachine, scratch: Path) -> None:
    assert "'verified': True" in on_every_machine("run", "job", "dam", 900, "--pause-all")
    record = json.loads((scratch / HOSTS[0] / "job.json").read_text())
    assert sorted(machine["host"] for machine in record["machines"]) == HOSTS
    loads = on_every_machine("loads", "more", "dam", 900, "--matrix-of", "job", "--count", 7)
    assert "'verified': True" in loads
    held = on_every_machine("loads", "held", "dam", 900, "--matrix-of", "job", "--count", 3, "--held")
    assert "'verified': True" in held
    patched = on_every_machine("loads", "changed", "dam", 900, "--matrix-of", "job", "--count", 2,
                               "--rows", 5, "--cols", 8)
    assert "'verified': True" in patched

    assert "verified: 8 of 8" in on_every_machine("day", "-n", 600, "--jobs", 8, "--length-s", 5,
                                                  "--sent-from", "everywhere")
    assert "verified: 2 of 2" in on_every_machine("day", "--seed", 2, "--burst", 500, 600, "--calm",
                                                  "--sent-from", "users-sites")
    sender = HOSTS[0] + "0"
    with_sender = partial(on_every_machine, "--sender", sender, hosts=[sender, *HOSTS])
    on_every_machine("start", scratch / "plan", hosts=[sender])
    assert "verified: 1 of 1" in with_sender("day", "--seed", 3, "--burst", 500, "--calm")
    assert "plain TCP: " in with_sender("tcp", "--length-s", 0.1)
    alone = Running(BENCH, "--program", program(), "--folder", scratch / HOSTS[0], "send", "one", "dam", 500)
    assert json.loads(alone.wait().checked().stdout)["verified"]


def test_two_offices_play_the_peak_of_the_office_day(on_every_machine: OnEveryMachine, scratch: Path) -> None:
    senders = [host + "0" for host in HOSTS[:3]]  # the first only leads
    on_every_machine("start", scratch / "plan", hosts=senders)
    report = on_every_machine(*(f"--sender={host}" for host in senders), "day", "--office", "peak",
                              "--seed", 8, "-n", 2400, "--length-s", 2, "--calm", hosts=senders + HOSTS)
    assert "verified: 12 of 12" in report and "not acknowledged: 0" in report
    assert report.count("| columns ") == 6 and "waits within ten minutes: 12 of 12" in report


def test_the_rows_of_a_machine_lost_in_the_check_are_checked_by_another(
        on_every_machine: OnEveryMachine, scratch: Path) -> None:
    fatal = scratch / "fatal"
    fatal.write_text(f'#!/bin/sh\n[ "$2" = example ] || exec "{program()}" "$@"\nkill -KILL $PPID\n')
    fatal.chmod(0o755)
    *others, lost = HOSTS
    day = "day", "--burst", 500, "--calm", "--sent-from", "one-site"  # the victim leaves no sender behind
    victim = Running(BENCH, "--program", fatal, "--folder", scratch / lost, "--host", lost, *day)
    try:
        report = on_every_machine(*day, hosts=others)
    finally:
        victim.kill()
    assert "verified: 1 of 1" in report and "machines lost: 1" in report


def test_machines_check_every_answer_of_a_model(on_every_machine: OnEveryMachine) -> None:
    assert "'verified': True" in on_every_machine("model", "sweep", "elastodynamics", 300, "--frequencies", 2)
    assert "'verified': True" in on_every_machine("model", "one", "dam", 900, "--crash-after-s", 0)
