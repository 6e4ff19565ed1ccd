"""Shares and unshares jobs, issues and revokes tokens, and presses against a quota, while others work."""

import random
import re
import threading
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .data import Recipe
from .history import Call
from .recorder import Recorder

OWNER, GUEST, LIMITED, STRANGER = "owner", "guest", "limited", "stranger"
MOST_JOBS = 2  # the quota of LIMITED
FOR_ADMINS = ["user list", "audit", "drain", "may-stop"]
REVOKED_WITHIN_S = 5
TIMEOUT_S = 5
TRIES = 8


class Clerk:
    """All accounts write one history. Each call names its account, whose file is ACCOUNT.toml beside it."""

    def __init__(self, recorder: Recorder, seed: int, stop: threading.Event) -> None:
        self._recorder, self._stop = recorder, stop
        self._draw = random.Random(f"{seed}/clerk")
        self._workers = list(recorder.sites())
        self._solved = ""  # the owner's latest job

    def work(self) -> None:
        forged = re.sub(r"fs_\w{64}", f"fs_{self._draw.randbytes(32).hex()}", self._file(GUEST).read_text())
        self._file(STRANGER).write_text(forged)
        stories: list[Callable[[], None]] = [self.share, self.revoke, self.trespass, self.exceed_quota]
        while not self._stop.wait(self._draw.random()):
            story = self._draw.choices(stories, [3, 3, 3, 1])[0] if self._solved else self.share
            story()

    def share(self) -> None:
        job_id = uuid.uuid4().hex[:12]
        with self._recorder.data(Recipe("random", 60, self._draw.getrandbits(31))) as data:
            if self._recorder.call("solve", job_id, data, account=OWNER, timeout_s=30).exit != 0:
                return
        self._solved = job_id
        for change in ("", "share", "unshare"):
            if change:
                self._insist(OWNER, change, job_id, GUEST)
            for verb in ("result", "status", self._draw.choice(["cancel", "delete"]), "result"):
                self._ask(GUEST, verb, f"{OWNER}/{job_id}")

    def revoke(self) -> None:
        """The token is one more of the owner's, and its id is the account's name."""
        file = self._file(uuid.uuid4().hex)
        if not (account := self._ask("", "token add", OWNER, "-o", str(file)).token_id):
            return
        file.rename(self._file(account))
        for _ in range(3):
            self._ask(account, "result", self._solved)
        self._insist("", "token revoke", OWNER, account)
        self._stop.wait(REVOKED_WITHIN_S)
        for _ in range(6):
            self._ask(account, "result", self._solved)

    def trespass(self) -> None:
        self._ask(STRANGER, self._draw.choice(["status", "result", "delete"]), f"{OWNER}/{self._solved}")
        self._ask(STRANGER, "list")
        verb = self._draw.choice(FOR_ADMINS)
        self._ask(GUEST, verb, "", *{"drain": ["worker1", "--undo"], "may-stop": ["worker1"]}.get(verb, []))

    def exceed_quota(self) -> None:
        def submit(job_id: str, via: str) -> None:
            self._recorder.call("submit", job_id, data, account=LIMITED, via=via, timeout_s=TIMEOUT_S,
                                options=["--panel-width", "2"])
            self._recorder.call("list", account=LIMITED, timeout_s=TIMEOUT_S)

        ids = [uuid.uuid4().hex[:12] for _ in range(2 * MOST_JOBS)]
        with self._recorder.data(Recipe("random", 100, 1)) as data, ThreadPoolExecutor(len(ids)) as pool:
            list(pool.map(submit, ids, self._draw.sample(self._workers, len(ids))))
        for job_id in self._insist(LIMITED, "list").listing:
            self._insist(LIMITED, "delete", job_id)

    def _file(self, account: str) -> Path:
        return self._recorder.folder / f"{account}.toml"

    def _ask(self, account: str, verb: str, job_id: str = "", *words: str) -> Call:
        return self._recorder.call(verb, job_id, account=account, options=words,
                                   via=self._draw.choice(self._workers), timeout_s=TIMEOUT_S)

    def _insist(self, account: str, verb: str, job_id: str = "", *words: str) -> Call:
        for _ in range(TRIES):
            call = self._ask(account, verb, job_id, *words)
            if call.exit != 3 or self._stop.wait(1):
                break
        return call
