"""The day's small jobs have left their matrices as caches of 512 bytes. A pinned matrix takes the disks over
half full, and is deleted. Its room does not come back until every worker has gone through all those
caches, one after another, at about five a second: minutes for some hundreds. Meanwhile a worker erases
nothing else, be it deleted, `--keep none` or a pin that has ended, and evicts nothing that is large.

Promises Q5 (`delete` frees data even on full disks), M2 and M6 (a pin leaves the disks about two minutes
after its time). The line for room counts on 20 s for an eviction (src/node/room/room_finder.hpp).

Cause: one fiber both collects and evicts (src/store/repair/garbage_collector.cpp). Its pass over the
caches goes from the oldest, however small, with several rounds to the voters for each, and does not end
or look at the hints until the disk has room (lines 155-170).

The control has the same pin and deletion on the same cluster, before the small jobs.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise

JOBS, DISK_MB, PATIENCE_S = 500, 120, 45


def store_small_jobs(lab):
    import farsolve

    def solve(number):
        a = np.random.default_rng(number).normal(size=(8, 8)) + 8 * np.eye(8)
        client.solve(a, np.ones(8), id=f"small{number}")

    with farsolve.Client(lab.config, progress=False) as client, ThreadPoolExecutor(8) as pool:
        list(pool.map(solve, range(JOBS)))


def free_mb(lab):
    return [
        node["disk_free_bytes"] / 2**20 for node in lab.ask("cluster")["nodes"] if node["role"] == "worker"
    ]


def seconds_until_deletion_frees_room(lab, model, name):
    lab.shape(rtt_ms="25-40")
    pins = []
    while max(free_mb(lab)) > DISK_MB / 2 - 2:
        pins.append(f"{name}{len(pins)}")
        lab.solve(model, id=pins[-1], keep="1h", timeout=120)
        time.sleep(3)
    time.sleep(5)
    before, began = sum(free_mb(lab)), time.monotonic()
    for pin in pins:
        lab.ask("delete", pin)
    size_mb = len(pins) * model.a.stat().st_size / 2**20
    while (freed := sum(free_mb(lab)) - before) < 2 * size_mb and time.monotonic() - began < PATIENCE_S:
        time.sleep(1)
    lab.shape(rtt_ms=0)
    print(
        (
            f"{time.monotonic() - began:.0f} s after deleting matrices of {size_mb:.0f} MB, the disks have"
            f" {freed:.0f} MB more"
        ),
        flush=True,
    )
    return time.monotonic() - began


def case():
    model = System.of(SCRATCH / "model", np.random.default_rng(1).normal(size=(2000, 2000)), np.ones(2000))
    with cluster({"disk_mb": DISK_MB, "encrypt": 0}, workers=6, sites=3) as lab:
        given(
            seconds_until_deletion_frees_room(lab, model, "first") < 25,
            "with no other jobs, a deletion frees the room soon",
        )
        store_small_jobs(lab)
        seconds = seconds_until_deletion_frees_room(lab, model, "second")
        promise(
            seconds < PATIENCE_S,
            f"beside {JOBS} small jobs, the room is back within {PATIENCE_S} s of the deletion",
        )


main(case)
