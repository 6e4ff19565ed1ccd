"""Several users at once, each with a token, habits and a history of their own, for a long run."""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .clerk import GUEST, LIMITED, MOST_JOBS, OWNER, Clerk
from .final import final_phase
from .heavy import HeavyUser
from .intruder import VICTIM, intruding
from .load import Load, running_load
from .recorder import Recorder

HEAVY, INTRUDER = "heavy", "intruder"
SHARES = {VICTIM: 1 / 2, "ann": 1 / 3, "bob": 1 / 6}  # of the ordinary clients
USERS = [*SHARES, HEAVY, INTRUDER]  # each has a folder
ACCOUNTS = "accounts"  # the clerk's folder


class Office:
    def __init__(self, program: Path, admin_config: Path, folder: Path) -> None:
        self._accounts = Recorder(program, admin_config, folder / ACCOUNTS)
        for name, quota in {OWNER: 0, GUEST: 0, LIMITED: MOST_JOBS}.items():
            self._accounts.add_user(name, folder / ACCOUNTS / f"{name}.toml", "--max-jobs", str(quota))
        self._users: dict[str, Recorder] = {}
        for name in USERS:
            config = admin_config if name == VICTIM else folder / name / "client.toml"
            self._accounts.add_user(name, config)
            self._users[name] = Recorder(program, config, folder / name)

    @contextmanager
    def working(self, load: Load, heavy_n: int) -> Iterator[None]:
        """The heavy user has two clients, so that one job is factored while the next is uploaded."""
        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
            clerk = pool.submit(Clerk(self._accounts, load.seed, stop).work)
            stack.callback(stop.set)
            for number, (name, share) in enumerate(SHARES.items()):
                habits = Load(load.seed + number, max(1, round(share * load.clients)), load.max_n)
                stack.enter_context(running_load(self._users[name], habits, stop=stop))
            heavy = Load(load.seed, 2, heavy_n)
            stack.enter_context(running_load(self._users[HEAVY], heavy, HeavyUser, stop))
            stack.enter_context(intruding(self._users[INTRUDER], self._users[VICTIM], load.seed))
            yield
        clerk.result()

    def finish(self, patience_s: float, readers: int, left_down: Sequence[str]) -> None:
        with ThreadPoolExecutor(len(USERS)) as pool:
            list(pool.map(lambda user: final_phase(user, patience_s, readers, left_down),
                          self._users.values()))
