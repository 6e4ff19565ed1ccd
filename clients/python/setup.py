"""Gives the package libfarsolve.so, farsolve-hdf5, and those of their libraries that a machine may lack.

They are built from the checkout around this folder, or taken from the build or installation that
$FARSOLVE_PREFIX names. If the farsolve command can be had in the same way, it is installed too.
Their notices go into its folder licences/.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Command, Distribution, setup
from setuptools.command.build_py import build_py

try:
    from setuptools.command.bdist_wheel import bdist_wheel
except ImportError:  # before setuptools 70.1
    from wheel.bdist_wheel import bdist_wheel

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parent.parent
CARRIED = ["lib/libfarsolve.so", "bin/farsolve-hdf5"]
COMMAND = "bin/farsolve"
LAUNCHER = "launcher.py"
# These must match the rest of the process, and OpenSSL must get the machine's updates.
THE_MACHINES_OWN = re.compile(r"lib(c|m|dl|rt|pthread|resolv|mvec|stdc\+\+|gcc_s|ssl|crypto|z)\.so")
MEMORY_PER_COMPILER = 1 << 30
# Debian's packages of headers whose code is compiled in, so that no loader knows of them.
COMPILED_IN = ["libboost-dev", "libfmt-dev", "libtomlplusplus-dev", "nlohmann-json3-dev"]
COMPILED_INTO_COMMAND = ["libcli11-dev"]
SHARE = Path("/usr/share")


def configure(folder: Path, *options: str) -> bool:
    command = ["cmake", "-G", "Ninja", *options, "-S", str(CHECKOUT), "-B", str(folder)]
    return bool(shutil.which("cmake")) and subprocess.run(command).returncode == 0


def build() -> Path:
    if not (CHECKOUT / "cmake/for_python.cmake").exists():
        raise SystemExit("farsolve needs its whole repository to build its C library. Install clients/python "
                         "from a checkout or a git URL, or set FARSOLVE_PREFIX to a build of this release.")
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    compilers = max(1, min(len(os.sched_getaffinity(0)), memory // MEMORY_PER_COMPILER))
    os.environ.setdefault("CMAKE_BUILD_PARALLEL_LEVEL", str(compilers))
    if shutil.which("patchelf") and configure(folder := CHECKOUT / "build"):
        subprocess.run(["cmake", "--build", folder, "--target", "farsolve", "farsolve_shared"], check=True)
        return folder
    print("warning: the package will lack the farsolve command, which needs all that scripts/install "
          "installs", file=sys.stderr)
    if not configure(folder := CHECKOUT / "build-python", "-DFOR_PYTHON=ON"):
        packages = " ".join((HERE / "build-packages.txt").read_text().split())
        raise SystemExit("farsolve cannot build its C library: CMake, or what it names above, is missing. "
                         f"On Debian or Ubuntu, run\n    sudo apt-get install {packages}\n"
                         "or install a wheel, which needs none of them.")
    subprocess.run(["cmake", "--build", folder], check=True)
    return folder


def libraries_of(binary: Path) -> dict[str, str]:
    listing = subprocess.run(["ldd", binary], capture_output=True, text=True, check=True).stdout
    found = re.findall(r"^\s*(lib\S+) => (/.+) \(0x", listing, re.MULTILINE)
    return {name: path for name, path in found if not THE_MACHINES_OWN.match(name)}


def ask_dpkg(*words: str) -> list[str]:
    if not shutil.which("dpkg-query"):
        return []
    return subprocess.run(["dpkg-query", *words], capture_output=True, text=True).stdout.splitlines()


def owners_of(libraries: list[str]) -> dict[str, str]:
    """By name, and not by path: a bundle's libraries are copies."""
    lines = ask_dpkg("--search", *(f"*/lib/*-linux-*/{name}" for name in libraries))
    found = re.findall(r"^([^\s:,]+)\S*: .*/(.+)$", "\n".join(lines), re.MULTILINE)
    owners = {name: owner for owner, name in found}
    return {name: owners.get(name, "") for name in libraries}


