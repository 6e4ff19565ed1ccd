"""A model's matrix has only entries that its program has written."""

import os
import subprocess

import farsolve
import numpy as np
import pytest
from common import ROOT

# One unknown is held fixed, so its row has only a diagonal entry. The parameter 1 writes that row's zeros.
HELD_UNKNOWN = """
#include <farsolve_model.h>
#include <stdlib.h>

static int writes_zeros;

int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model) {
  model->n = atol(data), writes_zeros = parameter;
  return 0;
}

void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out) {
  for (int64_t i = 0; i < row_count; ++i)
    for (int64_t j = 0; j < col_count; ++j, ++out) {
      if (rows[i] != model->n / 2 + 7 || rows[i] == cols[j]) *out = 1 / (0.1 + labs(rows[i] - cols[j]));
      else if (writes_zeros) *out = 0;
    }
}
"""


def test_entries_that_a_model_leaves_unwritten_are_not_taken_from_other_rows(cluster, scratch):
    (scratch / "model.c").write_text(HELD_UNKNOWN)
    environment = os.environ | {"PKG_CONFIG_PATH": ROOT / "build/lib/pkgconfig"}
    subprocess.run("cc -static model.c $(pkg-config --cflags --libs farsolve-model) -o model", shell=True,
                   cwd=scratch, env=environment, check=True)

    def held_unknown(n, writes_zeros):
        (scratch / "data").write_text(str(n))
        model = farsolve.Model(scratch / "model", scratch / "data", writes_zeros)
        return farsolve.Client(cluster.config).solve(model, np.ones(n))[n // 2 + 7]

    assert held_unknown(60, True) == pytest.approx(0.1)
    for n in 60, 30, 128:
        with pytest.raises(farsolve.JobFailed, match="left it unwritten"):
            held_unknown(n, False)
