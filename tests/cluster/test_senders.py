"""The quick ways to send a matrix give the same parts as the plain one."""

import hashlib
import threading
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from common import new_id
from tap import Tap

from farsolve_lab import Cluster, System, issued

pytestmark = pytest.mark.usefixtures("configured")
N = 1531  # its parts are hashed together, and nothing divides evenly


@pytest.mark.parametrize("order, dtype", [("C", float), ("F", complex)])
def test_an_array_that_is_solved_in_one_call_is_the_job_of_its_file_and_of_its_rows(
        cluster: Cluster, scratch: Path, order: str, dtype: type) -> None:
    random, job_id, kind = np.random.default_rng(), new_id(), c.COMPLEX if dtype is complex else c.REAL
    a = np.array(random.standard_normal((N, N)) * (1 + 2j if dtype is complex else 1), order=order)
    b = random.standard_normal(N).astype(dtype)
    job, x = c.Job(job_id, N, kind), b.copy()
    for wrong, complaint in ((a[1:], x, x), "the array is"), ((a, x, x[1:]), "b's shape"):
        with pytest.raises(c.Refusal, match=f"^{c.INVALID}: .*{complaint}"):
            c.call("solve", job.handle, *wrong)
    c.call("solve", job.handle, a, x, x)
    np.testing.assert_allclose(a @ x, b, rtol=0, atol=1e-8)
    assert cluster.submit(System.of(scratch, a, b), id=job_id)["state"] == "solved"
    by_rows = c.Job(job_id, N, kind)
    for first in range(0, N, 5):
        by_rows.put(first, 0, a[first:first + 5])
    np.testing.assert_array_equal(by_rows.solve(b, dtype), x)

    a[N - 1, 2] += 1
    with pytest.raises(c.Refusal, match=f"^{c.CONFLICT}: "):
        c.call("solve", job.handle, a, b, x)
    with pytest.raises(c.Refusal, match=f"^{c.CONFLICT}: "):
        job.result(x)


def test_a_large_block_in_column_order_is_sent_where_it_lies(cluster: Cluster, scratch: Path) -> None:
    n, job_id = 5900, new_id()
    a = np.lib.format.open_memmap(scratch / "A.npy", "w+", float, (n, n), fortran_order=True)  # sparse
    a[:, ::600] = np.random.default_rng().standard_normal((n, 10))
    job = c.Job(job_id, n, c.REAL, run=issued(job_id))
    a[n - 1, 4000] = np.nan
    with pytest.raises(c.Refusal, match=f"NaN at row {n - 1}, column 4000"):
        job.put(3, 0, a[3:])
    assert float(job.get("fraction")) == 0
    a[n - 1, 4000] = 1
    job.put(3, 0, a[3:])
    job.close()
    assert cluster.ask("upload", scratch / "A.npy", id=job_id, n=n,
                       run=issued(job_id))["sent"] == 1  # the first
    cluster.ask("delete", job_id)


@pytest.mark.parametrize("kind, most", [("float32", 0.51), ("blocks", 0.45), ("negated blocks", 0.45)])
def test_zeros_and_singles_travel_at_their_own_size_and_keep_their_digests(
        cluster: Cluster, scratch: Path, kind: str, most: float) -> None:
    a = np.random.default_rng().standard_normal((640, 640))
    if kind == "float32":
        a = a.astype("f4")
    else:
        a *= np.equal.outer(np.arange(640) // 200, np.arange(640) // 200)
        a = -(a + 0.0) if kind == "negated blocks" else a + 0.0
    with Tap(cluster, scratch) as tap:
        threading.Thread(target=tap.serve_forever, daemon=True).start()
        x = tap.client.solve(a, np.ones(640), entry_error=0)
        tap.shutdown()
    np.testing.assert_allclose(a @ x, 1, rtol=0, atol=1e-8)
    assert tap.bytes_of_parts < most * 8 * a.size
    assert {path.partition("sha256=")[2][:64] for path in tap.parts} == {
        hashlib.sha256(rows.astype("f8")).hexdigest() for rows in np.split(a, 32)}


def test_a_generated_system_is_the_job_of_its_files(cluster: Cluster, scratch: Path) -> None:
    system, job_id = System.example(scratch, "dam", N, 3), new_id()
    cluster.ask("solve", "-o", scratch / "generated.npy", example="dam", n=N, seed=3, id=job_id)
    assert cluster.submit(system, id=job_id)["state"] == "solved"
    assert cluster.run("submit", system.a, system.b, example="dam", n=N).code == 2
