"""What happens when. Every machine draws the same day from the seed."""

import argparse
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from . import office_day
from .arrival import BUSY_USERS, USERS, Arrival, Crash

OPENING_SWEEP, OPENING_BURST = 4, 6
SWEEP_CHANCE = 0.25
LOAD_CASE_CHANCE = 0.3
CRASH_CHANCE = 0.8


@dataclass(frozen=True)
class Day:
    n: int
    jobs: int
    length_s: float
    seed: int
    calm: bool
    burst: Sequence[int] = ()
    sent_from: str = "one-host"
    example: str = "dam"
    office: str | None = None
    office_mbit: float = office_day.USUAL_MBIT
    coding: str = "auto"

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        parser.add_argument("--jobs", type=int, default=30)
        parser.add_argument("--length-s", type=float, default=1200, help="over which the jobs arrive")
        parser.add_argument("--seed", type=int, default=1, help="it is also in the jobs' ids")
        parser.add_argument("--calm", action="store_true", help="no crashes and no pauses")
        parser.add_argument("--burst", type=int, nargs="+", default=[], metavar="N",
                            help="only a matrix of each order, all at once, each with a user and a crash")
        parser.add_argument("--burst-of", default=Day.example, help="its example; seeds follow the day's")
        parser.add_argument("--office", choices=["day", "peak"],
                            help="the office day, or its twelve busiest minutes, within --length-s")
        parser.add_argument("--office-mbit", type=float, default=Day.office_mbit,
                            help="an office's line; the branch's and the university's are in proportion")
        parser.add_argument("--coding", default=Day.coding, choices=["auto", "raw", "coded"],
                            help="of what one host sends; auto leaves a matrix of under 1 GiB raw")
        parser.add_argument("--sent-from", default=Day.sent_from,
                            choices=["one-host", "everywhere", "users-sites", "one-site"],
                            help="which machines upload a job: a sender, all, those of its user's site, or "
                                 "those of the first site")

    @staticmethod
    def of(options: argparse.Namespace) -> "Day":
        return Day(options.n, options.jobs, options.length_s, options.seed, options.calm, options.burst,
                   options.sent_from, options.burst_of, options.office, options.office_mbit, options.coding)

    def offices(self) -> list[office_day.Office]:
        share = self.office_mbit / office_day.USUAL_MBIT
        return [replace(office, mbit=share * office.mbit) for office in office_day.OFFICES]

    def _pace(self) -> float:
        return self.length_s / (office_day.DAY_S if self.office == "day" else office_day.PEAK_S)

    def during_peak(self, span_s: tuple[float, float]) -> tuple[float, float]:
        """From seconds of the real peak to those of this day."""
        before_s = office_day.PEAK_AT_S if self.office == "day" else 0
        return self._pace() * (before_s + span_s[0]), self._pace() * (before_s + span_s[1])

    def sending_site(self, user: str, sites: list[str]) -> str | None:
        """None if every machine sends its own rows."""
        users_site = sites[int(user.removeprefix("user")) % len(sites)]
        return {"users-sites": users_site, "one-site": sites[0]}.get(self.sent_from)

    def arrivals(self, workers: int) -> list[Arrival]:
        """Orders are uniform from n/4 to n. A load case uses one of the last three matrices."""
        chance = random.Random(self.seed)
        if self.office:
            jobs = (office_day.whole_day if self.office == "day" else office_day.peak)(self.seed, workers)
            return office_day.scaled(jobs, self.n, self._pace(), self.calm)
        if self.burst:
            return [Arrival(f"day{self.seed}-{number}", f"user{len(BUSY_USERS) + number}", 0, self.example, n,
                            self.seed + number - 1, None,
                            None if self.calm else Crash.draw(chance, workers))
                    for number, n in enumerate(self.burst, 1)]
        arrivals: list[Arrival] = []
        for number, (at_s, user) in enumerate(self._submissions(chance), 1):
            crash = Crash.draw(chance, workers)
            crashes = chance.random() < CRASH_CHANCE and not self.calm
            matrix = ("dam" if chance.random() < 0.8 else "random", chance.randint(self.n // 4, self.n),
                      chance.randrange(1 << 30))
            owner = None
            if at_s > 0 and user not in BUSY_USERS and chance.random() < LOAD_CASE_CHANCE:
                owner = chance.choice([each for each in arrivals if not each.matrix_of][-3:])
                matrix = owner.example, owner.n, owner.seed
            arrivals.append(Arrival(f"day{self.seed}-{number}", user, at_s, *matrix,
                                    owner.id if owner else None, crash if crashes else None))
        return arrivals

    def _submissions(self, chance: random.Random) -> list[tuple[float, str]]:
        """Busy users send sweeps of three or four jobs at once, which make about half of all."""
        light = [f"user{number}" for number in range(len(BUSY_USERS) + 1, USERS + 1)]
        users = [BUSY_USERS[0]] * OPENING_SWEEP + chance.sample(light, OPENING_BURST - OPENING_SWEEP)
        submissions = [(0.0, user) for user in users]
        while len(submissions) < self.jobs:
            at_s = chance.uniform(0.05, 1) * self.length_s
            if chance.random() < SWEEP_CHANCE:
                submissions += [(at_s, chance.choice(BUSY_USERS))] * chance.randint(3, 4)
            else:
                submissions.append((at_s, chance.choice(light)))
        return sorted(submissions[:self.jobs], key=lambda submission: submission[0])
