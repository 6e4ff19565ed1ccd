"""The peers and the arithmetic limit, on the cores and links that farsolve gets, in seconds."""

import functools
import itertools
import math
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from farsolve_lab import Cluster, Running

from .case import TIMEOUT_S, ROOT, Case

BLOCK = 256

ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # Otherwise ranks on one machine would talk through shared memory, around the links.
    "MPIR_CVAR_NOLOCAL": "1", "UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "wan0",
    # Large segments, and no handshake before a large message: each would cost a round trip.
    "UCX_RNDV_THRESH": "inf", "UCX_TCP_TX_SEG_SIZE": "256k", "UCX_TCP_RX_SEG_SIZE": "256k",
}


def install_mpi() -> None:
    subprocess.run([ROOT / "scripts/install", "mpich", "libmpich-dev", "libscalapack-mpich-dev"], check=True)


def _compile(name: str, compiler: str, *libraries: str) -> Path:
    program = ROOT / "build/peers" / name
    program.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run([compiler, "-std=c++20", "-O2", "-Wall", ROOT / f"bench/peers/{name}.cpp", "-o", program,
                    *libraries], check=True)
    return program


def grid(ranks: int, ranks_per_site: int) -> tuple[int, int]:
    """The squarest grid whose columns, and so whose panels, each lie inside one site."""
    rows = max(p for p in range(1, math.isqrt(ranks) + 1) if ranks_per_site % p == 0)
    return rows, ranks // rows


def _run_on(case: Case, cluster: Cluster, ranks: range, command: Sequence[object], folder: Path) -> str:
    """Runs an MPI program with consecutive ranks in each site, and returns what it printed."""
    info = cluster.info()
    launch = ["timeout", str(TIMEOUT_S), "mpiexec.mpich"]
    for rank in ranks:
        pin = ["taskset", "-c", str(info["worker_cores"][rank])] if case.pin else []
        site = info["sites"][rank * case.sites // case.workers]
        launch += ["-n", "1", *cluster.inside(site, [*pin, "stdbuf", "-oL", *command]), ":"]
    with subprocess.Popen(launch[:-1], cwd=folder, env=os.environ | ENVIRONMENT, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as mpi:
        printed = ""
        try:  # MPI_Finalize can hang over TCP, so stop at the result
            for line in mpi.stdout or []:
                printed += line
                if re.search("PASSED|FAILED", line):
                    break
        finally:
            mpi.terminate()
    return printed


def _verified_seconds(printed: str, pattern: str) -> float:
    found = re.search(pattern, printed, re.MULTILINE)
    if not found or "PASSED" not in printed:
        raise RuntimeError(f"the peer gave no verified answer:\n{printed}")
    return float(found[1])


def hpl_input(n: int, rows: int, columns: int) -> str:
    """HPL reads the first word of each line, by position."""
    def one(value: object, what: str) -> list[str]:
        return [f"1 how many: {what}", f"{value} {what}"]

    return "\n".join([
        "HPL beside farsolve", "", "HPL.out unused", "6 print to standard output",
        *one(n, "n"), *one(BLOCK, "block size"), "1 ranks go down the grid's columns",
        *one(rows, "grid rows"), f"{columns} grid columns", "16.0 residual threshold",
        *one(2, "right-looking panels"), *one(4, "narrowest recursive panel"), *one(2, "parts per recursion"),
        *one(1, "Crout recursion"), *one(1, "modified ring broadcast"), *one(1, "look-ahead depth"),
        "2 mixed swapping", "64 swapping threshold", "0 L1 transposed", "0 U transposed", "1 equilibration",
        "8 alignment", ""])


def hpl_on(case: Case, cluster: Cluster, xhpl: Path, n: int, ranks: range) -> float:
    with case.folder() as folder:
        (folder / "HPL.dat").write_text(hpl_input(n, *grid(len(ranks), case.workers // case.sites)))
        printed = _run_on(case, cluster, ranks, [xhpl.resolve()], folder)
    return _verified_seconds(printed, r"^WC\S+(?:\s+\d+){4}\s+([\d.]+)")


def hpl(case: Case, xhpl: Path, one_site: bool = False) -> float:
    ranks = range(case.workers // case.sites if one_site else case.workers)
    with case.cluster(wan_only=True) as cluster:
        return hpl_on(case, cluster, xhpl, case.n, ranks)


@functools.cache
def pdgesv_program() -> Path:
    install_mpi()
    return _compile("pdgesv", "mpicxx.mpich", "-lscalapack-mpich", "-lopenblas")


def scalapack(case: Case) -> float:
    program = pdgesv_program()
    command = [program, case.n, BLOCK, *grid(case.workers, case.workers // case.sites)]
    with case.cluster(wan_only=True) as cluster:
        printed = _run_on(case, cluster, range(case.workers), command, program.parent)
    return _verified_seconds(printed, r"^pdgesv ([\d.]+) s")


def widest_kernels() -> list[str]:
    """Debian's OpenBLAS does not know the newest processors, and would leave their widest units idle."""
    return ["OPENBLAS_CORETYPE=SkylakeX"] * ("avx512vl" in Path("/proc/cpuinfo").read_text())


def hmat_report(example: str, n: int, seed: int, *tolerances: float) -> str:
    """The whole job, from the example model, on one core."""
    subprocess.run([ROOT / "scripts/install", "libhmat-oss-dev"], check=True)
    subprocess.run(["cmake", "-B", "build"], cwd=ROOT, check=True, stdout=subprocess.DEVNULL)
    subprocess.run([ROOT / "scripts/build", "hmat_bench"], check=True, stdout=subprocess.DEVNULL)
    run = Running("env", "OPENBLAS_NUM_THREADS=1", "LAPACKE_NANCHECK=0", *widest_kernels(),
                  ROOT / "build/bin/hmat_bench", example, n, seed, *tolerances)
    return run.wait(TIMEOUT_S).checked().stdout


def hmat(case: Case, seed: int) -> float:
    return _verified_seconds(hmat_report("dam", case.n, case.seed + seed), r"^hmat-oss ([\d.]+) s")


def arithmetic_limit(case: Case) -> float:
    """The factorisation's arithmetic at the FP64 GEMM rate of all the workers' cores running at once."""
    program = _compile("gemm_rate", "g++", "-lopenblas")
    cores = itertools.islice(itertools.cycle(sorted(os.sched_getaffinity(0))), case.workers)
    meters = [Running("env", "OPENBLAS_NUM_THREADS=1", "taskset", "-c", core, program) for core in cores]
    return case.flops / sum(float(meter.wait().checked().stdout) for meter in meters)
