"""Gathers farsolve, its libraries and all that they need into a folder that can be moved.

deploy/bundle.txt says what is in it, and what it needs of a machine.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .command import program
from .symbol_versions import fit_to_gcc_11

CHECKOUT = Path(__file__).resolve().parents[3]
OWN = ["farsolve", "farsolve-hdf5"]
HELPERS = ["etcd", "etcdctl", "ip", "tc"]
FOR_CALLERS = ["lib/libfarsolve*.so*", "lib/libfarsolve[-_]*.a", "lib/pkgconfig/*", "lib/cmake/*/*",
               "include/*.h", "include/farsolve/*", "share/farsolve/**/*"]
# glibc must match the machine's loader, and the others a caller's compiler.
THE_MACHINES_OWN = re.compile(r"lib(c|m|dl|rt|pthread|resolv|mvec|stdc\+\+|gcc_s)\.so")
# A caller may have loaded it already, and two would mix.
OPENSSL = re.compile(r"lib(ssl|crypto)\.so")
# A caller searches lib/, and must not find our BLAS or HDF5 there in place of its own.
FOR_PROGRAMS = "lib/programs"
SEARCH_PATHS = {"bin": f"$ORIGIN/../{FOR_PROGRAMS}:$ORIGIN/../lib", "lib": "$ORIGIN",
                FOR_PROGRAMS: "$ORIGIN:$ORIGIN/.."}


def libraries_of(binary: Path) -> dict[str, Path]:
    """Those to carry of all that the loader would load, by the name that it looks for."""
    listing = subprocess.run(["ldd", binary], capture_output=True, text=True).stdout
    if "not found" in listing:
        raise SystemExit(f"{binary} lacks a library:\n{listing}")
    found = re.findall(r"^\s*(\S+) => (/.+) \(0x", listing, re.MULTILINE)
    return {name: Path(path) for name, path in found if not THE_MACHINES_OWN.match(name)}


def _copy(source: Path, folder: Path, name: str) -> None:
    target = folder / name
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)  # an earlier bundle may be running
    shutil.copy(source, target, follow_symlinks=not name.endswith(".so"))
    if (search_path := SEARCH_PATHS.get(os.path.dirname(name))) and not name.endswith((".so", ".a")):
        fit_to_gcc_11(target)
        if libraries_of(source):
            subprocess.run(["patchelf", "--force-rpath", "--set-rpath", search_path, target], check=True)


def _helper(name: str) -> Path:
    return Path(shutil.which(name, path="/usr/bin:/usr/sbin:/bin:/sbin") or sys.exit(f"{name} is missing"))


def _contents() -> dict[str, Path]:
    build = program().parents[1]
    programs = [*(program().with_name(name) for name in OWN), *map(_helper, HELPERS)]
    files = {f"bin/{path.name}": path for path in programs}
    shared = {name: path for name, path in libraries_of(build / "lib/libfarsolve.so").items()
              if not OPENSSL.match(name)}
    files |= {f"lib/{name}": path for name, path in shared.items()}
    files |= {f"{FOR_PROGRAMS}/{name}": path for binary in programs
              for name, path in libraries_of(binary).items() if name not in shared}
    files |= {str(path.relative_to(build)): path for pattern in FOR_CALLERS for path in build.glob(pattern)
              if path.is_file()}
    files |= {f"share/farsolve/{name}": CHECKOUT / "deploy" / name
              for name in ("slurm/worker.sbatch", "systemd/sysctl.conf")}
    return files | {"README.txt": CHECKOUT / "deploy/bundle.txt"}


def make_bundle(folder: Path) -> None:
    """All but the wheel."""
    for name, source in _contents().items():
        _copy(source, folder, name)


def add_wheel(folder: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:  # pip builds inside the sources
        sources = shutil.copytree(CHECKOUT / "clients/python", Path(scratch, "python"))
        subprocess.run([sys.executable, "-I", "-m", "pip", "wheel", "--quiet", "--no-index", "--no-deps",
                        "--no-build-isolation", "--no-cache-dir", "--wheel-dir", folder / "python", sources],
                       env=os.environ | {"FARSOLVE_PREFIX": str(folder.resolve())}, check=True)


if __name__ == "__main__":
    make_bundle(Path(sys.argv[1]))
    if "--wheel" in sys.argv[2:]:
        add_wheel(Path(sys.argv[1]))
    print(f"Copy {Path(sys.argv[1]).resolve()} to any system that its README.txt names.")
