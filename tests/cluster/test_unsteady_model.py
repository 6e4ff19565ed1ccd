"""A model whose entries differ from one process to the next."""

from pathlib import Path

import numpy as np
from common import NewCluster
from test_model_memory import build_model

SOURCE = """
#include <farsolve_model.h>
#include <sys/auxv.h>
int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model) {
  model->n = 200;
  return 0;
}
void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out) {
  const double drawn = 1e-10 * *(const uint32_t*)getauxval(AT_RANDOM);
  for (int64_t i = 0; i < row_count; ++i)
    for (int64_t j = 0; j < col_count; ++j) *out++ = 4.0 * (rows[i] == cols[j]) + (rows[i] == 101) * drawn;
}
"""


def test_a_row_that_differs_between_processes_fails_its_job(new_cluster: NewCluster, scratch: Path) -> None:
    build_model(SOURCE, scratch)
    np.save(scratch / "b.npy", np.ones(200))
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"threads": 1})
    for _ in range(30):  # a sample of the rows may have that one
        reply = cluster.run("solve", "--model", scratch / "model", scratch / "b.npy", "-o", scratch / "x.npy")
        assert reply.code != 0 and "not deterministic" in reply.stderr
