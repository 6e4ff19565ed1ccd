"""`model check`, and the example models. None of this needs a cluster."""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from common import BAD_INPUT, MODELS, ROOT, UNAVAILABLE, WAYWARD

from farsolve_lab import farsolve, program


def check(model, data, **options):
    return farsolve("model", "check", model, data=data, json=True, **options)


def build(scratch, command):
    flags = "$(pkg-config --cflags --libs farsolve-model)"
    subprocess.run(["bash", "-ec", f"{command} {flags} -o model"], check=True, cwd=scratch,
                   env={**os.environ, "PKG_CONFIG_PATH": str(program().parents[1] / "lib/pkgconfig")})
    return scratch / "model"


@pytest.mark.parametrize("name", ["dam", "elastodynamics", "dam-fortran", "elastodynamics-fortran"])
def test_an_example_has_the_same_bits_in_every_request(name, scratch):
    for n in 602, 5000:
        farsolve("example", "dam", n, scratch, model=True).checked()
        found = check(MODELS / name, scratch / "mesh.bin", parameter=4).checked().json
        assert (found["n"], found["rhs_count"], found["has_points"], found["warning"]) == (n, 1, True, "")
        assert found["dtype"] == ("float64" if name.startswith("dam") else "complex128")
        assert found["ns_per_entry"] > 0


@pytest.mark.parametrize("deed, reason", [
    ("nan", "NaN for row 2999"), ("crash", "element 7 has no area"), ("nan-rhs", "of b"),
    ("nan-point", "of its points"), ("unsteady", "the second time"), ("by-shape", "another shape"),
    ("by-process", "started again")])
def test_the_check_names_what_would_fail_a_job(deed, reason, scratch):
    (scratch / "data").write_text(f"3000 {deed}")
    reply = check(WAYWARD, scratch / "data")
    assert reply.code == 1 and reason in reply.json["error"]


def test_the_documented_command_builds_a_model_and_others_are_refused(scratch):
    (scratch / "data").write_text("100 one-point")
    source = ROOT / "tests/models/wayward.c"
    found = check(build(scratch, f"cc -static {source}"), scratch / "data").checked().json
    assert "only 1 points" in found["warning"]
    (scratch / "cut").write_bytes(WAYWARD.read_bytes()[:100_000])
    for model, reason in [(build(scratch, f"cc {source}"), "-static"), (source, "not a program"),
                          (scratch / "cut", "truncated")]:
        reply = check(model, scratch / "data")
        assert reply.code == BAD_INPUT and reason in reply.stderr
    os.truncate(scratch / "data", 1 << 40)
    assert check(WAYWARD, scratch / "data").code == BAD_INPUT


def test_the_documented_options_keep_the_bits_of_a_fortran_kernel_that_calls_libm(scratch):
    model = build(scratch, f"gfortran -static {ROOT}/tests/models/decay.f90")
    assert check(model, None).checked().json["n"] == 301


AS_THE_UNIT = """
import ctypes, os, sys
seccomp = ctypes.CDLL("libseccomp.so.2")
seccomp.seccomp_init.restype = ctypes.c_void_p
eperm, enosys, allow = 0x50001, 0x50026, 0x7fff0000
rules = ctypes.c_void_p(seccomp.seccomp_init(eperm))
for name in set(sys.argv[1].split()) - {"clone3"}:
    only_allowed_namespaces = (ctypes.c_uint64 * 3)(7 << 32, int(sys.argv[2]), 0)
    number = seccomp.seccomp_syscall_resolve_name(name.encode())
    seccomp.seccomp_rule_add_array(rules, allow, number, name == "clone", only_allowed_namespaces)
seccomp.seccomp_rule_add(rules, enosys, seccomp.seccomp_syscall_resolve_name(b"clone3"), 0)
assert seccomp.seccomp_load(rules) == 0
os.execv(sys.argv[3], sys.argv[3:])
"""


def system_calls(name: str) -> list[str]:
    if not name.startswith("@"):
        return [name]
    lines = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True).splitlines()
    return [call for line in lines[1:] if "#" not in line for call in system_calls(line.strip())]


def test_the_service_units_filters_let_the_sandbox_be_set_up(scratch):
    lines = (ROOT / "deploy/systemd/farsolve@.service").read_text().splitlines()
    unit = {name: value.split() for name, _, value in (line.partition("=") for line in lines)}
    calls = " ".join(call for name in unit["SystemCallFilter"] for call in system_calls(name))
    bits = dict(mnt=17, cgroup=25, uts=26, ipc=27, user=28, pid=29, net=30)
    (scratch / "data").write_text("10 real")
    for allowed, code in (unit["RestrictNamespaces"], 0), ([], UNAVAILABLE):
        forbidden = sum(1 << bit for name, bit in bits.items() if name not in allowed)
        assert subprocess.call([sys.executable, "-c", AS_THE_UNIT, calls, str(forbidden), program(), "model",
                                "check", WAYWARD, "--data", scratch / "data"]) == code


def cube(across: int, young_pa: float, poisson: float, density: float, damping: float, given):
    """A unit cube whose face z = 0 is supported. `given` takes an element's centre and normal."""
    facets = []
    for axis, side in np.ndindex(3, 2):
        normal, s, t = np.roll(np.eye(3), -axis, 0)
        s, t = (s, t) if side else (t, s)
        for i, j in np.ndindex(across, across):
            corners = np.array([side * normal + ((i + di) * s + (j + dj) * t) / across
                                for di, dj in ((0, 0), (1, 0), (1, 1), (0, 1))])
            supported = (axis, side) == (2, 0)
            load = np.zeros(3) if supported else given(corners.mean(0), normal * (2 * side - 1))
            facets.append([*corners.flat, supported, *load])
    return np.array([3 * len(facets), young_pa, poisson, density, damping, .5, .5, .5, *np.ravel(facets)])


def solve_in_this_process(library: Path, mesh, hertz: float):
    model, n, functions = ctypes.create_string_buffer(64), int(mesh[0]), ctypes.CDLL(str(library))
    a, b, every, count = np.empty((n, n), complex), np.empty(n, complex), np.arange(n), ctypes.c_int64(n)
    size = ctypes.c_size_t(mesh.nbytes)
    assert functions.farsolve_model_open(mesh.ctypes, size, ctypes.c_double(hertz), model) == 0
    functions.farsolve_model_fill(model, every.ctypes, count, every.ctypes, count, a.ctypes)
    functions.farsolve_model_rhs(model, every.ctypes, count, b.ctypes)
    return np.linalg.solve(a, b).reshape(-1, 3)


def test_elastodynamics_gives_a_standing_pressure_wave(scratch):
    """u = (0, 0, sin z), in a solid with λ = 1.5 and μ = 1. At rest, the same loads give half of that."""
    library = build(scratch, f"cc -shared -fPIC {ROOT}/examples/models/elastodynamics.c")
    mesh = cube(5, 2.6, 0.3, 1, 0, lambda at, normal: np.cos(at[2]) * normal * [1.5, 1.5, 3.5])
    moving, at_rest = (abs(solve_in_this_process(library, mesh, hertz)[-25:] - [0, 0, np.sin(1)]).max()
                       for hertz in (3.5**0.5 / (2 * np.pi), 0))
    assert moving < 0.01 and at_rest > 0.4
