"""Disks that fail, and a file system that can lose power."""

import ctypes
import fcntl
import os
import struct
import subprocess
from pathlib import Path

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2


def _run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


def bad_disk_library(folder: Path) -> Path:
    library = folder / "tmp/bad_disk.so"
    if not library.exists():
        _run("cc", "-shared", "-fPIC", Path(__file__).with_name("bad_disk.c"), "-o", library)
    return library


def own_mounts() -> None:
    """From now on, what this thread mounts is seen only by it and its children, and goes with them."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "cannot have mounts of its own")
    _run("mount", "--make-rprivate", "/")


class FileSystem:
    """ext4 in a sparse file. Call own_mounts first."""

    def __init__(self, image: Path, place: Path) -> None:
        self._image, self._place = image, place
        place.mkdir(parents=True)
        _run("truncate", "--size=40G", image)
        _run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image)
        self._mount()

    def _mount(self) -> None:
        _run("mount", "-o", "loop,data=writeback,noauto_da_alloc,noinit_itable", self._image, self._place)

    def lose_power(self) -> None:
        """Whatever has not reached the device by now never will."""
        folder = os.open(self._place, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        finally:
            os.close(folder)

    def boot(self) -> bool:
        """False while a process still has a file open."""
        if subprocess.run(["umount", str(self._place)], stderr=subprocess.DEVNULL).returncode:
            return False
        self._mount()
        return True

    def remove(self) -> None:
        _run("umount", "--lazy", self._place)
        self._image.unlink()
