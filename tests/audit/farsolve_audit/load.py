"""Concurrent users with uneven habits, each acting out one short story after another."""

import itertools
import math
import random
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace

from .data import BOUNDARY_ELEMENTS, COMPLEX, COMPLEX_SINGULAR, REGULAR, SINGULAR, Data, Recipe
from .history import Call
from .recorder import Recorder

REPEATS = 4  # of a command that exits 3; the final phase follows up what is left
MOST_STEPS = 60
COMPLEX_SHARE = 0.2  # of the matrices, and of the random loads
LOW_RANK_SHARE = 0.8  # of the boundary-element models, which at these sizes would all go dense


@dataclass(frozen=True)
class Load:
    seed: int = 1
    clients: int = 6
    max_n: int = 3000


def race(recorder: Recorder, verb: str, job_id: str, recipes: list[Recipe], vias: list[str],
         timeout_s: float = 15) -> list[Call]:
    """Submits each recipe through its worker, all at the same moment and with the same id."""
    def enter(data: Data, via: str) -> Call:
        return recorder.call(verb, job_id, data, via=via, timeout_s=timeout_s)

    with ExitStack() as stack, ThreadPoolExecutor(len(recipes)) as pool:
        calls = list(pool.map(enter, [stack.enter_context(recorder.data(each)) for each in recipes], vias))
    return calls


def draw_options(draw: random.Random, n: int) -> list[str]:
    """Four jobs in five name a panel width, without which these sizes stay inside one site."""
    options = ["--precision", "fp64"] if draw.random() < 0.4 else []
    chance = draw.random()
    if chance < 0.5:
        options += ["--panel-width", str(math.ceil(n / draw.randint(1, MOST_STEPS)))]
    elif chance < 0.8:
        options += ["--panel-width", "256"]
    return options


