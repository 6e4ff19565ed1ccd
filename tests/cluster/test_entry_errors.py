"""The errors of A's and b's entries reach the verdict on every path, and no verdict serves other errors."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import WAYWARD, new_id

import farsolve
from farsolve_lab import Cluster, System
from farsolve_lab.system import Array

pytestmark = [pytest.mark.usefixtures("configured"), pytest.mark.filterwarnings("ignore")]


def floating(n: int) -> Array:
    springs = np.triu(np.random.default_rng(n).uniform(1, 10, (n, n)), 1)
    springs += springs.T
    return np.asarray(np.diag(springs.sum(1)) - springs)


def ill_conditioned(n: int) -> Array:
    u, v = (np.linalg.qr(each)[0] for each in np.random.default_rng(1).standard_normal((2, n, n)))
    return np.asarray(u * np.logspace(0, -8.4, n) @ v)


def state_of(job: farsolve.Job) -> str:
    job.wait()
    return job.status().state


@pytest.mark.parametrize("stated", [2e-16, 1e-13])
def test_what_was_stated_earlier_does_not_hide_the_rounding_of_a_later_b(
        cluster: Cluster, stated: float) -> None:
    a = ill_conditioned(100)
    base = farsolve.submit(a, b := a.sum(axis=1), entry_error=stated)
    base.wait()
    for solve in base.solve, farsolve.Client(cluster.config).lu_attach(base.id).solve:
        assert np.allclose(solve(b), 1, atol=1e-5)
        with pytest.raises(np.linalg.LinAlgError):
            solve(b.astype("f4"))


def test_a_stated_error_does_not_hide_a_coarser_one() -> None:
    assert state_of(farsolve.submit(floating(60).round(3), np.eye(60)[0], entry_error=1e-12)) == "failed"
    single = farsolve.submit(np.eye(3, dtype="f4"), np.ones(3), entry_error=1e-12)
    assert single.status().entry_error == 2.0**-23


def test_what_was_stated_earlier_does_not_vouch_for_a_patch() -> None:
    a, b, rows = floating(60), np.eye(60)[-1], np.arange(10)
    held = a + 100 * np.diag(np.arange(60) < 10)
    base = farsolve.submit(held, b, entry_error=2e-16)
    assert np.allclose(base.solve(b, rows=(rows, held[rows].round(5))), np.linalg.solve(held, b))
    assert state_of(base.submit(b, rows=(rows, a[rows].round(5)))) == "failed"


def test_a_patch_inherits_a_stated_error_unless_it_states_its_own() -> None:
    base = farsolve.submit(np.eye(3), np.ones(3), entry_error=1e-3)
    for stated, taken in (None, 1e-3), (1e-12, 1e-12):
        patched = base.submit(np.ones(3), rows=([0], np.ones((1, 3))), entry_error=stated)
        assert patched.status().entry_error == taken


def test_a_few_rounded_rows_of_a_patch_do_not_decide_x() -> None:
    a = ill_conditioned(40)
    base = farsolve.submit(a, b := a.sum(axis=1))
    assert state_of(base.submit(b, rows=([0, 1, 2], a[:3]))) == "solved"
    assert state_of(base.submit(b, rows=([0, 1, 2], a[:3].round(6)))) == "failed"


@pytest.mark.parametrize("n, exact", [(40, 10), (600, 120)])
def test_exact_lines_of_a_patch_do_not_hide_its_rounded_columns(n: int, exact: int) -> None:
    a = ill_conditioned(n)
    base = farsolve.submit(a, b := a.sum(axis=1))
    rows, cols = np.arange(exact), np.arange(n - 5, n)
    assert state_of(base.submit(b, rows=(rows, a[rows]), cols=(cols, a[:, cols]))) == "solved"
    assert state_of(base.submit(b, rows=(rows, a[rows]), cols=(cols, a[:, cols].round(7)))) == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="digits count only where most are short")
def test_exact_columns_of_a_patch_do_not_hide_its_rounded_ones() -> None:
    a, cols = ill_conditioned(100), np.arange(20)
    base = farsolve.submit(a, b := a.sum(axis=1))
    assert state_of(base.submit(b, cols=(cols, np.c_[a[:, :18], a[:, 18:20].round(7)]))) == "failed"


def test_an_exact_row_does_not_hide_the_rounding_of_the_others() -> None:
    a, b = floating(80), np.eye(80)[0]
    base = farsolve.submit(np.trunc(a * 1e4) / 1e4, b)
    assert state_of(base) == state_of(base.submit(b, rows=([5], a[5:6]))) == "failed"


@pytest.mark.parametrize("header", ["", "array real general\n60 1", "coordinate real general\n60 1 60"])
def test_loads_in_text_have_the_error_of_their_digits(cluster: Cluster, scratch: Path, header: str) -> None:
    system = System.of(scratch, a := ill_conditioned(60), b := a.sum(axis=1))
    for digits, code in (17, 0), (6, 1):
        lines = [f"{f'{i} 1 ' * ('coordinate' in header)}{load:.{digits - 1}e}\n"
                 for i, load in enumerate(b, 1)]
        file = scratch / ("b.mtx" if header else "b.csv")
        file.write_text(f"%%MatrixMarket matrix {header}\n" * bool(header) + "".join(lines))
        assert cluster.run("solve", system.a, file, output=system.x).code == code
    assert np.allclose(np.load(system.x), 1, atol=1e-5)


@pytest.mark.parametrize("size, form, code", [(5e6, "%.5e", 1), (5e6, "%g", 1), (1, "%.5e %.17e", 1),
                                              (5e5, "%.17e", 0), (5e5, "%.0f", 0)])
def test_neither_units_nor_other_load_cases_hide_the_digits_of_loads(
        cluster: Cluster, scratch: Path, size: float, form: str, code: int) -> None:
    t = np.linspace(0, 1, 100)
    a = size * (np.exp(-(t[:, None] - t)**2) / 100 + 1e-7 * np.eye(100))
    system, b = System.of(scratch, a, t), np.c_[a.sum(axis=1), a.sum(axis=1)]
    np.savetxt(scratch / "b.txt", b if code else b.round(), form)
    assert cluster.run("solve", system.a, scratch / "b.txt", output=system.x).code == code


def test_loads_in_six_digits_that_are_whole_numbers_do_not_decide_x_in_silence(scratch: Path) -> None:
    """They are the very numbers of exact whole loads, which must be solved."""
    t = np.linspace(0, 1, 100)
    a = 5e5 * (np.exp(-(t[:, None] - t)**2) / 100 + 1e-7 * np.eye(100))
    np.savetxt(scratch / "b.txt", a.sum(axis=1), "%.5e")
    assert np.array_equal(np.loadtxt(scratch / "b.txt"), a.sum(axis=1).round())
    with pytest.warns(Warning, match="can be trusted only if the entries are good to"):
        farsolve.solve(a, scratch / "b.txt")


def test_a_load_case_that_shares_passes_keeps_its_own_verdict() -> None:
    refused = farsolve.submit(floating(700).round(1), b := np.eye(700)[0])
    assert state_of(refused) == "failed"
    vouched = refused.submit(b, entry_error=2e-16)
    assert state_of(vouched) == "solved"
    lenders = [vouched if i % 4 else refused for i in range(1, 25)]
    with ThreadPoolExecutor(12) as pool:
        jobs = list(pool.map(lambda i: lenders[i].submit(b * (i + 1)), range(len(lenders))))
    assert [state_of(job) for job in jobs] == [state_of(lender) for lender in lenders]


def test_an_exact_markov_chain_of_which_few_states_absorb_is_solved() -> None:
    steps = np.random.default_rng(0).multinomial(1000, np.full(300, 1 / 300), 300)
    steps[[0, 1], steps[:2].argmax(axis=1)] -= 1
    chain = (1000 * np.eye(300) - steps) / 1000
    assert np.allclose(farsolve.solve(chain, np.ones(300)), np.linalg.solve(chain, np.ones(300)))


@pytest.mark.parametrize("loose", [range(0, 10), range(130, 140), range(290, 300)])
def test_a_zero_pivot_names_an_unknown_that_moves(loose: range) -> None:
    a = np.diag([0.0 if i in loose else 2.1e8 for i in range(300)])
    for i in range(299):
        a[i:i + 2, i:i + 2] += 2.1e8 * ((i in loose) == (i + 1 in loose)) * np.array([[1, -1], [-1, 1]])
    with pytest.raises(farsolve.SingularMatrix, match="zero pivot") as refusal:
        farsolve.solve(a, np.ones(300), panel_width=32)
    assert [int(each) in loose for each in re.findall(r"Unknown (\d+)", str(refusal.value))] == [True]


def test_an_inherited_error_belongs_to_a_load_cases_input(cluster: Cluster, scratch: Path) -> None:
    system = System.of(scratch, floating(30) + np.eye(30), np.ones(30))
    plain, twin, rough = (cluster.ask("solve", system.a, system.b, output=system.x, entry_error=error)["id"]
                          for error in (None, None, 1e-6))
    words = "solve", system.b, "-o", system.x, "--id", new_id()
    assert [cluster.run(*words, matrix_of=lender).code for lender in (plain, twin, rough)] == [0, 0, 4]


@pytest.mark.parametrize("deed, reason", [("sparse-rhs", "unwritten"), ("random-rhs", "not deterministic")])
def test_a_model_whose_b_has_no_fixed_bits_fails(scratch: Path, deed: str, reason: str) -> None:
    (scratch / "data").write_text(f"200 {deed}")
    job = farsolve.submit(farsolve.Model(WAYWARD, scratch / "data", 1))
    assert state_of(job) == "failed" and reason in job.status().reason


@pytest.mark.parametrize("form", ["six decimals", "float32"])
def test_loads_that_were_rounded_and_saved_as_float64_do_not_decide_x(cluster: Cluster, form: str) -> None:
    a = ill_conditioned(100)
    a[:, 1] = a[:, 0] + a[:, 1] / 100
    base = farsolve.submit(a, b := a.sum(axis=1))
    rounded = b.round(6) if form == "six decimals" else b.astype("f4").astype(float)
    assert state_of(base) == "solved" and state_of(farsolve.submit(a, rounded)) == "failed"
    for solve in base.solve, farsolve.Client(cluster.config).lu_attach(base.id).solve:
        with pytest.raises(np.linalg.LinAlgError, match="seem to have been rounded.* side 1"):
            solve(np.c_[b, rounded])
    assert state_of(base.submit(rounded, entry_error=0)) == "solved"


@pytest.mark.parametrize("transpose", [False, True])
def test_noise_in_place_of_zeros_does_not_hold_a_body(transpose: bool) -> None:
    a, b = floating(40) + np.eye(40), np.eye(40)[7]
    a[:, 7] *= np.cos(np.pi / 2)
    for method in "dense", "low-rank":
        with pytest.raises(farsolve.SingularMatrix, match="7 .* noise in place of zeros"):
            farsolve.solve(a, b, transpose=transpose, method=method)
    assert state_of(farsolve.submit(a, b, transpose=transpose, entry_error=0)) == "solved"
    assert state_of(farsolve.submit(a, b, scales=1 + 1e16 * b)) == "solved"


def test_errors_that_leave_no_trace_do_not_hold_a_body_in_silence() -> None:
    a = floating(40)
    job = farsolve.submit(a + 1e-6 * np.diag(np.diag(a)), np.eye(40)[7])
    assert state_of(job) == "solved" and (digits := job.status().digits_needed or 0) > 7
    assert f"good to {digits} digits" in job.status().warning


def test_the_same_numbers_get_the_same_verdict_in_any_file_and_by_either_method(
        cluster: Cluster, scratch: Path) -> None:
    """A cantilever of six members, printed with four digits. All its numbers are whole."""
    member = np.array([[1058, 881.3, -1058, 881.3], [881.3, 979.3, -881.3, 489.6]] * 2)
    member[2], member[3] = -member[0], member[1, [0, 3, 2, 1]]
    a = sum(np.pad(member, (at, 10 - at)) for at in range(0, 12, 2))[2:, 2:]
    a = np.vectorize(lambda entry: float(f"{1e4 * entry:.3e}"))(a)
    system = System.of(scratch, a, np.eye(12)[-2])
    np.savetxt(scratch / "A.csv", a, "%.3e", ",")
    np.save(scratch / "single.npy", a.astype("f4"))
    for file in system.a, f"{scratch}/A.csv:order=C", scratch / "single.npy":
        for method in "dense", "low-rank":
            job = cluster.run("solve", file, system.b, output=system.x, method=method, json=True).json
            assert job["state"] == "failed" and "--entry-error 0" in job["reason"], job
            assert job["entry_error"] == pytest.approx(5e-4)
    assert not cluster.ask("solve", system.a, system.b, output=system.x, entry_error="0")["warning"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unknown in small units has the same bits")
def test_noise_that_has_the_form_of_the_other_columns_holds_nothing() -> None:
    a = np.random.default_rng(0).standard_normal((40, 40))
    a[:, 7] *= 1e-13
    assert state_of(farsolve.submit(a, np.eye(40)[7])) == "failed"


def test_an_exact_chain_that_loses_what_cutting_digits_would_is_solved() -> None:
    up = np.random.default_rng(0).integers(20, 80, 50)
    ahead = np.roll(np.eye(50), 1, axis=1)
    chain = (100 * np.eye(50) - up[:, None] * ahead - (99 - up)[:, None] * ahead.T) / 100
    assert state_of(farsolve.submit(chain, np.ones(50))) == "solved"


@pytest.mark.xfail(strict=True, reason="whole numbers of so few digits count as typed, even in sixteenths")
@pytest.mark.filterwarnings("ignore")
def test_a_sparse_net_that_was_cut_to_sixteenths_is_not_held_by_that() -> None:
    springs = np.triu(np.tril(np.random.default_rng(1).uniform(20, 90, (140, 140)), 5), 1)
    a = np.diag((springs + springs.T).sum(1)) - springs - springs.T
    with pytest.raises(np.linalg.LinAlgError):
        farsolve.solve(np.floor(16 * a) / 16, np.eye(140)[0], here=True)


@pytest.mark.xfail(strict=True, reason="so few different numbers show no print behind a factor")
@pytest.mark.filterwarnings("ignore")
def test_a_beam_on_a_pin_that_was_printed_in_other_units_gets_no_x() -> None:
    span, a = 0.7, np.zeros((14, 14))
    m, s = 6 * span, 2 * span**2
    member = np.array([[12, m, -12, m], [m, 2 * s, -m, s], [-12, -m, 12, -m], [m, s, -m, 2 * s]])
    for at in range(0, 12, 2):
        a[at:at + 4, at:at + 4] += 1.75e6 / span**3 * member
    printed = np.vectorize(lambda number: float(f"{number:.6e}"))(a[1:, 1:])
    with pytest.raises(np.linalg.LinAlgError):
        farsolve.solve(9.80665 * printed, np.ones(13), here=True)
