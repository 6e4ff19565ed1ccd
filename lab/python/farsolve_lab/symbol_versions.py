"""The versions of glibc and libstdc++ that a program or a library asks of a machine."""

import re
import struct
import subprocess
from pathlib import Path

# GCC 12 gave condition_variable::wait a new version, which differs only for threads that are cancelled.
# Ours never are, and nothing else that we use is newer than GCC 11.
WAIT = "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE"
NEW, OLD = b"GLIBCXX_3.4.30", b"GLIBCXX_3.4.11"


def needed_versions(binary: Path) -> dict[str, set[str]]:
    """The symbols that it takes from each version, such as GLIBC_2.34."""
    listing = subprocess.run(["nm", "--dynamic", "--undefined-only", binary], capture_output=True, text=True)
    versions: dict[str, set[str]] = {}
    for symbol, version in re.findall(r"(\S+)@(\S+)", listing.stdout):
        versions.setdefault(version, set()).add(symbol)
    return versions


def _elf_hash(name: bytes) -> bytes:
    value = 0
    for letter in name:
        value = (value << 4) + letter
        value = (value ^ (value >> 24 & 0xF0)) & 0x0FFF_FFFF
    return struct.pack("=I", value)


def fit_to_gcc_11(binary: Path) -> None:
    """Binds it to the older version of that one function. Call this before patchelf moves its sections."""
    if needed_versions(binary).get(NEW.decode()) != {WAIT}:
        return
    sections = subprocess.run(["readelf", "--sections", "--wide", binary], capture_output=True, text=True,
                              check=True).stdout
    with binary.open("r+b") as file:
        for name, new, old in (".dynstr", NEW, OLD), (".gnu.version_r", _elf_hash(NEW), _elf_hash(OLD)):
            [(offset, size)] = re.findall(rf" {re.escape(name)} +\w+ +\w+ (\w+) (\w+)", sections)
            file.seek(int(offset, 16))
            before, after = file.read(int(size, 16)).split(new)
            file.seek(int(offset, 16))
            file.write(before + old + after)