def add_notices(package: Path) -> None:
    """They are this machine's, as the libraries are. Only Debian and its kin say where they lie."""
    folder = package / "licences"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    libraries = sorted({file.name for file in package.glob("lib/**/*.so*")} - {"libfarsolve.so"})
    headers = COMPILED_IN + (COMPILED_INTO_COMMAND if (package / COMMAND).exists() else [])
    index = ["Others' code in this package: its notice, and the source package that it was built from.", ""]
    for name, owner in (owners_of(libraries) | {header: header for header in headers}).items():
        if not owner or not (notice := SHARE / "doc" / owner / "copyright").is_file():
            index.append(f"{name}: NO NOTICE WAS FOUND; add one before you pass this package on")
            print(f"warning: {index[-1]}", file=sys.stderr)
            continue
        source = ask_dpkg("--show", "--showformat=${source:Package} ${source:Version}\n", owner)
        index.append(f"{name}: {owner}.txt, {''.join(source[:1])}")
        shutil.copy(notice, folder / f"{owner}.txt")
    if (SHARE / "common-licenses").is_dir():  # the notices refer to these texts
        shutil.copytree(SHARE / "common-licenses", folder / "common-licenses")
    (folder / "README.txt").write_text("\n".join(index) + "\n")


def add_command(command: Path, package: Path) -> None:
    """Its own libraries lie apart, so that no caller gets our BLAS. Nor does a program that it starts."""
    if not shutil.which("patchelf"):
        raise SystemExit("the farsolve command cannot go into the package without patchelf; install that")
    subprocess.run(["strip", "-o", package / COMMAND, command], check=True)
    (apart := package / "lib/programs").mkdir()
    for library, path in libraries_of(command).items():
        if not (package / "lib" / library).exists():
            shutil.copy(path, apart / library)
    search = ["patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib/programs:$ORIGIN/../lib"]
    subprocess.run([*search, package / COMMAND], check=True)


class BuildWithLibrary(build_py):  # type: ignore[misc]
    def destination(self) -> Path:
        return (HERE if self.editable_mode else Path(self.build_lib)) / "farsolve"

    def run(self) -> None:
        super().run()
        prefix = Path(os.environ.get("FARSOLVE_PREFIX") or build())
        package = self.destination()
        for name in CARRIED:
            if not (prefix / name).exists():
                raise SystemExit(f"{prefix} has no {name}; correct FARSOLVE_PREFIX, or unset it")
            shutil.rmtree((package / name).parent, ignore_errors=True)
            (package / name).parent.mkdir()
            shutil.copy(prefix / name, package / name)
            for library, path in libraries_of(prefix / name).items():
                shutil.copy(path, package / "lib" / library)
        if (prefix / COMMAND).exists():
            add_command(prefix / COMMAND, package)
        add_notices(package)


class BuildLauncher(Command):  # type: ignore[misc]
    """Only beside the command, or it would hide one that is further on in the PATH."""

    def initialize_options(self) -> None:
        self.build_dir = ""

    def finalize_options(self) -> None:
        self.build_dir = self.get_finalized_command("build").build_scripts

    def get_source_files(self) -> list[str]:
        return [LAUNCHER]

    def run(self) -> None:
        shutil.rmtree(self.build_dir, ignore_errors=True)
        os.makedirs(self.build_dir)
        if (self.get_finalized_command("build_py").destination() / COMMAND).exists():
            shutil.copy(HERE / LAUNCHER, Path(self.build_dir, "farsolve"))


class WithBinaries(Distribution):  # type: ignore[misc]
    def has_ext_modules(self) -> bool:
        return True


class WheelForAnyPython(bdist_wheel):  # type: ignore[misc]
    def get_tag(self) -> tuple[str, str, str]:
        return "py3", "none", super().get_tag()[2]


setup(distclass=WithBinaries, scripts=[LAUNCHER],
      cmdclass={"build_py": BuildWithLibrary, "build_scripts": BuildLauncher,
                "bdist_wheel": WheelForAnyPython})
