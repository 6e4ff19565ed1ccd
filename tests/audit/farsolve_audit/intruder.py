"""A second user, who takes the others' ids for jobs of their own, and tries to get at the others' jobs."""

import random
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .data import Recipe
from .history import Call
from .recorder import Recorder

VICTIM = "admin"
TIMEOUT_S = 5


def _prowl(recorder: Recorder, seed: int, sightings: list[Call], stop: threading.Event) -> None:
    draw = random.Random(f"{seed}/intruder")
    while not stop.wait(draw.expovariate(2)):
        if not sightings:
            continue
        victim = draw.choice(sightings[-20:])
        via = draw.choice(list(recorder.sites()))
        verb = draw.choice(["status", "result", "cancel", "delete", "list", "reuse", "imitate"])
        if verb == "list":
            recorder.call(verb, via=via, timeout_s=TIMEOUT_S)
        elif verb == "reuse":
            with recorder.data(Recipe("random", min(victim.job["n"], 500), 1)) as data:
                recorder.call("submit", uuid.uuid4().hex, data, matrix_of=f"{VICTIM}/{victim.id}", via=via,
                              timeout_s=TIMEOUT_S)
        elif verb == "imitate":
            with recorder.data(Recipe("random", 40, draw.getrandbits(31))) as data:
                recorder.call("solve", victim.id, data, via=via, timeout_s=TIMEOUT_S)
        else:
            recorder.call(verb, f"{VICTIM}/{victim.id}", via=via, timeout_s=TIMEOUT_S)


@contextmanager
def intruding(recorder: Recorder, victims: Recorder, seed: int) -> Iterator[None]:
    """During the block it goes after the jobs whose acknowledgement `victims` has seen."""
    stop = threading.Event()
    sightings: list[Call] = []
    victims.listeners.append(lambda call: sightings.append(call) if call.submits and call.exit == 0 else None)
    with ThreadPoolExecutor(1) as pool:
        prowler = pool.submit(_prowl, recorder, seed, sightings, stop)
        try:
            yield
        finally:
            stop.set()
        prowler.result()
