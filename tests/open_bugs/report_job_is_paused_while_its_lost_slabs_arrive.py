"""Two workers of eight are wiped under a coded job, and its sender is on a slow line. The job is paused for
`missing_input` while the slabs are coming.

Its status says "Submit the same A and b again", and its log that the parts "are not sent again", although
the first command is sending them as fast as the line allows. The pause ends the job's epoch and gives up
its workers. Here the line has 3 Mbit/s; at n = 250,000 a strip takes 15 s on any line under about 90
Mbit/s. The control is the same fault on a fast line.

Promises C4 (jobs go on during a covered fault) and C5.
Cause: PartMender::await_missing (src/job/coordinator/low_rank/part_mender.cpp) and LostParts::await
(src/job/coordinator/record/lost_parts.cpp) give up 15 s after the last WHOLE strip, whatever bytes are
arriving.
"""

import time
from pathlib import Path

from case import SCRATCH, System, cluster, given, main, promise
from farsolve_lab import holds


def pair_without(lab, coordinator):
    """Two workers that hold the same strips."""
    stored = {
        node.name: b"".join(file.read_bytes() for file in Path(node.data_dir).glob("store/*.segment")).rstrip(
            b"\0"
        )
        for node in lab.nodes("worker")
    }

    def twin_of(name):
        own = stored[name]
        samples = [
            sample
            for at in range(1000, len(own), len(own) // 12)
            if len(set(sample := own[at:at + 64])) > 30
        ]
        return max(
            stored.keys() - {name}, key=lambda other: sum(sample in stored[other] for sample in samples)
        )

    one = max(stored.keys() - {coordinator, twin_of(coordinator)}, key=lambda name: len(stored[name]))
    return [one, twin_of(one)]


def pause_after_wipe(model, client_mbit):
    with holds.enabled(), cluster({"defer_parity_from_n": 0}, workers=8, rtt_ms=2) as lab:
        holds.hold("job", "loading")
        client = lab.start("solve", model.a, model.b, id="job", coding="coded", output=model.x, timeout=200)
        coordinator = holds.await_coordinator("job")
        time.sleep(1)
        pair = pair_without(lab, coordinator)
        lab.local("shape", client_mbit=client_mbit)
        lab.wipe(*pair)
        holds.release("job")
        lab.restart(*pair)
        until, paused = time.monotonic() + 35, None
        while not client.done and not paused and time.monotonic() < until:
            time.sleep(1)
            reply = lab.run("status", "job", json=True, timeout=10)
            paused = reply.code == 0 and reply.json["pause"] and reply.json["reason"]
        lab.local("shape", client_mbit=0)
        given(client.wait().code == 0, "the first command sends the slabs again, and gets x")
        given("to be sent again" in lab.run("logs", "job").stdout, "slabs were lost")
        model.check()
        return paused


def case():
    model = System.example(SCRATCH / "model", "dam", 5000)
    given(not pause_after_wipe(model, 0), "on a fast line, the job is not paused")
    paused = pause_after_wipe(model, 3)
    promise(
        not paused,
        (
            "while its sender was sending the lost slabs, the job was"
            f" {f'paused: {paused}' if paused else 'not paused'}"
        ),
    )


main(case)
