"""A worker uses no more threads than it is given, whichever build of OpenBLAS it finds."""

import os
import subprocess
from pathlib import Path

import pytest
from common import Example, NewCluster
from test_lapack import run

from farsolve_lab import program


def test_the_program_starts_no_thread_of_openblas_and_keeps_its_cores(scratch: Path) -> None:
    """Each such thread would try for ever to map 128 MiB."""
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "64"}
    for _ in range(10):
        subprocess.run(["prlimit", f"--as={330 << 20}", program(), "--version"], env=environment, timeout=60,
                       check=True)
    os.mkfifo(config := scratch / "client.toml")  # which opens once the program reads it
    environment["FARSOLVE_CONFIG"] = str(config)
    with subprocess.Popen([program(), "list"], env=environment) as client, config.open("w"):
        cores = os.sched_getaffinity(client.pid)
        client.kill()
    assert cores == os.sched_getaffinity(0)


def test_every_thread_limits_openmp_before_it_multiplies(new_cluster: NewCluster, example: Example,
                                                         scratch: Path,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    # Like the OpenMP build, it goes by the calling thread's limit. It leaves a file for each limit.
    (scratch / "openmp.c").write_text("""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <sys/stat.h>
        static __thread int limit;
        void omp_set_num_threads(int threads) { limit = threads; }
        #define GEMM(name, T) \\
          void name(int o, int s, int t, int m, int n, int k, T alpha, T* a, int la, T* b, int lb, T beta, \\
                    T* c, int lc) { \\
            mknod(limit == 1 ? SEEN "/one" : SEEN "/all", S_IFREG | 0600, 0); \\
            ((typeof(&name))dlsym(RTLD_NEXT, #name))(o, s, t, m, n, k, alpha, a, la, b, lb, beta, c, lc); \\
          }
        GEMM(cblas_sgemm, float) GEMM(cblas_dgemm, double)""")
    run(scratch, f"""mkdir seen; cc -shared -fPIC -DSEEN='"{scratch}/seen"' openmp.c -o openmp.so""")
    system = example("random", 600)
    monkeypatch.setenv("LD_PRELOAD", str(scratch / "openmp.so"))
    new_cluster(workers=4, settings={"threads": 1}).solve(system)
    assert [each.name for each in (scratch / "seen").iterdir()] == ["one"]
