"""Benchmarks on a local cluster. They need root, and a build from scripts/build."""

import argparse
import dataclasses
import shlex
import sys
from pathlib import Path

from farsolve_machines.day.schedule import Day

from . import burst, compare, day, formats, model, solve, upkeep, upload
from .case import Case
from .disturbances import KINDS


def common_options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("-n", type=int, default=8000)
    parser.add_argument("--example", default="random")
    parser.add_argument("--precision", default="auto", choices=["auto", "fp64"])
    parser.add_argument("-d", "--panel-width", type=int)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rtt-ms", default="25-40")
    parser.add_argument("--mbit", type=float, default=2000)
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--pin", action="store_true", help="give each worker, or rank, a core of its own")
    parser.add_argument("--memory-cap-mb", type=int, help="for each worker; --scratch must then be on a disk")
    parser.add_argument("--scratch", type=Path, help="where matrices and the nodes' data go; default $TMPDIR")
    parser.add_argument("--repeats", type=int, default=1, help="each has a fresh matrix and a fresh cluster")
    parser.add_argument("--write", type=Path, metavar="FILE.md", help="append the command and its tables")
    return parser


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    alone = commands.add_parser("solve", parents=[common_options()], help="time, traffic, memory and faults")
    alone.add_argument("--disturb", nargs="+", default=[], choices=KINDS)
    alone.add_argument("--at", nargs="+", type=float, default=[], metavar="FRACTION",
                       help="of the healthy run time; for faults, 0.25 0.5 0.9 by default")
    alone.add_argument("--load-cases", nargs="+", type=int, default=[], metavar="COUNT",
                       help="after the healthy run, a job of so many new right-hand sides on its matrix")
    alone.add_argument("--timelines", type=Path, metavar="FOLDER", help="keep each run's, for Perfetto")
    beside = commands.add_parser("peers", parents=[common_options()], help="beside HPL and ScaLAPACK")
    beside.add_argument("--xhpl", type=Path, help="HPL's program, built with MPICH and OpenBLAS")
    beside.add_argument("--baseline", type=Path, help="an older farsolve program")
    beside.add_argument("--only", nargs="+", default=[], choices=compare.NAMES)
    many = commands.add_parser("burst", parents=[common_options()], help="12 mixed jobs, of orders n/4 to n")
    many.set_defaults(n=32000)
    many.add_argument("--clients", type=int, default=4, help="each is a user, and uploads one job at a time")
    many.add_argument("--ways", nargs="*", default=["farsolve"], choices=burst.WAYS)
    many.add_argument("--matrices", type=Path, help="where they go, if --scratch has no room for them")
    many.add_argument("--xhpl", type=Path, help="compare with one HPL run in each site, side by side")
    Day.add_options(commands.add_parser("day", parents=[common_options()], help="30 jobs, among faults"))
    idle = commands.add_parser("upkeep", parents=[common_options()], help="connections, CPU, etcd's load")
    idle.add_argument("--sizes", nargs="+", type=int, default=[], metavar="WORKERS")
    idle.add_argument("--window", type=float, default=15, help="seconds for which an idle cluster is watched")
    idle.add_argument("--rest", type=float, default=45, help="seconds before that, from the start or the job")
    idle.add_argument("--kill", action="store_true", help="a worker, a quarter of the way through the job")
    commands.add_parser("upload", parents=[common_options()], help="the command line beside Python")
    commands.add_parser("formats", parents=[common_options()], help="reading each kind of file")
    fit = commands.add_parser("model", parents=[common_options()], help="predictions from measured runs")
    fit.add_argument("runs", type=Path, metavar="RUNS.csv")
    fit.add_argument("--commits", nargs="+", default=[], help="use only their runs")
    fit.add_argument("--slowdowns", nargs="+", type=float, default=[1.05, 1.2, 1.5],
                     help="of a solve, by faults")
    fit.add_argument("--plot", type=Path, metavar="FILE.png", help="draw strong and weak scaling")
    return parser.parse_args()


def main() -> None:
    options = parse()
    case = Case(**{field.name: getattr(options, field.name) for field in dataclasses.fields(Case)})
    if options.command == "solve":
        tables = solve.benchmark(case, options.repeats, options.disturb, options.at, options.load_cases,
                                 options.timelines)
    elif options.command == "burst":
        tables = burst.benchmark(case, options.repeats, options.clients, options.ways, options.xhpl,
                                 options.matrices)
    elif options.command == "day":
        tables = day.benchmark(case, Day.of(options))
    elif options.command == "model":
        tables = model.benchmark(options.runs, options.commits, options.slowdowns, options.plot)
    elif options.command == "upkeep":
        tables = upkeep.benchmark(case, options.sizes, options.window, options.rest, options.kill)
    elif options.command == "formats":
        tables = formats.benchmark(case)
    elif options.command == "upload":
        tables = upload.benchmark(case, options.repeats)
    else:
        tables = compare.benchmark(case, options.repeats, options.only, options.xhpl, options.baseline)
    report = "\n".join(map(str, tables))
    print(report)
    if options.write:
        with options.write.open("a") as file:
            file.write(f"\n```sh needs=time\nbench/run {shlex.join(portable(sys.argv[1:]))}\n```\n\n{report}")


def portable(words: list[str]) -> list[str]:
    """This machine's paths mean nothing to a reader."""
    return [f".../{Path(word).name}" if word.startswith("/") else word for word in words]


main()
