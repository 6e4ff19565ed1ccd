"""New right-hand sides for a matrix that `run` has solved, and an independent check of every answer."""

import json
import shutil
import time
from dataclasses import dataclass
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

from .faults import disturbed
from .machine import Machine
from .npy import MAGIC, mapped, write_loads
from .relay import pass_down
from .rendezvous import Leader, join

SHARES_OF_EACH = 4  # so that a slow machine checks fewer


@dataclass(frozen=True)
class LoadCases:
    id: str
    example: str
    n: int
    seed: int
    matrix_of: str
    count: int
    pause_all: bool
    crash_after_s: float | None
    rows: int  # whose signs a patch reverses first
    cols: int
    held: bool


def _reverse_signs(file: Path, cases: LoadCases, count: int) -> None:
    """Of so many rows in the middle, as `farsolve example --patch` has them."""
    content = bytearray(file.read_bytes())
    start = content.index(b"\n", len(MAGIC) + 2) + 1
    row_size = (len(content) - start) // cases.n
    start += (cases.n - count) // 2 * row_size
    signs = slice(start + 7, start + count * row_size, 8)
    content[signs] = content[signs].translate(bytes(byte ^ 0x80 for byte in range(256)))
    file.write_bytes(content)


def solve(machine: Machine, cases: LoadCases) -> dict[str, Any] | None:
    """On every machine. The leader is the client, and returns the record."""
    b_file, x_file = machine.folder / "loads.b.npy", machine.folder / "loads.x.npy"
    faults = partial(disturbed, machine, cases.id, cases.pause_all, cases.crash_after_s)

    def relay(checkers: list[str]) -> None:
        pass_down(x_file, machine.host, [machine.leader, *checkers])

    if machine.host != machine.leader:
        leader = join(machine.leader, machine.host)
        leader.receive()
        with faults():
            checkers = leader.receive()
        write_loads(b_file, cases.id, cases.n, cases.count)  # any sooner, it would push A out of the cache
        relay(checkers)
        while share := leader.receive():
            leader.send(machine.ask("example", cases.example, cases.n, "--seed", cases.seed,
                                    "--check", x_file, "--rhs", b_file, "--share", share))
        for file in b_file, x_file:
            file.unlink()
        return None

    write_loads(b_file, cases.id, cases.n, cases.count)
    participants = Leader(machine.host, len(set(machine.workers) - {machine.host}))
    is_patched = cases.rows + cases.cols > 0
    if is_patched:
        machine.ask("example", cases.example, cases.n, machine.folder, "--seed", cases.seed,
                    "--patch", cases.rows, cases.cols)
    participants.announce("begin")
    with faults():
        timed = _time_held if cases.held else _time_patch if is_patched else _time_as_client
        record = timed(machine, cases, b_file, x_file)
    print(f"{cases.id}: {record}", flush=True)  # the check takes a while
    checkers = machine.with_live_workers(participants.hosts())
    participants.keep_only(checkers)
    participants.announce(checkers)
    if not cases.held:
        machine.ask("timeline", cases.id, "-o", machine.folder / f"{cases.id}.trace.json")
    relay(checkers)
    count = SHARES_OF_EACH * len(checkers)
    shares = participants.share_out([f"{number}/{count}" for number in range(count)])
    return record | {"check": _verdict(shares, cases.n)}


def _time_as_client(machine: Machine, cases: LoadCases, b_file: Path, x_file: Path) -> dict[str, Any]:
    began_s = time.monotonic()
    job = machine.ask("solve", "--matrix-of", cases.matrix_of, b_file, "--id", cases.id, "-o", x_file)
    return {"count": cases.count, "downloaded_s": time.monotonic() - began_s,
            **{name: job[name] for name in ("seconds", "attempts", "refinement_steps", "recoveries")}}


def _time_held(machine: Machine, cases: LoadCases, b_file: Path, x_file: Path) -> dict[str, Any]:
    """A request for each, to the host that the last reply has named."""
    each_s, address = [], None
    shutil.copy(b_file, x_file)
    with mapped(x_file) as entries:
        for column in range(cases.count):
            b = entries[column::cases.count].tobytes()
            began_s = time.monotonic()
            reply = machine.post(f"jobs/{cases.matrix_of}/solve?sha256={sha256(b).hexdigest()}", b, address)
            each_s.append(time.monotonic() - began_s)
            entries[column::cases.count] = memoryview(reply[:len(b)]).cast("d")
            address = next((host["address"] for host in json.loads(reply[len(b):])["hosts"]), None)
    return {"each_s": each_s}


def _time_patch(machine: Machine, cases: LoadCases, b_file: Path, x_file: Path) -> dict[str, Any]:
    """Leaves the b and the x of the matrix without the patch, which the example can check."""
    i, r, j, c = files = [machine.folder / f"{name}.npy" for name in "IRJC"]
    words = ["--rows", i, r] * (cases.rows > 0) + ["--cols", j, c] * (cases.cols > 0)
    _reverse_signs(b_file, cases, cases.rows)
    began_s = time.monotonic()
    job = machine.ask("solve", "--matrix-of", cases.matrix_of, b_file, *words, "--id", cases.id, "-o", x_file)
    downloaded_s = time.monotonic() - began_s
    _reverse_signs(b_file, cases, cases.rows)
    _reverse_signs(x_file, cases, cases.cols)
    for file in files:
        file.unlink(missing_ok=True)
    return {"downloaded_s": downloaded_s,
            **{name: job[name] for name in ("patch", "seconds", "attempts", "recoveries")}}


def _verdict(shares: list[dict[str, Any]], n: int) -> dict[str, Any]:
    """The componentwise error, over all rows and columns, is at least any column's normwise one."""
    error = max(share["componentwise_error"] for share in shares)
    all_rows = sum(share["end_row"] - share["first_row"] for share in shares) == n
    return {"verified": all_rows and error <= shares[0]["bound"], "componentwise_error": error}
