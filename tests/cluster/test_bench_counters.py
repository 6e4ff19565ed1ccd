"""Who took part in storing, and until when, from the machines' counters."""

import json
from pathlib import Path

from farsolve_machines import recorder
from farsolve_machines.where.counters import Counters
from farsolve_machines.where.phases import of_storing


def counters(folder: Path, stored_mb: list[float]) -> Counters:
    folder.mkdir()
    (folder / recorder.FACTS).write_text(json.dumps({"host": "host", "worker": folder.name, "probe_s": 1}))
    rows = [dict.fromkeys(recorder.COLUMNS, 0) | {"at_s": at_s, "stored_mb": mb}
            for at_s, mb in enumerate(stored_mb)]
    (folder / recorder.RECORD).write_text("".join(",".join(map(str, row.values())) + "\n" for row in rows))
    return Counters(folder)


def test_an_upload_ends_on_each_machine_that_stored_a_share_when_it_has_that_share(tmp_path: Path) -> None:
    stored_mb = {"early": [7, 107, 107, 107], "late": [0, 30, 60, 90], "idle": [50, 50, 51, 51]}
    machines = {name: counters(tmp_path / name, mb) for name, mb in stored_mb.items()}
    assert of_storing("upload", machines, 0, 3).finished_s == {"early": 1, "late": 3}


def test_a_neighbours_files_on_the_same_disk_are_not_counted(tmp_path: Path) -> None:
    for file in ("own/blocks/1", "neighbour/1"):
        (tmp_path / file).parent.mkdir(parents=True)
        (tmp_path / file).write_bytes(b"x" * 2_000_000)
    assert 2 <= recorder.stored_mb(tmp_path / "own") < 2.2
