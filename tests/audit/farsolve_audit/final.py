"""The last phase, once all faults have healed: every job must end, and read the same everywhere."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from .data import Data, Recipe
from .history import Call, read_calls
from .recorder import Recorder

THREADS = 8


class _FinalPhase:
    def __init__(self, recorder: Recorder, patience_s: float) -> None:
        self._recorder = recorder
        self._patience_s = patience_s
        self._deadline = time.monotonic() + patience_s

    def insist(self, verb: str, job_id: str = "", data: Data | None = None, via: str = "") -> Call:
        while True:
            call = self._call(verb, job_id, data, via)
            if call.exit != 3 or not self._in_time():
                return call
            time.sleep(0.5)

    def _call(self, verb: str, job_id: str, data: Data | None = None, via: str = "") -> Call:
        return self._recorder.call(verb, job_id, data, via=via, timeout_s=20 if self._in_time() else 3)

    def _in_time(self) -> bool:
        return time.monotonic() < self._deadline

    def await_end(self, job_id: str) -> Call:
        """An upload that its client gave up never ends, and nothing was promised about it. A job that was
        never acknowledged can become one again, when its id comes free."""
        while (call := self.insist("status", job_id)).state in ("queued", "running", "paused"):
            call = self._call("wait", job_id)
            if call.exit != 3 or not self._in_time():
                break
        return call

    def renew_patience(self) -> None:
        self._deadline = time.monotonic() + self._patience_s


def final_phase(recorder: Recorder, patience_s: float = 180, readers: int = 3,
                left_down: Sequence[str] = ()) -> None:
    """Reads each job through `readers` workers, tries each deleted id, and solves one new system."""
    recorder.final = True
    calls = read_calls(recorder.folder)
    deleted = {call.id for call in calls if call.verb == "delete" and call.exit == 0}
    workers = [name for name in recorder.sites() if name not in left_down]
    phase = _FinalPhase(recorder, patience_s)

    def reread(last: Call) -> None:
        if last.id in deleted:
            phase.insist("submit", last.id, small)
        elif last.exit != 5 and last.state != "uploading":
            for via in random.Random(last.id).sample(workers, min(readers, len(workers))):
                phase.insist("result", last.id, via=via)

    with recorder.data(Recipe("random", 50, len(calls))) as small, ThreadPoolExecutor(THREADS) as pool:
        ends = list(pool.map(phase.await_end, sorted({call.id for call in calls if call.submits})))
        phase.renew_patience()
        phase.insist("solve", f"final-{time.time_ns()}", small)
        list(pool.map(reread, ends))
    phase.insist("list")
