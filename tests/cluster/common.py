"""What the tests have in common, besides the fixtures of conftest.py."""

import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from farsolve_audit.trial import Trial
from farsolve_lab import Cluster, System, program, wait_until

ROOT = Path(__file__).parents[2]
MODELS = program().parents[1] / "share/farsolve/models"
WAYWARD = program().with_name("wayward")  # see tests/models/wayward.c

# The fixtures that make things.
Example = Callable[..., System]
NewCluster = Callable[..., Cluster]
NewTrial = Callable[..., Trial]

# Exit codes.
BAD_INPUT = 2
UNAVAILABLE = 3
TAKEN = 4
NO_SUCH_JOB = NOT_ALLOWED = 5

WIDTH = 256  # a small job that names none stays inside one site
# Otherwise MPICH opens every network device, and fails if another test's cluster has just taken one away.
MPI_IN_MEMORY = ("UCX_TLS", "self,sm")
BUILD_EXAMPLE = "cc -Wall -Wextra -Werror circle.c $(pkg-config --cflags --libs farsolve) -lm"


def new_id() -> str:
    return uuid.uuid4().hex


def read_live_files(folder: Path, pattern: str) -> dict[Path, bytes]:
    """Lists them anew if a node renames or erases one meanwhile."""
    while True:
        with suppress(FileNotFoundError):
            return {file: file.read_bytes() for file in folder.glob(pattern)}


def wait_until_it_serves(cluster: Cluster, worker: str) -> None:
    wait_until(lambda: cluster.run("list", via=worker, timeout=2).code == 0, f"{worker} to serve")


def check_notices(package: Path) -> None:
    """Each library that the Python package carries has its notice, and so has what is compiled in."""
    folder = package / "licences"
    listed = dict(line.split(": ", 1) for line in (folder / "README.txt").read_text().splitlines()[2:])
    carried = {file.name for file in package.glob("lib/**/*.so*")} - {"libfarsolve.so"}
    assert "libzstd.so.1" in carried and carried | {"nlohmann-json3-dev"} <= listed.keys()
    for name, entry in listed.items():
        assert "copyright" in (folder / entry.partition(",")[0]).read_text(errors="replace").lower(), name
    assert "facebook/zstd" in (folder / "libzstd1.txt").read_text()
    assert (folder / "common-licenses/Apache-2.0").is_file()
