"""The audit's command line. `load` and `final` import nothing but the standard library."""

import argparse
import os
import sys
import time
from pathlib import Path

from .load import Load
from .office import Office


def _office(arguments: argparse.Namespace) -> Office:
    return Office(arguments.program, Path(os.environ["FARSOLVE_CONFIG"]), arguments.folder)


def _load(arguments: argparse.Namespace) -> Load:
    return Load(arguments.seed, arguments.clients, arguments.max_n)


def load(arguments: argparse.Namespace) -> int:
    """Adds users to the cluster in FARSOLVE_CONFIG, an admin's file, and records them at work."""
    with _office(arguments).working(_load(arguments), arguments.heavy_n):
        time.sleep(arguments.seconds)
    return 0


def final(arguments: argparse.Namespace) -> int:
    """Once all faults have healed, waits for every job in the history and reads it again."""
    _office(arguments).finish(arguments.patience, arguments.readers, arguments.left_down)
    return 0


def check(arguments: argparse.Namespace) -> int:
    """Checks the histories of `load` against the promises. Needs numpy and the program, but no cluster."""
    from .checker import check_office

    verdict = check_office(arguments.folder, arguments.program, arguments.faults, arguments.max_lost_work_s)
    print(verdict)
    return 1 if verdict.violations else 0


def storm(arguments: argparse.Namespace) -> int:
    """Does all of it on a local cluster in FOLDER/cluster, with random faults. Needs root."""
    from farsolve_lab import Cluster

    from . import storm

    with Cluster(arguments.folder / "cluster", arguments.program) as cluster:
        cluster.up(workers=arguments.workers)
        verdict = storm.storm(cluster, arguments.folder, _load(arguments), arguments.seconds, arguments.only)
    print(verdict)
    return 1 if verdict.violations else 0


def soak(arguments: argparse.Namespace) -> int:
    """Records several users of a local cluster under aimed faults, and checks the record. Needs root.

    Exits 1 if a promise is broken, and 2 if the run itself went wrong.
    """
    _prepare_soak(arguments)
    from .soak import check, run

    plan = run.Plan(arguments.profile, arguments.seed, arguments.seconds, arguments.only, arguments.stories,
                    arguments.once, arguments.ignore_syncs, arguments.patience)
    if plan.mistakes() or arguments.folder.exists():
        print("unknown:" if plan.mistakes() else f"{arguments.folder} exists", *plan.mistakes())
        return 2
    went_well = run.soak(arguments.folder.resolve(), plan)
    broken = check.main(arguments.folder)
    return broken if went_well else 2


def recheck(arguments: argparse.Namespace) -> int:
    """Checks the record of a soak again."""
    _prepare_soak(arguments)
    from .soak import check, forge

    return (forge if arguments.forged else check).main(arguments.folder)


def _prepare_soak(arguments: argparse.Namespace) -> None:
    os.environ["FARSOLVE_PROGRAM"] = str(arguments.program)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")


def _soak_options(command: argparse.ArgumentParser) -> None:
    command.add_argument("--profile", choices=("default", "small", "grind", "light"), default="default")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--seconds", type=float, default=600, help="after which no fault begins")
    command.add_argument("--only", nargs="+", metavar="FAULT", help="these faults, or groups of them")
    command.add_argument("--stories", nargs="+", metavar="STORY", help="these special ones, or none")
    command.add_argument("--once", action="store_true", help="each fault once, in the order given")
    command.add_argument("--patience", type=float, default=420, help="seconds for all jobs to end")
    command.add_argument("--ignore-syncs", action="store_true", help="plant a bug for power_cut to find")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/audit", description="See tests/audit/README.md.")
    commands = parser.add_subparsers(required=True)
    built = os.environ.get("FARSOLVE_PROGRAM") or Path(__file__).parents[3] / "build/bin/farsolve"
    for run in (load, final, check, storm, soak, recheck):
        command = commands.add_parser(run.__name__, help=run.__doc__, description=run.__doc__)
        command.set_defaults(run=run)
        command.add_argument("folder", type=Path, help="holds the history and the answers")
        command.add_argument("--program", type=lambda path: Path(path).absolute(), default=built)
        if run in (load, storm):
            command.add_argument("--seconds", type=float, default=180)
            command.add_argument("--seed", type=int, default=Load.seed)
            command.add_argument("--clients", type=int, default=Load.clients)
            command.add_argument("--max-n", type=int, default=Load.max_n)
        if run is load:
            command.add_argument("--heavy-n", type=int, default=14000, help="the heavy user's largest order")
        if run is final:
            command.add_argument("--patience", type=float, default=600, help="seconds for all jobs to end")
            command.add_argument("--readers", type=int, default=3, help="workers to read each result through")
            command.add_argument("--left-down", nargs="+", default=[], metavar="WORKER")
        if run is check:
            command.add_argument("--faults", type=Path, help="by default FOLDER/faults.jsonl, if it exists")
            command.add_argument("--max-lost-work-s", type=float, default=600)
        if run is storm:
            command.add_argument("--workers", type=int, default=8)
            command.add_argument("--only", nargs="+", metavar="KIND", help="inject only these faults")
        if run is soak:
            _soak_options(command)
        if run is recheck:
            command.add_argument("--forged", action="store_true", help="falsify it for each rule in turn")
    return parser


if __name__ == "__main__":
    parsed = _parser().parse_args()
    sys.exit(parsed.run(parsed))
