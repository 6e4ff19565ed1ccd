"""Records a sweep as one `solve` for each of its parameters, so that every rule on jobs applies."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from farsolve_lab import Cluster, Json

from . import systems
from .record import FORMS, Call, Record, document
from .systems import System


class Sweep(Call):
    """`each` has systems that differ only in their model's parameter."""

    def __init__(self, record: Record, lab: Cluster, user: str, group: str, each: Sequence[System],
                 timeout: float) -> None:
        self._each, folder = each, record.folder / "tmp" / group
        self.solves: list[Json] = []
        folder.mkdir(exist_ok=True)
        np.save(folder / "b.npy", systems.load_of(record.folder, each[0]))
        np.save(folder / "parameters.npy", [float(system[0].split(":")[2]) for system in each])
        model = systems.source(record.folder, each[0][0])[:-2]
        super().__init__(record, lab, user, "sweep", None, None, folder / "b.npy", *model,
                         *FORMS[each[0][2]].split(), "--parameters", folder / "parameters.npy",
                         "--group", group, "-o", folder, timeout=timeout)

    def _take(self, reply: Any) -> None:
        for system, job in zip(self._each, reply["jobs"], strict=True) if "jobs" in reply else []:
            number, user = next(self._record.numbers), self.entry["user"]
            entry = self.entry | dict(op="solve", number=number, system=system, words=[],
                                      job=f"{user}/{job['id']}", code=int(job["state"] != "solved"))
            if job["id"]:
                entry["doc"] = document(job)
            if job["file"]:
                copy = self._record.folder / f"tmp/x{number}.npy"
                self._record.keep_answer(entry, Path(shutil.copy(job["file"], copy)))
            self._record.add(**entry)
            self.solves.append(entry)
