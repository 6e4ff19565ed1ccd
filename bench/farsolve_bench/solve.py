"""Tables of farsolve alone: healthy runs, and disturbed ones beside them."""

import statistics
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from farsolve_lab import Cluster, System
from farsolve_machines.estimate import compare

from .case import JOB, Case
from .disturbances import KINDS, Disturbance, Kind
from .load_cases import solve_load_cases
from .measurement import MB, Measurement, measure
from .table import Table


def _traffic(case: Case, run: Measurement) -> dict[str, str]:
    counts = {"upload (service)": run.job["wan_bytes"]["upload"], "upload (links)": run.upload_link_bytes,
              "solve (service)": run.job["wan_bytes"]["solve"], "solve (links)": run.solve_link_bytes}
    return {name: f"{count / case.matrix_bytes:.2f}" for name, count in counts.items()}


def _memory(case: Case, run: Measurement) -> dict[str, str]:
    peaks, share = run.worker_peak_bytes, case.matrix_bytes / case.workers
    return {"a worker's share": f"{share / MB:.0f}", "median worker": f"{statistics.median(peaks) / MB:.0f}",
            "largest worker": f"{max(peaks) / MB:.0f}", "1.5 × share + 400": f"{1.5 * share / MB + 400:.0f}",
            "client": f"{run.client_peak_bytes / MB:.0f}",
            "each worker": " ".join(f"{peak / MB:.0f}" for peak in peaks)}


def _estimated(run: Measurement) -> dict[str, str]:
    return compare(run.estimate, upload_s=run.job["seconds"]["upload"], solve_s=run.solve_s,
                   memory_mb=max(run.worker_peak_bytes) / MB, disk_mb=run.disk_bytes / MB)


def _harm(case: Case, run: Measurement, healthy: Measurement, kind: Kind) -> dict[str, str]:
    passed_s = run.seconds_to_pass_old_step()
    passed = f"{passed_s:.1f} s" if kind.straggles_from is None and passed_s is not None else ""
    recoveries = [f"{each['cause']}: from step {each['resumed_from_step']}, "
                  f"lost {each['lost_work_s'] or 0:.1f} s, took {each['recovery_s'] or 0:.1f} s"
                  for each in run.job["recoveries"]]
    return {**run.summary(case), "× healthy": f"{run.solve_s / healthy.solve_s:.2f}",
            "old step passed after": passed if run.disturbed_at else "(ended undisturbed)",
            "recoveries": "; ".join(recoveries)}


def _add_load_cases(table: Table, system: System, counts: Sequence[int], cluster: Cluster) -> None:
    first = cluster.status(JOB)
    first_s = first["seconds"]["solve"]
    precision = "fp64" if first["attempts"][-1]["precision"] == "fp64" else "auto"
    for count in counts:
        estimate = cluster.ask("estimate", first["n"], rhs_count=count)["precisions"][precision]
        run = solve_load_cases(cluster, JOB, system, count)
        solve_s = run.job["seconds"]["solve"]
        table.add({"right-hand sides": str(count), "solve": f"{solve_s:.2f}",
                   "estimate": f"{estimate['load_cases_s']:.2f}",
                   "× first solve": f"{solve_s / first_s:.2f}", "for the client": f"{run.client_s:.2f}",
                   "backward error (numpy)": f"{run.backward_error:.1e}"})


def benchmark(case: Case, repeats: int, disturbances: Sequence[str], fractions: Sequence[float],
              load_cases: Sequence[int], timelines: Path | None) -> list[Table]:
    times = Table(f"Seconds: {case}.")
    traffic = Table("Bytes between sites, as multiples of the matrix.")
    memory = Table("Peak resident memory, in MB.")
    estimates = Table("`farsolve estimate` on the fresh cluster, for what then happened.")
    reuse = Table("Seconds for new load cases on the stored matrix.")
    harm = Table("Disturbed runs, each beside the healthy run of the same matrix.")
    for repeat in range(1, repeats + 1):
        label = {"run": str(repeat)}
        with case.system(seed=repeat) as system:
            healthy = measure(case, system, afterwards=partial(_add_load_cases, reuse, system, load_cases),
                              timeline=timelines / f"healthy-{repeat}.json" if timelines else None,
                              estimate=True)
            times.add(label | healthy.summary(case))
            traffic.add(label | _traffic(case, healthy))
            memory.add(label | _memory(case, healthy))
            estimates.add(label | _estimated(healthy))
            for name in disturbances:
                kind = KINDS[name]
                for fraction in fractions if kind.straggles_from is None else [kind.straggles_from]:
                    run = measure(case, system, Disturbance(kind, fraction * healthy.solve_s, seed=repeat),
                                  timeline=timelines / f"{name}-{repeat}.json" if timelines else None)
                    what = {"what": name, "at": f"{fraction:.0%}"}
                    harm.add(label | what | _harm(case, run, healthy, kind))
    return [times, traffic, memory, estimates, reuse, harm]
