"""One matrix, handed over by many processes in each layout, beside whole parts."""

import os
import statistics
import sys

from farsolve_lab import Running, program

from .case import TIMEOUT_S, Case
from .table import Table

LAYOUTS = {"parts": "rows in whole parts", "rows": "n/P rows", "columns": "n/P columns",
           "cyclic": "block-cyclic, in one call", "tiles": "block-cyclic, a tile at a time"}
PROGRAM = program().with_name("layouts_bench")


def benchmark(case: Case, repeats: int, grid: list[int]) -> list[Table]:
    if not PROGRAM.exists():
        raise SystemExit("First run scripts/build layouts_bench.")
    seconds: dict[str, list[float]] = {layout: [] for layout in LAYOUTS}
    processor_s: dict[str, list[float]] = {layout: [] for layout in LAYOUTS}
    megabytes = dict.fromkeys(LAYOUTS, 0)
    order, loads = list(LAYOUTS), []
    with case.cluster() as cluster:
        for repeat in range(repeats):
            for layout in order:
                reply = Running(PROGRAM, f"{layout}{repeat}", case.n, layout, *grid, config=cluster.config)
                took, held, used = reply.wait(TIMEOUT_S).checked().stdout.split()
                print(f"{layout}: {took} s", file=sys.stderr)
                seconds[layout].append(float(took))
                processor_s[layout].append(float(used))
                megabytes[layout] = max(megabytes[layout], int(held))
                loads.append(os.getloadavg()[0])
            order.append(order.pop(0))
    table = Table(f"n = {case.n:,} from {grid[0]} x {grid[1]} processes, {case.workers} workers, "
                  f"{case.rtt_ms} ms, {case.mbit:g} Mbit/s a pair, {repeats} runs; "
                  f"the machine's load was {min(loads):.0f} to {max(loads):.0f}")
    for layout, times in seconds.items():
        table.add({"layout": LAYOUTS[layout], "median s": f"{statistics.median(times):.2f}",
                   "range": f"{min(times):.2f} to {max(times):.2f}",
                   "times parts": f"{statistics.median(times) / statistics.median(seconds['parts']):.2f}",
                   "CPU s a GB": f"{statistics.median(processor_s[layout]) / case.matrix_bytes * 1e9:.2f}",
                   "library's MB": str(megabytes[layout])})
    return [table]
