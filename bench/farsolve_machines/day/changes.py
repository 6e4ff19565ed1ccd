"""A local change to a matrix: some rows get springs as stiff as their diagonal entries.

With S for the springs, x solves (A + S)·x = b if it solves A·x = b − S·x, which any machine can check.
"""

from array import array
from pathlib import Path

from ..machine import Machine
from ..npy import mapped, write_npy
from .arrival import Arrival

Springs = list[tuple[int, float]]  # rows, and their stiffness


def write_change(machine: Machine, job: Arrival, folder: Path) -> Springs:
    """Writes the rows' numbers to I.npy, and the rows to A.npy."""
    number, count = map(int, str(job.changed_share).split("/"))
    # A share is whole parts, and a small matrix has few.
    count = min(count, job.n // machine.ask("rows", "--n", job.n, "--share", "0/1")["rows_per_part"])
    share = machine.ask("example", job.example, job.n, folder, "--seed", job.seed,
                        "--share", f"{number % count}/{count}")
    rows = range(share["first_row"], share["end_row"])
    write_npy(folder / "I.npy", "<i8", (len(rows),), array("q", rows).tobytes())
    springs = []
    with mapped(folder / "A.npy") as entries:
        for place, row in enumerate(rows):
            springs.append((row, entries[place * job.n + row]))
            entries[place * job.n + row] *= 2
    return springs


def subtract_springs(b_file: Path, x_file: Path, loads: int, springs: Springs) -> None:
    with mapped(b_file) as b, mapped(x_file) as x:
        for row, stiffness in springs:
            for place in range(row * loads, (row + 1) * loads):
                b[place] -= stiffness * x[place]
