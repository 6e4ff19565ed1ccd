"""The bundle needs no more of a machine than its README.txt says."""

import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BUILD_EXAMPLE, ROOT, Example, check_notices

from farsolve_lab import Cluster
from farsolve_lab.bundle import OPENSSL, THE_MACHINES_OWN, add_wheel, libraries_of, make_bundle
from farsolve_lab.processes import process_group
from farsolve_lab.symbol_versions import needed_versions

pytestmark = pytest.mark.essential


@pytest.fixture(scope="module")
def bundle() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="farsolve-test-") as folder:
        make_bundle(Path(folder, "made"))
        add_wheel(Path(folder, "made"))
        yield Path(folder, "made").rename(Path(folder, "moved"))


def mapped_libraries(pid: int) -> set[Path]:
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {Path(line.split()[-1]) for line in lines if ".so" in line}


def is_the_machines(library: str) -> bool:
    return bool(THE_MACHINES_OWN.match(library)) or library.startswith("ld-linux")


def test_a_moved_bundle_solves_with_only_its_own_programs_and_libraries(
        bundle: Path, scratch: Path, example: Example, monkeypatch: pytest.MonkeyPatch) -> None:
    with Cluster(scratch / "cluster", bundle / "bin/farsolve") as cluster:
        with monkeypatch.context() as bare:
            bare.setenv("PATH", "/nowhere")
            cluster.up(workers=4).solve(example("random", 300))

        voter, worker = cluster.node("voter1").pid, cluster.node("worker1").pid
        assert voter and worker
        programs = {Path(f"/proc/{each.pid}/exe").resolve() for each in process_group(voter)}
        assert programs == {bundle / "bin/farsolve", bundle / "bin/etcd"}
        foreign = {path.name for path in mapped_libraries(worker) if bundle not in path.parents}
        assert all(map(is_the_machines, foreign)), foreign

        callers = subprocess.run(["bash", "-ec", f"""
            export PKG_CONFIG_LIBDIR={bundle}/lib/pkgconfig PKG_CONFIG_PATH= FARSOLVE_CONFIG={cluster.config}
            {BUILD_EXAMPLE}
            ./a.out
            {sys.executable} -m zipfile --extract {bundle}/python/*.whl site
            PYTHONPATH=site {sys.executable} circle.py
            mpif90.mpich circle.f90 $(pkg-config --cflags --libs farsolve-fortran farsolve-scalapack)
            """], cwd=shutil.copytree(ROOT / "examples", scratch / "examples"), check=True, text=True,
                                 stdout=subprocess.PIPE)
        assert callers.stdout.count("charge 9.07") == 2
        check_notices(scratch / "examples/site/farsolve")


def test_a_moved_bundle_builds_a_model_and_has_the_examples(bundle: Path, scratch: Path) -> None:
    subprocess.run(["bash", "-ec", f"""
        export PKG_CONFIG_LIBDIR={bundle}/lib/pkgconfig PKG_CONFIG_PATH= PATH={bundle}/bin:$PATH
        cc -static {ROOT}/examples/models/dam.c $(pkg-config --cflags --libs farsolve-model) -O0 -o own
        farsolve example dam 90 . --model
        for model in own {bundle}/share/farsolve/models/dam; do
          farsolve model check $model --data mesh.bin
        done"""], cwd=scratch, check=True)


def test_nothing_needs_a_newer_glibc_than_2_34_or_a_newer_runtime_than_gcc_11_has(bundle: Path) -> None:
    newest = {"GLIBC": [2, 34], "GLIBCXX": [3, 4, 29], "CXXABI": [1, 3, 13], "GCC": [7, 0, 0]}
    for binary in *bundle.glob("bin/*"), *bundle.glob("lib/**/*.so.*"):
        for version, symbols in needed_versions(binary).items():
            family, _, number = version.partition("_")
            if family in newest:
                assert list(map(int, number.split("."))) <= newest[family], (binary, symbols)
    assert "GLIBC_2.34" in needed_versions(bundle / "bin/farsolve")


def test_a_caller_finds_what_our_libraries_need_and_no_other_library(bundle: Path) -> None:
    needed = libraries_of(bundle / "lib/libfarsolve_scalapack.so")
    assert all(bundle in path.parents or OPENSSL.match(name) for name, path in needed.items())
    assert all(path.name in needed or "farsolve" in path.name for path in bundle.glob("lib/*.so*"))


@pytest.mark.wan  # for the privilege to mount
def test_every_bundled_program_starts_on_a_machine_with_nothing_but_the_runtimes(bundle: Path) -> None:
    root = bundle.parent
    files = subprocess.run(["dpkg", "--listfiles", "libc6", "libstdc++6", "libgcc-s1"], capture_output=True,
                           text=True, check=True)
    for file in map(Path, files.stdout.splitlines()):
        if is_the_machines(file.name):
            copy = root / file.relative_to("/")
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)
    (root / "proc").mkdir()  # the loader finds a program's own folder through it
    bare_machine = ["unshare", "--mount", "sh", "-c", 'mount -t proc proc "$0/proc" && chroot "$0" "$@"']
    for name, flag in {"farsolve": "--help", "etcd": "--version", "ip": "-V", "tc": "-V"}.items():
        subprocess.run([*bare_machine, str(root), f"/{bundle.name}/bin/{name}", flag], check=True)
