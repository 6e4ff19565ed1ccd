"""Benchmarks on a local cluster. They need root, and a build from scripts/build."""

import argparse
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from farsolve_machines.day.schedule import Day

from . import (answer, burst, compare, crowd, dashboard, day, formats, gallery, layouts, model, solve, upkeep,
               upload)
from . import bad_links, beside_uploads
from . import patches
from . import computed, held, here, history
from . import stand_ins
from .case import ROOT, Case
from .disturbances import KINDS
from .table import Table

Parser = argparse.ArgumentParser
Commands = Any  # argparse keeps the type private


def cluster_options(parser: Parser) -> None:
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--rtt-ms", default="25-40")
    parser.add_argument("--mbit", type=float, default=2000)
    parser.add_argument("--client-mbit", type=float, help="the cap on the sender's own link")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    # Gains: steadier timings, since busy links take up to 7.7 cores (journal/0070). The gain itself was not
    # measured. Off, since it needs more cores than workers. Turn it on for timings on such a machine.
    parser.add_argument("--pin", action="store_true", help="give each worker, or rank, a core of its own")
    parser.add_argument("--memory-cap-mb", type=int, help="for each worker; --scratch must then be on a disk")
    parser.add_argument("--scratch", type=Path, help="where matrices and the nodes' data go; default $TMPDIR")


def method_options(parser: Parser) -> None:
    cluster_options(parser)
    parser.add_argument("--method", choices=["auto", "low-rank", "dense"], help="default: auto")


def job_options(parser: Parser) -> None:
    method_options(parser)
    parser.add_argument("-n", type=int, default=Case.n)
    parser.add_argument("--example", default=Case.example)
    parser.add_argument("--precision", default=Case.precision, choices=["auto", "fp64"])
    parser.add_argument("-d", "--panel-width", type=int)


def repeated_job_options(parser: Parser) -> None:
    job_options(parser)
    parser.add_argument("--repeats", type=int, default=1, help="each has a fresh matrix and a fresh cluster")
    parser.add_argument("--seed", type=int, default=Case.seed, help="for other matrices than the last time")


def command(commands: Commands, name: str, purpose: str, add_options: Callable[[Parser], object],
            run: Callable[[argparse.Namespace], list[Table]]) -> Parser:
    parser: Parser = commands.add_parser(name, help=purpose)
    add_options(parser)
    parser.add_argument("--write", type=Path, metavar="FILE.md", help="append the command, commit and tables")
    parser.set_defaults(run=run)
    return parser


