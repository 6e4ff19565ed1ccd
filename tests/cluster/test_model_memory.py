"""A model that needs more memory than some of the workers can give it."""

import re
import subprocess
from pathlib import Path

import numpy as np
from common import NewCluster
from test_computed import commit

from farsolve_lab import Cluster, program, wait_until

SOURCE = """
#include <farsolve_model.h>
#include <stdlib.h>
char* table;
int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model) {
  model->n = 1200;
  return !(table = calloc(330 << 20, 1));
}
void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out) {
  for (int64_t i = 0; i < row_count; ++i)
    for (int64_t j = 0; j < col_count; ++j) *out++ = 4.0 * (rows[i] == cols[j]) + table[rows[i]];
}
"""


def build_model(source: str, scratch: Path) -> None:
    package = program().parents[1] / "lib/pkgconfig/farsolve-model.pc"
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", package], text=True).split()
    (scratch / "model.c").write_text(source)
    subprocess.run(["cc", "-static", scratch / "model.c", *flags, "-o", scratch / "model"], check=True)


def shrink(cluster: Cluster, memory_mb: int, *names: str) -> None:
    small = [cluster.node(name) for name in names]
    for worker in small:
        file = Path(worker.config)
        file.write_text(re.sub(r"memory_mb = \d+", f"memory_mb = {memory_mb}", file.read_text()))
    cluster.restart(*(worker.name for worker in small))

    def all_know() -> bool:
        views = [cluster.ask("cluster", via=worker.name)["nodes"] for worker in cluster.nodes("worker")]
        return all(sum(node["state"] == "live" and node.get("memory_bytes") == memory_mb << 20
                       for node in view) == len(names) for view in views)

    wait_until(all_know, "the small workers to be listed", 120)


def test_a_minority_of_small_workers_fails_no_model(new_cluster: NewCluster, scratch: Path) -> None:
    build_model(SOURCE, scratch)
    np.save(scratch / "b.npy", np.ones(1200))
    cluster = new_cluster(rtt_ms=0, settings={"memory_mb": 4000})
    shrink(cluster, 1200, "worker3", "worker5", "worker6")
    for via in ("worker1", "worker5"):
        cluster.ask("submit", "--model", scratch / "model", scratch / "b.npy", id=via, via=via,
                    panel_width=200)
        assert cluster.ask("wait", via)["state"] == "solved"


def test_a_model_that_outgrows_two_unlike_workers_fails(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=2, rtt_ms=0, settings={"memory_mb": 1200})
    shrink(cluster, 1199, "worker1")
    assert commit(cluster, "greedy", "900 gorge-midway").status == 200
    assert "refused memory" in cluster.watch("greedy", lambda job: job["state"] == "failed")["reason"]
