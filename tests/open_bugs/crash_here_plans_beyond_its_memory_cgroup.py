"""Under a memory cgroup, --here counts neither the group's other processes nor its own threads, and so
outgrows the limit.

The kernel would kill the group's largest process, which may be the caller's Python. docs/here.md promises
exit 2. No cgroup is made: a preloaded library shows the program a limit of 400 MiB, and 64 cores, as a
container with a CPU quota does.
"""

import os
import subprocess
import time
from contextlib import suppress

import numpy as np
from case import SCRATCH, given, main, program, promise

LIMIT, N = 400, 6000
MOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
FILE* fopen64(const char* path, const char* mode) {
  FILE* (*real)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  return real(strncmp(path, "/sys/fs/cgroup", 14) ? path:strrchr(path, '/') + 1, mode);
}
int sched_getaffinity(pid_t process, size_t size, cpu_set_t* set) {
  CPU_ZERO_S(size, set);
  for (int k = 0; k < atoi(getenv("CORES")); ++k) CPU_SET_S(k, size, set);
  return 0;
}
"""


def solve(cores, others):
    """Returns the exit code, and the peak of its anonymous memory in MiB."""
    for name, text in {
        "memory.max": LIMIT << 20,
        "memory.limit_in_bytes": LIMIT << 20,
        "memory.current": others << 20,
        "memory.usage_in_bytes": others << 20,
        "memory.stat": f"anon {others << 20}\nrss {others << 20}\ntotal_rss {others << 20}",
        "cpu.max": "100000 100000",
        "cpu.cfs_quota_us": 100000,
        "cpu.cfs_period_us": 100000,
    }.items():
        (SCRATCH / name).write_text(f"{text}\n")
    run = subprocess.Popen(
        [program(), "solve", "--here", "A.npy", "b.npy", "-o", "x.npy"],
        stdout=subprocess.DEVNULL,
        env=os.environ | {"LD_PRELOAD": "./mock.so", "CORES": str(cores), "OPENBLAS_NUM_THREADS": "1"},
    )
    peak = 0
    while run.poll() is None:
        with suppress(OSError, IndexError), open(f"/proc/{run.pid}/status") as status:
            peak = max(peak, int(status.read().split("RssAnon:")[1].split()[0]) >> 10)
        time.sleep(0.02)
    return run.returncode, peak


def case():
    os.chdir(SCRATCH)
    (SCRATCH / "mock.c").write_text(MOCK)
    subprocess.run("gcc -shared -fPIC mock.c -o mock.so".split(), check=True)
    random = np.random.default_rng(1)
    np.save("A.npy", random.standard_normal((N, N))), np.save("b.npy", np.ones(N))
    code, peak = solve(1, 0)
    given(code == 0 and peak < LIMIT, f"alone, on one core: exit {code}, {peak} MiB")
    for what, cores, others in ("beside a Python that holds A in 299 MiB", 1, 299), (
        "64 cores, quota of one",
        64,
        0,
    ):
        code, peak = solve(cores, others)
        promise(peak + others <= LIMIT, f"{what}: exit {code}, {peak + others} MiB of {LIMIT}")


main(case)
