"""A benchmark on separate machines. Run the same command on all of them, each with its own --host."""

import argparse
import dataclasses
import json
import socket
import threading
import time
from pathlib import Path
from typing import Any

from . import load_cases, models, plain_tcp, recorder, report
from .day import report as day_report
from .day.leader import DayLeader
from .day.participant import Participant
from .day.schedule import Day
from .day.sender import send_own_jobs
from .lone_client import send_alone
from .machine import Machine
from .run import Job, lead, take_part
from .where import table as where


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/machines", description=__doc__)
    bundled = Path(__file__).parents[2] / "dist/farsolve/bin/farsolve"
    parser.add_argument("--program", type=Path, default=bundled)
    parser.add_argument("--folder", type=Path, required=True, help="for configuration, logs and records")
    parser.add_argument("--host", default=socket.gethostname(), help="this machine's name in the inventory")
    parser.add_argument("--sender", action="append", default=[],
                        help="a host without a worker; the first leads all but `run`, and `day` takes more. "
                             "In an office day those are the offices, in their order")
    commands = parser.add_subparsers(dest="command", required=True)
    plan = commands.add_parser("plan", help="on one machine only: fill the folder with every node's files")
    plan.add_argument("inventory", type=Path)
    plan.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    start = commands.add_parser("start", help="start this machine's nodes; one machine waits for all")
    start.add_argument("plan", type=Path, help="a copy of the folder that `plan` filled, less its ca.key")
    run = commands.add_parser("run", help="upload, solve and check a job; one machine reports")
    send = commands.add_parser("send", help="on one machine only: upload a whole job, and check its answer")
    loads = commands.add_parser("loads", help="time and check new load cases on the matrix of an earlier run")
    loads.add_argument("--matrix-of", required=True, help="that run, whose example, n and seed are given")
    loads.add_argument("--count", type=int, default=100)
    loads.add_argument("--rows", type=int, default=0, help="send a patch of so many rows with them")
    loads.add_argument("--cols", type=int, default=0, help="and columns, for which the client generates A")
    loads.add_argument("--held", action="store_true", help="one after another on held factors, with no job")
    for command in run, send, loads:
        command.add_argument("id")
        command.add_argument("example")
        command.add_argument("n", type=int)
        command.add_argument("--seed", type=int, default=1)
    run.add_argument("--method", default="auto", choices=["auto", "low-rank", "dense"])
    run.add_argument("--precision", default="auto", choices=["auto", "fp64"])
    run.add_argument("-d", "--panel-width", type=int)
    model = commands.add_parser("model", help="solve or sweep an example model, and check every answer")
    model.add_argument("id")
    model.add_argument("model", choices=["dam", "elastodynamics"])
    model.add_argument("n", type=int)
    model.add_argument("--mesh", default="dam", help="the example whose mesh it gets")
    model.add_argument("--seed", type=int, default=1)
    model.add_argument("--frequencies", type=int, default=0, help="sweep over so many, in equal steps")
    model.add_argument("--highest-hz", type=float, default=25)
    for command in loads, model:
        command.add_argument("--crash-after-s", type=float, help="one worker is killed then")
    for command in run, loads, model:
        command.add_argument("--pause-all", action="store_true",
                             help="each worker stops for 2 s in every 30, at its own phase")
    run.add_argument("--pause-at-random", action="store_true", help="the same, at random times and lengths")
    run.add_argument("--slow-site", metavar="SITE", help="its workers run for only half of the time")
    day = commands.add_parser("day", help="a compressed working day, or a burst; one machine reports")
    day.add_argument("-n", type=int, default=64000, help="the largest order; the smallest is a quarter of it")
    Day.add_options(day)
    day.add_argument("--begin-at-s", type=float, default=0, help="a Unix time, for faults from outside")
    tcp = commands.add_parser("tcp", help="what plain TCP carries from the sender to all the workers' hosts")
    tcp.add_argument("--length-s", type=float, default=20)
    record = commands.add_parser("record", help="write down this machine's counters, beside any benchmark")
    record.add_argument("records", type=Path, help="a folder")
    record.add_argument("--length-s", type=float, default=3600)
    table = commands.add_parser("where", help="on one machine only: where a job's time went")
    table.add_argument("records", type=Path, help="a folder with every machine's, from `record`")
    table.add_argument("status", type=Path, help="from `farsolve --json status`")
    table.add_argument("timeline", type=Path, help="from `farsolve timeline --workers 1000`")
    return parser.parse_args()


def play_day(machine: Machine, day: Day, begin_at_s: float) -> None:
    if machine.host in machine.other_senders:
        return send_own_jobs(machine, day)
    if machine.host != machine.leader:
        return Participant(machine, day).play()
    if machine.host in machine.workers:
        threading.Thread(target=lambda: Participant(machine, day).play(), daemon=True).start()
    record = DayLeader(machine, day, begin_at_s).play()
    (machine.folder / f"day{day.seed}.json").write_text(json.dumps(record))
    print(*day_report.job_tables(record), sep="\n")
    print("\n".join(f"{name}: {value}" for name, value in day_report.summary(record).items()))
    raise SystemExit(0 if day_report.passed(record) else 1)


def time_load_cases(machine: Machine, options: argparse.Namespace) -> None:
    names = [field.name for field in dataclasses.fields(load_cases.LoadCases)]
    record = load_cases.solve(machine, load_cases.LoadCases(*(getattr(options, name) for name in names)))
    report_check(machine, options, record)


def time_model(machine: Machine, options: argparse.Namespace) -> None:
    run = models.ModelRun(*(getattr(options, field.name) for field in dataclasses.fields(models.ModelRun)))
    report_check(machine, options, models.play(machine, run))


def report_check(machine: Machine, options: argparse.Namespace, record: dict[str, Any] | None) -> None:
    if record:
        (machine.folder / f"{options.id}.json").write_text(json.dumps(record))
        print(f"independent check: {record['check']}")
        raise SystemExit(0 if record["check"]["verified"] else 1)


def main() -> None:
    options = parse()
    machine = Machine(options.program, options.folder, options.host, options.sender)
    if options.command == "plan":
        return machine.plan(options.inventory, options.settings)
    if options.command == "start":
        machine.start(options.plan)
        while machine.host == machine.leader and len(machine.live_nodes()) < len(machine.nodes):
            time.sleep(1)
        return
    if options.command == "record":
        return recorder.record(machine, options.records, options.length_s)
    if options.command == "where":
        return print(where.describe(options.records, options.status, options.timeline))
    if options.command == "day":
        return play_day(machine, Day.of(options), options.begin_at_s)
    if options.command == "tcp":
        if rate := plain_tcp.bytes_per_s(machine, options.length_s):
            print(f"plain TCP: {rate / 1e6:.0f} MB/s")
        return
    if options.command == "loads":
        return time_load_cases(machine, options)
    if options.command == "model":
        return time_model(machine, options)
    if options.command == "send":
        outcome = send_alone(machine, options.id, options.example, options.n, options.seed)
        print(json.dumps(outcome))
        raise SystemExit(0 if outcome["verified"] else 1)
    job = Job(**{field.name: getattr(options, field.name) for field in dataclasses.fields(Job)})
    if machine.host != machine.leader:
        return take_part(machine, job)
    record = lead(machine, job)
    print(report.describe(record, machine.folder / f"{job.id}.trace.json"))
    raise SystemExit(0 if report.verdict(record)["verified"] else 1)


main()
