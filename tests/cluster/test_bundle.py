"""The bundle needs nothing from a machine but glibc."""

import shutil
import subprocess
from pathlib import Path

import pytest
from common import ROOT, Example

from farsolve_lab import Cluster
from farsolve_lab.bundle import GLIBC, make_bundle
from farsolve_lab.processes import process_group


def mapped_libraries(pid: int) -> set[Path]:
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {Path(line.split()[-1]) for line in lines if ".so" in line}


def test_a_moved_bundle_solves_with_only_its_own_programs_and_libraries(
        scratch: Path, example: Example, monkeypatch: pytest.MonkeyPatch) -> None:
    make_bundle(scratch / "made")
    bundle = (scratch / "made").rename(scratch / "moved")
    monkeypatch.setenv("PATH", "/nowhere")
    with Cluster(scratch / "cluster", bundle / "bin/farsolve") as cluster:
        cluster.up(workers=4).solve(example("random", 300))

        voter, worker = cluster.node("voter1").pid, cluster.node("worker1").pid
        assert voter and worker
        programs = {Path(f"/proc/{each.pid}/exe").resolve() for each in process_group(voter)}
        assert programs == {bundle / "bin/farsolve", bundle / "bin/etcd"}
        foreign = {path.name for path in mapped_libraries(worker) if bundle not in path.parents}
        assert all(GLIBC.match(name) or name.startswith("ld-linux") for name in foreign), foreign


def test_a_moved_bundle_builds_a_model_and_has_the_examples(scratch: Path) -> None:
    make_bundle(scratch / "made")
    subprocess.run(["bash", "-ec", f"""
        export PKG_CONFIG_LIBDIR=$PWD/lib/pkgconfig PKG_CONFIG_PATH=
        cc -static {ROOT}/examples/models/dam.c $(pkg-config --cflags --libs farsolve-model) -O0 -o own
        bin/farsolve example dam 90 . --model
        for model in own share/farsolve/models/dam; do bin/farsolve model check $model --data mesh.bin; done
        """], cwd=(scratch / "made").rename(scratch / "moved"), check=True)


@pytest.mark.wan  # for the privilege to mount
def test_every_bundled_program_starts_on_a_machine_with_nothing_but_glibc(scratch: Path) -> None:
    make_bundle(scratch / "bundle")
    glibc = subprocess.run(["dpkg", "--listfiles", "libc6"], capture_output=True, text=True, check=True)
    for file in map(Path, glibc.stdout.splitlines()):
        if GLIBC.match(file.name) or file.name.startswith("ld-linux"):
            copy = scratch / file.relative_to("/")
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy)
    (scratch / "proc").mkdir()  # the loader finds a program's own folder through it
    bare_machine = ["unshare", "--mount", "sh", "-c", 'mount -t proc proc "$0/proc" && chroot "$0" "$@"']
    for name, flag in {"farsolve": "--help", "etcd": "--version", "ip": "-V", "tc": "-V"}.items():
        subprocess.run([*bare_machine, str(scratch), f"/bundle/bin/{name}", flag], check=True)