def add_single_jobs(commands: Commands) -> None:
    alone = command(commands, "solve", "time, traffic, memory and faults", repeated_job_options,
                    lambda asked: solve.benchmark(Case.of(asked), asked.repeats, asked.disturb, asked.at,
                                                  asked.load_cases, asked.timelines))
    alone.add_argument("--disturb", nargs="+", default=[], choices=KINDS)
    alone.add_argument("--at", nargs="+", type=float, default=[0.25, 0.5, 0.9], metavar="FRACTION",
                       help="of the healthy run time, at which faults fall; 0.25 0.5 0.9 by default")
    alone.add_argument("--load-cases", nargs="+", type=int, default=[], metavar="COUNT",
                       help="after the healthy run, a job of so many new right-hand sides on its matrix")
    alone.add_argument("--timelines", type=Path, metavar="FOLDER", help="keep each run's, for Perfetto")

    waited = command(commands, "answer", "by the client's clock, under several settings",
                     repeated_job_options,
                     lambda asked: answer.benchmark(Case.of(asked), asked.repeats, asked.variants, asked.site,
                                                    asked.load_cases, asked.only_answer))
    waited.add_argument("--variants", nargs="+", default=["auto"], metavar="METHOD|KEY=VALUE,...",
                        help="they take turns on each matrix; a key is a setting, or `workers`")
    waited.add_argument("--site", help="in which the client runs; by default it is outside them all")
    waited.add_argument("--load-cases", nargs="+", type=int, default=[], metavar="COUNT")
    waited.add_argument("--only-answer", action="store_true", help="do not wait for the acknowledgement")

    patched = command(commands, "patches", "changes to a stored matrix, one over the other",
                      repeated_job_options,
                      lambda asked: patches.benchmark(Case.of(asked), asked.repeats, asked.shapes,
                                                      asked.chain, asked.link))
    patched.set_defaults(example="dam", n=16000)
    patched.add_argument("--shapes", nargs="*", default=["100+0", "100+100", "320+320"], metavar="ROWS+COLS")
    patched.add_argument("--chain", type=int, default=0, help="so many small patches follow, side by side")
    patched.add_argument("--link", type=int, default=12, help="the rows, and the columns, of each of those")

    later = command(commands, "held", "lu_factor and lu_solve, beside SciPy's", repeated_job_options,
                    lambda asked: held.benchmark(Case.of(asked), asked.repeats, asked.sizes, asked.ways,
                                                 asked.steps, asked.loads))
    later.set_defaults(example="dam")
    later.add_argument("--sizes", nargs="+", type=int, default=[], metavar="N", help="on one cluster")
    later.add_argument("--ways", nargs="+", default=["lu_solve", "scipy"], choices=held.WAYS)
    later.add_argument("--steps", type=int, default=10, help="dependent solves, after the first")
    later.add_argument("--loads", type=int, default=1000, help="unit loads in one call")

    desk = command(commands, "here", "solve --here, beside LAPACK; it needs no cluster and no root",
                   lambda parser: parser.add_argument("systems", nargs="+", metavar="EXAMPLE:N"),
                   lambda asked: here.benchmark(asked.systems, asked.repeats, asked.generated, asked.scratch))
    desk.add_argument("--repeats", type=int, default=1, help="each has a fresh matrix")
    desk.add_argument("--generated", action="store_true", help="with no file, and so without LAPACK")
    desk.add_argument("--scratch", type=Path, help="where the matrices go; default $TMPDIR")

    sent = command(commands, "computed", "CPU-seconds as a model, beside hmat-oss", repeated_job_options,
                   lambda asked: computed.benchmark(Case.of(asked), asked.repeats, asked.hmat, asked.alone))
    sent.add_argument("--hmat", nargs=2, type=float, default=[], metavar=("FINE", "ROUGH"), help="tolerances")
    sent.add_argument("--alone", action="store_true", help="without hmat-oss")
    sent.set_defaults(example="dam")

    relinked = command(commands, "stand-ins", "SciPy's LU, with LAPACK and with the stand-in",
                       repeated_job_options,
                       lambda asked: stand_ins.benchmark(Case.of(asked), asked.repeats, asked.sizes))
    relinked.set_defaults(example="dam", mbit=10000)
    relinked.add_argument("--sizes", nargs="+", type=int, default=[30, 1000, 4000, 16000, 32000], metavar="N")

    hindered = command(commands, "bad-links", "beside a bad link, a slow disk or a flapping site",
                       repeated_job_options,
                       lambda asked: bad_links.benchmark(Case.of(asked), asked.repeats, asked.faults,
                                                         asked.jobs, asked.dense_n, asked.notice))
    hindered.set_defaults(example="dam", n=16000, repeats=3)
    hindered.add_argument("--faults", nargs="+", default=list(bad_links.FAULTS), choices=bad_links.FAULTS)
    hindered.add_argument("--jobs", nargs="+", default=list(bad_links.JOBS), choices=bad_links.JOBS)
    hindered.add_argument("--dense-n", type=int, default=6000)
    hindered.add_argument("--notice", type=float, default=0, help="seconds from the fault to the first job")

    beside = command(commands, "peers", "beside HPL and ScaLAPACK", repeated_job_options,
                     lambda asked: compare.benchmark(Case.of(asked), asked.repeats, asked.only, asked.xhpl,
                                                     asked.baseline))
    beside.add_argument("--xhpl", type=Path, help="HPL's program, built with MPICH and OpenBLAS")
    beside.add_argument("--baseline", type=Path, help="an older farsolve program")
    beside.add_argument("--only", nargs="+", default=[], choices=compare.NAMES)

    sent = command(commands, "upload", "one client, through each interface", repeated_job_options,
                   lambda asked: upload.benchmark(Case.of(asked), asked.repeats, asked.alone, asked.only,
                                                  asked.baseline))
    sent.add_argument("--alone", action="store_true", help="send to a sink in place of a cluster")
    sent.add_argument("--only", nargs="+", default=[], metavar="WORD", help="names of interfaces, or parts")
    sent.add_argument("--baseline", type=Path, metavar="CHECKOUT", help="an older one, built, to alternate")
    spread = command(commands, "layouts", "a matrix from many processes, in each layout", cluster_options,
                     lambda asked: layouts.benchmark(Case.of(asked), asked.repeats, asked.grid))
    spread.add_argument("-n", type=int, default=12000)
    spread.add_argument("--repeats", type=int, default=5, help="the layouts take turns on one cluster")
    spread.add_argument("--grid", nargs=2, type=int, default=[2, 4], help="rows and columns of processes")
    command(commands, "formats", "reading each kind of file", job_options,
            lambda asked: formats.benchmark(Case.of(asked)))


