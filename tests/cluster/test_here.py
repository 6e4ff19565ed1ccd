"""`solve --here`: the service's numerics and verdict in one process. No test here has a cluster."""

import threading
from pathlib import Path

import h5py
import numpy as np
import pytest
import scipy.io
from common import BAD_INPUT

from farsolve_lab import program
from farsolve_lab.command import Reply, Running, farsolve


@pytest.fixture(autouse=True)
def alone(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("FARSOLVE_CONFIG", raising=False)
    monkeypatch.chdir(scratch)


def random(*shape: int, kind: type = float) -> np.ndarray:
    numbers = np.random.default_rng(shape).standard_normal((2, *shape))
    return numbers[0] + 1j * numbers[1] if kind is complex else numbers[0]


def solve(a: np.ndarray | str, b: np.ndarray | str, **options: object) -> Reply:
    for name, given in (("A.npy", a), ("b.npy", b)):
        if not isinstance(given, str):
            np.save(name, given)
    files = [given if isinstance(given, str) else name for name, given in (("A.npy", a), ("b.npy", b))]
    return farsolve("solve", *files, output="x.npy", here=True, json=True, **options)


def example(family: str, n: int) -> tuple[np.ndarray, np.ndarray]:
    farsolve("example", family, n, "system").checked()
    return np.load("system/A.npy"), np.load("system/b.npy")


def check(a: np.ndarray, b: np.ndarray) -> None:
    x = np.load("x.npy")
    assert x.shape == b.shape
    assert np.max(abs(a @ x - b) / (abs(a) @ abs(x) + abs(b))) < 1e-13


def ladder(reply: Reply) -> list[tuple[str, str]]:
    return [(each["precision"] if each["method"] == "dense" else each["method"], each["outcome"])
            for each in reply.json["attempts"]]


@pytest.mark.parametrize("n", [1, 7, 1100])
@pytest.mark.parametrize("of_a, of_b",
                         [(float, float), (float, complex), (complex, float), (complex, complex)])
def test_real_and_complex_systems_and_their_transposes_are_solved(n: int, of_a: type, of_b: type) -> None:
    a, b = random(n, n, kind=of_a), random(n, 5, kind=of_b)
    for matrix, options in ((a, {}), (a.T, {"transpose": True}),
                            (a.conj().T, {"transpose": True, "conjugate": True})):
        solve(a, b, **options).checked()
        check(matrix, b)


@pytest.mark.parametrize("family", ["dam", "helmholtz", "penalty-ties"])
@pytest.mark.parametrize("transpose", [False, True])
def test_a_boundary_element_model_is_solved_in_compressed_form(family: str, transpose: bool) -> None:
    a, b = example(family, 1500)
    reply = solve(a, b, method="low-rank", transpose=transpose).checked()
    assert ladder(reply)[-1] == ("low-rank", "solved")
    check(a.T if transpose else a, b)


def test_more_right_hand_sides_than_one_batch_are_all_solved() -> None:
    a, b = random(40, 40), random(40, 2500)
    solve(a, b).checked()
    check(a, b)


@pytest.mark.parametrize("family", ["condition-1e12", "foster", "wilkinson"])
def test_what_single_precision_cannot_solve_climbs_the_ladder(family: str) -> None:
    a, b = example(family, 600)
    reply = solve(a, b).checked()
    assert ladder(reply)[0][0] == "fp32" and len(ladder(reply)) > 1
    check(a, b)


def test_fp64_is_used_at_once_if_it_is_asked_for() -> None:
    assert ladder(solve(random(300, 300), random(300), precision="fp64")) == [("fp64", "solved")]


@pytest.mark.parametrize("family", ["zero-row", "repeated-column", "singular-inconsistent",
                                    "unsupported-balanced"])
def test_a_singular_system_fails_and_writes_no_x(family: str) -> None:
    reply = solve(*example(family, 600))
    assert (reply.code, ladder(reply)[-1][1], Path("x.npy").exists()) == (1, "singular", False)


def test_the_rounding_of_the_entries_counts_whether_it_is_stated_or_shown() -> None:
    a, b = example("condition-1e12", 300)
    assert solve(a, b).json["state"] == "solved"
    assert ladder(solve(a, b, entry_error=1e-6))[-1][1] == "undetermined"
    u, sizes, v = np.linalg.svd(random(300, 300))
    singular = (u * np.append(sizes[:-1], 0)) @ v
    for rounded in (singular.astype(np.float32), np.char.mod("%.5e", singular).astype(float)):
        assert ladder(solve(rounded, b))[-1][1] == "undetermined"


@pytest.mark.parametrize("method", ["dense", "low-rank"])
@pytest.mark.parametrize("transpose", [False, True])
def test_stated_scales_give_each_unknown_its_own_digits(method: str, transpose: bool) -> None:
    a, _ = example("parter", 900)
    sizes, plain = 10.0**np.random.default_rng(1).integers(-20, 20, len(a)), random(len(a))
    equations = a.T if transpose else a
    np.save("scales.npy", sizes)
    in_units = equations / sizes
    reply = solve(in_units.T.copy() if transpose else in_units, equations @ plain, scales="scales.npy",
                  method=method, transpose=transpose)
    assert reply.checked().json["scales"]
    assert np.load("x.npy") / sizes == pytest.approx(plain, abs=1e-6)


def test_every_format_and_order_gives_the_same_x() -> None:
    a, b = random(150, 150), random(150)
    np.save("F.npy", np.asfortranarray(a))
    np.savetxt("A.csv", a, delimiter=",")
    scipy.io.mmwrite("A.mtx", a, precision=17)
    a.T.tofile("A.bin")
    with h5py.File("A.h5", "w") as file:
        file.create_dataset("A", data=a, chunks=(32, 32), compression="gzip")
    files = [a, "F.npy", "A.csv:order=C", "A.mtx", "A.bin:dtype=float64,order=F", "A.h5:A,order=C"]
    assert len({solve(file, b).checked().json["result_sha256"] for file in files}) == 1
    check(a, b)


def test_an_example_is_generated_once_if_it_fits() -> None:
    reply = farsolve("solve", example="bridge", n=1200, output="x.npy", here=True, json=True).checked()
    assert reply.json["here"]["readings"] == 1
    check(*example("bridge", 1200))


@pytest.mark.parametrize("a, b, said", [
    (np.ones((3, 4)), np.ones(3), "A must be square"),
    (np.eye(3), np.ones(4), "b has the wrong length"),
    (np.diag([1, 1, np.nan]), np.ones(3), "row 2"),
    (np.eye(3), np.array([1, np.inf, 1]), "row 1"),
])
def test_bad_input_is_named(a: np.ndarray, b: np.ndarray, said: str) -> None:
    reply = solve(a, b)
    assert (reply.code, said in reply.stderr, Path("x.npy").exists()) == (BAD_INPUT, True, False)


def test_a_file_that_keeps_changing_through_a_map_gives_no_x() -> None:
    np.save("A.npy", random(1500, 1500))
    mapped, has_ended = np.load("A.npy", mmap_mode="r+"), threading.Event()

    def scribble() -> None:
        while not has_ended.is_set():
            mapped[:, 7] += 1e-9

    writer = threading.Thread(target=scribble)
    writer.start()
    try:
        reply = solve("A.npy", random(1500))
    finally:
        has_ended.set()
        writer.join()
    assert (reply.code, "changed" in reply.stderr, Path("x.npy").exists()) == (BAD_INPUT, True, False)


@pytest.mark.parametrize("mib", [700, 1000, 1400])
def test_a_limit_on_the_address_space_gives_an_answer_or_a_refusal(mib: int) -> None:
    a, b = example("dam", 3000)
    np.save("F.npy", np.asfortranarray(a))
    reply = Running("prlimit", f"--as={mib << 20}", program(), "solve", "--here", "F.npy", "system/b.npy",
                    "--transpose", "-o", "x.npy").wait()
    if mib > 1000 or reply.code == 0:
        reply.checked()
        check(a.T, b)
    else:
        assert reply.code == BAD_INPUT, reply.stderr


def test_a_plain_solve_with_no_cluster_runs_here_and_says_so() -> None:
    a, b = example("random", 50)
    reply = farsolve("solve", "system/A.npy", "system/b.npy", output="x.npy").checked()
    assert "nothing is saved" in reply.stderr and "this machine" in reply.stdout
    check(a, b)


@pytest.mark.parametrize("words", ["solve -o x.npy --id one", "solve -o x.npy --keep 1d",
                                   "solve -o x.npy --group g", "submit", "factor"])
def test_what_needs_a_cluster_never_runs_here(words: str) -> None:
    example("random", 5)
    files = ["system/A.npy", "system/b.npy"][:1 if words == "factor" else 2]
    reply = farsolve(*words.split(), *files)
    assert (reply.code, "set FARSOLVE_CONFIG" in reply.stderr) == (BAD_INPUT, True), reply.stderr
    assert farsolve(*words.split(), *files, here=True).code == BAD_INPUT


def test_a_cluster_that_is_named_and_missing_is_an_error_unless_here_is_given() -> None:
    example("random", 5)
    words = program(), "solve", "system/A.npy", "system/b.npy", "-o", "x.npy"
    assert Running(*words, config=Path("missing.toml")).wait().code == BAD_INPUT
    assert Running(*words, "--here", config=Path("missing.toml")).wait().code == 0