class User:
    def __init__(self, recorder: Recorder, load: Load, name: str, known_ids: list[str],
                 stop: threading.Event) -> None:
        self._recorder, self._load, self._known_ids, self._stop = recorder, load, known_ids, stop
        self._draw = random.Random(f"{load.seed}/{name}")
        # A sequence of its own, so that what else a seed does is the same at any COMPLEX_SHARE.
        self._draw_dtype = random.Random(f"{load.seed}/{name}/dtype")
        self._draw_method = random.Random(f"{load.seed}/{name}/method")
        self._sites = recorder.sites()
        run = uuid.uuid4().hex[:4]  # a cluster never takes an id twice, but may see a seed twice
        self._ids = (f"{name}{run}-{number}" for number in itertools.count(1))

    def work(self) -> None:
        stories = self._stories()
        mean_rest_s = self._draw.choice([0.05, 0.3, 1.5])
        while not self._stop.wait(self._draw.expovariate(1 / mean_rest_s)):
            self._draw.choices(list(stories), list(stories.values()))[0]()

    def _stories(self) -> dict[Callable[[], None], int]:
        """With their weights."""
        return {self.solve: 4, self.submit_and_follow: 6, self.burst: 1, self.cancel: 2, self.delete: 2,
                self.new_load_cases: 2, self.resubmit: 2, self.race: 3, self.singular: 1, self.look_back: 6,
                self.look_around: 1}

    # Stories

    def solve(self) -> None:
        with self._recorder.data(self._recipe()) as data:
            self._insist("solve", self._new_id(), data)

    def submit_and_follow(self) -> None:
        self._follow(self._submit(self._recipe()).id)

    def burst(self) -> None:
        for call in [self._submit(self._recipe()) for _ in range(self._draw.randint(2, 5))]:
            self._insist("wait", call.id)

    def cancel(self) -> None:
        job_id = self._submit(self._recipe()).id
        self._stop.wait(self._draw.uniform(0, 2))
        self._insist("cancel", job_id)
        self._follow(job_id)

    def delete(self) -> None:
        """Deletes a job, finished or not, then tries to get its id back."""
        recipe = self._recipe()
        job_id = self._submit(recipe).id
        if self._draw.random() < 0.5:
            self._follow(job_id)
        self._insist("delete", job_id)
        self._submit(self._draw.choice([recipe, self._variant(recipe)]), job_id)
        self._ask("result", job_id)

    def new_load_cases(self) -> None:
        """The first job may still be running, and may be deleted while the second needs its matrix."""
        recipe = self._recipe()
        first = self._submit(recipe)
        if first.exit != 0:
            return
        if self._draw.random() < 0.7:
            self._insist("wait", first.id)
        with self._recorder.data(self._other_loads(recipe)) as data:
            second = self._insist("submit", self._new_id(), data, matrix_of=first.id)
        if self._draw.random() < 0.3:
            self._insist("delete", first.id)
        self._follow(second.id)

    def resubmit(self) -> None:
        recipe = self._recipe()
        job_id = self._submit(recipe).id
        for again in self._draw.sample([recipe, self._variant(recipe)], 2):
            self._submit(again, job_id)
        self._follow(job_id)

    def race(self) -> None:
        """Two clients submit one id at once through different sites, mostly with different data."""
        job_id, recipe = self._new_id(), self._recipe()
        rival = recipe if self._draw.random() < 0.25 else self._variant(recipe)
        sites = self._draw.sample(sorted(set(self._sites.values())), 2)
        vias = [self._draw.choice([name for name, at in self._sites.items() if at == site]) for site in sites]
        verb = self._draw.choice(["submit", "solve"])
        race(self._recorder, verb, job_id, [recipe, rival], vias)
        self._follow(job_id)

    def singular(self) -> None:
        recipe = Recipe(self._draw.choice(SINGULAR), self._draw.randint(100, 400), self._seed())
        if self._is_complex():
            recipe = replace(recipe, family=COMPLEX_SINGULAR)
        self._follow(self._submit(recipe).id)

    def look_back(self) -> None:
        """Reads anyone's job, mostly a recent one."""
        ids = self._known_ids[-self._draw.choice([10, 10, 100, 100_000]):]
        for job_id in self._draw.choices(ids, k=3) if ids else []:
            self._ask(self._draw.choice(["status", "result"]), job_id)

    def look_around(self) -> None:
        # Lists grow with the run, so they get rarer, to keep the history small.
        if self._draw.random() * len(self._known_ids) < 200:
            self._ask("list")
        self._ask(self._draw.choice(["status", "wait", "result", "cancel"]), next(self._ids))

    # Their parts

    def _new_id(self) -> str:
        job_id = next(self._ids)
        self._known_ids.append(job_id)
        return job_id

    def _seed(self) -> int:
        return self._draw.getrandbits(31)

    def _is_complex(self) -> bool:
        return self._draw_dtype.random() < COMPLEX_SHARE

    def _recipe(self) -> Recipe:
        """Half the sizes are spread evenly in log n, to reach the tiny ones."""
        position, most = self._draw.random(), self._load.max_n
        n = round(most**position) if self._draw.random() < 0.5 else math.ceil(most * position**2)
        recipe = Recipe(self._draw.choice(REGULAR) if n >= 100 else "random", max(n, 1), self._seed())
        if self._is_complex():
            recipe = replace(recipe, family=self._draw_dtype.choice(COMPLEX))
        return self._other_loads(recipe) if self._draw.random() < 0.15 else recipe

    def _other_loads(self, recipe: Recipe) -> Recipe:
        return replace(recipe, load_cases=self._draw.randint(1, 3), load_seed=self._seed(),
                       complex_loads=self._is_complex())

    def _variant(self, recipe: Recipe) -> Recipe:
        """Other data, mostly of the same shape, so that a mixture of the two would fit together."""
        reseeded = replace(recipe, seed=self._seed())
        resized = replace(recipe, n=recipe.n + 1)
        return self._draw.choice([reseeded, reseeded, self._other_loads(recipe), resized])

    def _ask(self, verb: str, job_id: str = "", data: Data | None = None, matrix_of: str = "") -> Call:
        """A client pinned to one worker, which may be down, is less patient."""
        via = self._draw.choice(list(self._sites)) if self._draw.random() < 0.6 else ""
        timeout_s = (10 if data or verb == "wait" else 3) if via else 20
        if data:
            timeout_s += data.recipe.n**2 // 2_000_000
        return self._recorder.call(verb, job_id, data, via=via, timeout_s=timeout_s, matrix_of=matrix_of,
                                   options=self._options_for(data.recipe) if data else [])

    def _options_for(self, recipe: Recipe) -> list[str]:
        options = draw_options(self._draw, recipe.n)
        may_compress = recipe.family in BOUNDARY_ELEMENTS and "--precision" not in options
        if may_compress and self._draw_method.random() < LOW_RANK_SHARE:
            options += ["--method", "low-rank"]
        return options

    def _insist(self, verb: str, job_id: str, data: Data | None = None, matrix_of: str = "") -> Call:
        for _ in range(REPEATS):
            call = self._ask(verb, job_id, data, matrix_of)
            if call.exit != 3 or self._stop.wait(self._draw.random()):
                break
        return call

    def _submit(self, recipe: Recipe, job_id: str = "") -> Call:
        with self._recorder.data(recipe) as data:
            return self._insist("submit", job_id or self._new_id(), data)

    def _follow(self, job_id: str) -> None:
        for _ in range(self._draw.randint(0, 6)):
            if self._ask("status", job_id).state not in ("queued", "running", "paused"):
                break
            self._stop.wait(self._draw.uniform(0, 0.8))
        if self._insist("wait", job_id).exit != 3:
            self._ask("result", job_id)
            self._ask("result", job_id)


@contextmanager
def running_load(recorder: Recorder, load: Load, kind: type[User] = User,
                 stop: threading.Event | None = None) -> Iterator[None]:
    """The users work until the block ends, and then finish their stories. Loads may share `stop`."""
    stop = stop or threading.Event()
    known_ids: list[str] = []
    with ThreadPoolExecutor(load.clients) as pool:
        users = [pool.submit(kind(recorder, load, f"u{number}.", known_ids, stop).work)
                 for number in range(load.clients)]
        try:
            yield
        finally:
            stop.set()
        for user in users:
            user.result()