def add_many_jobs(commands: Commands) -> None:
    many = command(commands, "burst", "12 mixed jobs, of orders n/4 to n", repeated_job_options,
                   lambda asked: burst.benchmark(Case.of(asked), asked.repeats, asked.clients, asked.ways,
                                                 asked.xhpl, asked.matrices))
    many.set_defaults(n=32000)
    many.add_argument("--clients", type=int, default=4, help="each is a user, and uploads one job at a time")
    many.add_argument("--ways", nargs="*", default=["farsolve"], choices=burst.WAYS)
    many.add_argument("--matrices", type=Path, help="where they go, if --scratch has no room for them")
    many.add_argument("--xhpl", type=Path, help="compare with one HPL run in each site, side by side")

    busy = command(commands, "beside-uploads", "other jobs while uploads fill the links", cluster_options,
                   lambda asked: beside_uploads.benchmark(Case.of(asked)))
    busy.add_argument("--n", type=int, default=Case.n, help="of each upload")

    small = command(commands, "crowd", "small jobs and load cases of many users", cluster_options,
                    lambda asked: crowd.benchmark(Case.of(asked), asked.users, asked.clients, asked.seconds,
                                                  asked.alone, asked.kill))
    small.add_argument("--users", type=int, default=40, help="the k-th sends 1/k as much as the first")
    small.add_argument("--clients", type=int, default=40, help="how many jobs are under way at once")
    small.add_argument("--seconds", type=float, default=60)
    small.add_argument("--alone", type=int, default=10, help="tiny jobs and load cases that go first, singly")
    small.add_argument("--kill", action="store_true", help="the coordinator, after a third of the time")
    small.add_argument("--seed", type=int, default=Case.seed)

    played = command(commands, "day", "a day's jobs, among faults", job_options,
                     lambda asked: day.benchmark(Case.of(asked), Day.of(asked), asked.records,
                                                 asked.estimates))
    Day.add_options(played)
    played.add_argument("--records", type=Path, metavar="FOLDER", help="keep the day's record and the logs")
    played.add_argument("--estimates", action="store_true", help="ask for one as each matrix arrives")

    hard = command(commands, "gallery", "every example family, beside LAPACK", method_options,
                   lambda asked: gallery.benchmark(Case.of(asked), asked.sizes, asked.families,
                                                   asked.clients))
    hard.set_defaults(rtt_ms="0")
    hard.add_argument("--sizes", nargs="+", type=gallery.Size.parse, default=gallery.SIZES, metavar="N:D,D")
    hard.add_argument("--families", nargs="+", default=[], metavar="NAME", help="default: all")
    hard.add_argument("--clients", type=int, default=4, help="how many families are under way at once")

    fit = command(commands, "model", "the scaling, predicted from measured runs",
                  lambda parser: parser.add_argument("runs", type=Path, metavar="RUNS.csv"),
                  lambda asked: model.benchmark(asked.runs, asked.commits, asked.plot))
    fit.add_argument("--commits", nargs="+", default=[], help="use only their runs")
    fit.add_argument("--plot", type=Path, metavar="FILE.png", help="draw strong and weak scaling")


def add_overheads(commands: Commands) -> None:
    idle = command(commands, "upkeep", "connections, CPU, etcd's load", job_options,
                   lambda asked: upkeep.benchmark(Case.of(asked), asked.sizes, asked.window, asked.rest,
                                                  asked.kill))
    idle.add_argument("--sizes", nargs="+", type=int, default=[], metavar="WORKERS")
    idle.add_argument("--window", type=float, default=15, help="seconds for which an idle cluster is watched")
    idle.add_argument("--rest", type=float, default=45, help="seconds before that, from the start or the job")
    idle.add_argument("--kill", action="store_true", help="a worker, a quarter of the way through the job")

    stored = command(commands, "history", "what stored jobs cost", cluster_options,
                     lambda asked: history.benchmark(Case.of(asked), sorted(asked.jobs), asked.window))
    stored.add_argument("--jobs", nargs="+", type=int, default=[3000], help="on one cluster, in turn")
    stored.add_argument("--window", type=float, default=10, help="seconds of idling that are measured")

    tabs = command(commands, "dashboard", "what open tabs cost", cluster_options,
                   lambda asked: dashboard.benchmark(Case.of(asked), asked.jobs, asked.absent_workers,
                                                     asked.window))
    tabs.set_defaults(workers=8)
    tabs.add_argument("--jobs", type=int, default=60, help="that are solved first")
    tabs.add_argument("--absent-workers", type=int, default=0, help="listed beside the real ones")
    tabs.add_argument("--window", type=float, default=15, help="seconds for each figure")


def provenance() -> str:
    """The command, without this machine's paths, and the commit."""
    words = [f".../{Path(word).name}" if word.startswith("/") else word for word in sys.argv[1:]]
    commit = subprocess.run(["git", "describe", "--always", "--dirty", "--exclude=*"], cwd=ROOT,
                            capture_output=True, text=True).stdout.strip()
    return f"```sh needs=time\nbench/run {shlex.join(words)}     # commit {commit or 'unknown'}\n```\n"


def main() -> int:
    parser = Parser("bench/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    for add in (add_single_jobs, add_many_jobs, add_overheads):
        add(commands)
    asked = parser.parse_args()

    heading = provenance()
    tables = [table for table in asked.run(asked) if table.rows]
    report = "\n".join(map(str, tables))
    print(report)
    if asked.write:
        with asked.write.open("a") as file:
            file.write(f"\n{heading}\n{report}")
    return 0 if all(table.passed for table in tables) else 1


sys.exit(main())
