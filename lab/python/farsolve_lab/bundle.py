"""Gathers farsolve, the programs that it runs and their libraries into a folder that can be moved."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from .command import program

OWN = ["farsolve", "farsolve-hdf5"]
FOR_MODELS = ["lib/libfarsolve-model.a", "lib/pkgconfig/farsolve-model.pc", "include/*.h",
              "include/farsolve/*", "share/farsolve/models/*"]
HELPERS = ["etcd", "etcdctl", "ip", "tc"]
# These must match the machine's own dynamic loader, so the bundle needs glibc 2.36 or later.
GLIBC = re.compile(r"lib(c|m|dl|rt|pthread|resolv|mvec)\.so")


def libraries_of(binary: Path) -> dict[str, Path]:
    """Everything that the loader would load, by the name that it looks for."""
    listing = subprocess.run(["ldd", binary], capture_output=True, text=True).stdout
    if "not found" in listing:
        raise SystemExit(f"{binary} lacks a library:\n{listing}")
    found = re.findall(r"^\s*(\S+) => (/.+) \(0x", listing, re.MULTILINE)
    return {name: Path(path) for name, path in found if not GLIBC.match(name)}


def _copy(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)  # an earlier bundle may be running
    shutil.copy(source, target)
    if libraries_of(source):
        subprocess.run(["patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib", target], check=True)


def _helper(name: str) -> Path:
    return Path(shutil.which(name, path="/usr/bin:/usr/sbin:/bin:/sbin") or sys.exit(f"{name} is missing"))


def make_bundle(folder: Path) -> None:
    programs = {name: program().with_name(name) for name in OWN}
    programs |= {name: _helper(name) for name in HELPERS}
    libraries = {name: path for binary in programs.values() for name, path in libraries_of(binary).items()}
    for name, path in programs.items():
        _copy(path, folder / "bin" / name)
    for name, path in libraries.items():
        _copy(path, folder / "lib" / name)
    build = program().parents[1]
    for path in (path for pattern in FOR_MODELS for path in build.glob(pattern)):
        _copy(path, folder / path.relative_to(build))


if __name__ == "__main__":
    make_bundle(Path(sys.argv[1]))
    print(f"Copy {Path(sys.argv[1]).resolve()} anywhere, and run its bin/farsolve.")
