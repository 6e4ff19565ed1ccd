"""A job loses its input before its acknowledgement, and its status says "submit it anew". The same A and b
are then exit 4, "different data was committed under it", if they travel raw and had travelled coded, or
the other way round. The default, `--coding auto`, chooses the form anew each time, by the speed of the
line, the cores and the free memory and disk.

Steps: `submit` a job that starts on its team's copies. Once it runs, kill the client, and wipe the two
workers of eight that hold A. The id becomes an upload again. Repeat the command with the same files and
the other `--coding`.

Promises U2 ("Coded or raw ... the same numbers are one job"), O4 ("the same numbers in any form are one
job") and C5.

Cause: the key bound/ID keeps only the job's input_digest (control/jobs/job_record.cpp and :119), and that
differs with the form: manifest_of() hashes the parts' SHA-256s of a raw matrix, and the sum of a coded
one (node/saving/submission.cpp: 89-96). unbind() drops the fingerprint (control/jobs/provisional.cpp),
and hold_to_binding() compares the two digests as they are (job_record.cpp). restate_for(), which compares
across forms, runs only for a job that is still committed.

Control: the same fault, with the repeat in the first form, is solved. Other numbers stay exit 4.
"""

from pathlib import Path

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise

from farsolve_lab import holds

N = 1600
SETTINGS = {"defer_parity_from_n": 0, "low_rank_from_n": 0, "team_workers": 2, "upload_expiry_s": 300}


def lose(lab, system, job_id, coding):
    """Leaves an id whose input was lost before the acknowledgement."""

    def sizes():
        return {
            node.name: sum(file.stat().st_blocks for file in Path(node.data_dir).glob("store/*.segment"))
            for node in lab.nodes("worker")
        }

    before = sizes()
    holds.hold(job_id, "ordering")
    client = lab.start("submit", system.a, system.b, id=job_id, coding=coding, method="low-rank")
    holds.await_coordinator(job_id)
    client.kill()
    job, after = lab.status(job_id), sizes()
    given(
        not job["acknowledged"] and job["matrix"]["coded"] == (coding == "coded"),
        f"it runs {coding}, unacknowledged",
    )
    holders = sorted(after, key=lambda name: before[name] - after[name])[:2]
    lab.wipe(*holders)
    holds.release(job_id)
    lab.restart(*holders)
    job = lab.watch(job_id, lambda job: job["state"] in ("uploading", "solved", "failed"), every_s=1)
    given(job["state"] == "uploading", "the input is lost")
    print(f"       {job_id}: {job['reason']}")


def case():
    system = System.example(SCRATCH / "dam", "dam", N)
    other = System.of(SCRATCH / "other", 2 * np.load(system.a), np.load(system.b))
    with holds.enabled(), cluster(SETTINGS, workers=8) as lab:
        for first, second in ("coded", "raw"), ("raw", "coded"):
            lose(lab, system, first, first)
            given(
                lab.run("submit", other.a, other.b, id=first, coding=second).code == 4,
                "other numbers are exit 4",
            )
            repeat = lab.run("solve", system.a, system.b, "-o", system.x, id=first, coding=second)
            promise(
                repeat.code == 0 and system.errors().passed,
                (
                    f"first {first}, then the same files {second}: exit"
                    f" {repeat.code} {repeat.stderr.strip()[-170:]}"
                ),
            )
            control = lab.run("solve", system.a, system.b, "-o", system.x, id=first, coding=first)
            given(control.code == 0 and system.errors().passed, f"control: {first} again is solved")
            print(f"       control: the same files {first} again are solved")


main(case)
