"""A user whose few jobs are large, so that faults fall in the middle of a factorisation."""

import math
from collections.abc import Callable

from .data import COMPLEX, Data, Recipe
from .history import ENDED, Call
from .load import User

FAMILIES = ["dam", "dam", "bridge", "thin-walled", "random", "helmholtz", "complex-random"]
PATIENCE_S = 120
POLL_S = 1


class HeavyUser(User):
    """Its orders are from half of `max_n` up, and lower for complex systems, which have as many bytes."""

    def _stories(self) -> dict[Callable[[], None], int]:
        return {self.study: 6, self.race: 1}

    def study(self) -> None:
        """Half of the matrices get a second load case, and most are then deleted to make room."""
        recipe = self._recipe()
        first = self._submit(recipe)
        self._follow(first.id)
        if first.exit == 0 and self._draw.random() < 0.5:
            with self._recorder.data(self._other_loads(recipe)) as data:
                second = self._insist("submit", self._new_id(), data, matrix_of=first.id)
            self._follow(second.id)
        if self._draw.random() < 0.7 and self._ask("result", first.id).answer:
            self._insist("delete", first.id)

    def _recipe(self) -> Recipe:
        family = self._draw.choice(FAMILIES)
        n = self._load.max_n * self._draw.uniform(0.5, 1)
        recipe = Recipe(family, round(n / math.sqrt(2) if family in COMPLEX else n), self._seed())
        return self._other_loads(recipe) if self._draw.random() < 0.4 else recipe

    def _options(self, n: int) -> list[str]:
        """Narrow panels make a job last: each step waits for the other sites."""
        options = ["--precision", "fp64"] if self._draw.random() < 0.5 else []
        width = self._draw.choice([0, 48, 64, 100, 256])
        return options + (["--panel-width", str(width)] if width else [])

    def _ask(self, verb: str, job_id: str = "", data: Data | None = None, matrix_of: str = "") -> Call:
        if not data:
            return super()._ask(verb, job_id)
        return self._recorder.call(verb, job_id, data, timeout_s=PATIENCE_S, matrix_of=matrix_of,
                                   options=self._options(data.recipe.n))

    def _follow(self, job_id: str) -> None:
        """It watches every step, which gives the rules on checkpoints something to compare."""
        while not self._stop.wait(POLL_S):
            call = self._ask("status", job_id)
            if call.exit == 5 or call.state in (*ENDED, "uploading"):
                break
        self._insist("result", job_id)
