"""Restarts a worker with a library that plants a fault."""

import sysconfig
from pathlib import Path

from common import ROOT

from farsolve_lab import Cluster

FAKETIME = Path("/usr/lib") / str(sysconfig.get_config_var("MULTIARCH")) / "faketime/libfaketimeMT.so.1"
BUILT = ROOT / "build/bin"


def preload(cluster: Cluster, name: str, library: Path, **environment: object) -> None:
    assert library.exists(), "scripts/build all provides it"
    cluster.restart(name, environment={"LD_PRELOAD": library, **environment})
