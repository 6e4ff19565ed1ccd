"""Photographs the dashboard of a real local cluster, in which one worker is slowed and another is killed."""

import argparse
import tempfile
from pathlib import Path

from farsolve_lab import Cluster, System
from farsolve_lab.browser import Browser
from farsolve_machines.pauses import slowed

from .case import ROOT

WORKERS = 16
# Narrow panels make a job of this size last long enough to be looked at.
RUNNING = {"id": "arch-dam", "panel_width": 16, "label": "Reservoir full, winter"}
WAITING = [("bob", "viaduct-wind", "bridge", 5000), ("cleo", "spillway", "dam", 7000),
           ("bob", "pier-4", "bridge", 4000)]


def submit_jobs(cluster: Cluster, folder: Path) -> None:
    users = {name: cluster.add_user(name) for name in ("ada", "bob", "cleo")}
    users["cleo"].solve(System.example(folder / "first", "bridge", 2000), id="footbridge")
    systems = [System.example(folder / job_id, example, n) for _, job_id, example, n in WAITING]
    users["ada"].submit(System.example(folder / "dam", "dam", 9000), **RUNNING)
    for (user, job_id, _, _), system in zip(WAITING, systems):
        users[user].submit(system, id=job_id, panel_width=32)


def photograph(cluster: Cluster, browser: Browser, output: Path) -> None:
    job_id = f"ada/{RUNNING['id']}"
    coordinator = cluster.ask("cluster")["coordinator"]
    viewed, *_, slow, _, _, _, _, killed = (name for name in cluster.workers() if name != coordinator)
    browser.open(cluster.ask("dashboard", via=viewed, sign_in=True)["address"])
    browser.click(f".queue a[title='{job_id}']")
    cluster.kill(killed)
    browser.wait_for(".recoveries", killed)
    with slowed(cluster.node(slow).pid, stop_s=0.025):
        cluster.watch(job_id, lambda job: job["step"] > job["steps"] // 3, timeout_s=300, every_s=1)
        browser.wait_for(".trouble.straggling", f"{slow} at ")
        browser.photograph(output / "dashboard.png")
    browser.prefer("dark")
    browser.wait_for(".accuracy", "under", timeout_s=300)
    browser.wait_for(".timeline .lanes")
    browser.photograph(output / "dashboard-dark.png")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, default=ROOT / "docs")
    output = parser.parse_args().output
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch) / "cluster") as cluster:
        cluster.up(workers=WORKERS, settings={"max_running_jobs": 1})
        with Browser() as browser:
            submit_jobs(cluster, Path(scratch))
            photograph(cluster, browser, output)


if __name__ == "__main__":
    main()
