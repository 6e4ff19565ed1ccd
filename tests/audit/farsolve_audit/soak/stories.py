"""What the users do. Each story is a few commands; the record decides whether a promise held."""

import copy
import signal
import time
from collections.abc import Mapping

from farsolve_lab import issued

from . import systems
from .client import User, World
from .held_stories import HeldStories
from .matrix_stories import MatrixStories
from .record import ENDED, Call
from .source_stories import SourceStories
from .systems import OWN_LOAD, System

# The stories of the user `coder`, which --stories picks from.
SPECIAL = ("pieces", "pieces_and_a_rival", "abandoned_rows", "two_runs", "mixed_units")
LAYOUTS = ("halves", "columns", "tiles", "rows")


class Actor(HeldStories, MatrixStories, SourceStories):
    def __init__(self, world: World, user: User, seed: object, stories: Mapping[str, float],
                 rest_s: float) -> None:
        super().__init__(world, user, seed)
        self._stories, self._rest_s = stories, rest_s

    def run(self) -> None:
        while not self.world.over.wait(self.random.expovariate(1 / self._rest_s)):
            story = self.random.choices(list(self._stories), list(self._stories.values()))[0]
            if self.world.wanted and self.user.keep and "submit" in self._stories and self.chance(0.7):
                story = {"provisional": "freeze", "x": "solve"}.get(self.world.wanted, "submit")
            if not self.world.hushed:
                getattr(self, story)()

    def solve(self) -> None:
        job, system = self.fresh(), self.system()
        self.insist("solve", job, system, *self.options(),
                    library="python" if self.chance(0.2) and not systems.is_model(system[0]) else "")

    def submit(self) -> None:
        job, system, options = self.fresh(), self.system(), self.options()
        call = self.start("submit", job, system, *options)
        self.watch(job, lambda doc, code: not call.running, self.patience_s)
        if self.note(call.wait())["code"] == 3:
            self.insist("submit", job, system, *options)
        if job in self.user.jobs and self.chance(0.7):
            self.follow(job)

    def load_case(self) -> None:
        recent = [job for job in list(self.user.stored)
                  if job in self.user.jobs and job not in self.user.gone]
        base = self.random.choice(recent) if recent and self.chance(0.8) else self.known()[0]
        if not (system := self.user.jobs.get(base)):
            return
        job, op = self.fresh(matrix=False), self.random.choice(["solve", "submit"])
        case = self.system(system[0])
        call = self.start(op, job, case, *(self.options() if self.chance(0.4) else []), base=base, pinned=0.2)
        if self.chance(0.15):
            call.allow(self.random.uniform(0, 2))
            self.insist("delete", base)
        if self.note(call.wait())["code"] == 3:
            self.insist(op, job, case, base=base)
        elif call.entry["code"] == 5:  # Its matrix is gone. The message says to send A itself.
            self.user.gone.add(base)
            if systems.order(case[0]) < 4000 and self.chance(0.7):
                self.user.stored.append(job)
                self.insist(op, job, case)

    def read(self) -> None:
        if job := self.known()[0]:
            self.ask(self.random.choice(["status", "result", "result"]), job, pinned=0.9, timeout=6)
        if self.chance(0.03):
            self.ask("list", pinned=0.9)

    def repeat(self) -> None:
        job, system = self.known()
        if job:
            data = system if self.chance(0.5) else self.rival(system)
            op = self.random.choice(["solve", "submit"])
            self.ask(op, job, data, *self.options(), base=self.base_for(data))

    def race(self) -> None:
        job, system = self.fresh(), self.system()
        calls = [self.start(self.random.choice(["solve", "submit"]), job, data, pinned=0.7,
                            base=self.base_for(data))
                 for data in (system, self.rival(system), system)[:self.random.choice([2, 3])]]
        for call in calls:
            self.note(call.wait())

    def cancel(self) -> None:
        job, system = self.fresh(), self.system()
        call = self.start(self.random.choice(["solve", "submit"]), job, system)
        call.allow(self.random.uniform(0, 2 + systems.order(system[0]) / 400))
        ops = self.random.sample(["cancel", "delete", "result", "cancel"], 2)
        for other in [self.start(op, job, pinned=0.7) for op in ops]:
            other.wait()
        self.note(call.wait())
        self.ask("solve", job, system if self.chance(0.5) else self.rival(system))
        self.ask("result", job)

    def freeze(self) -> None:
        """A client stands still or dies, at best just after its commit, and other data takes its id."""
        job, system = self.fresh(), self.system()
        call = self.start(self.random.choice(["solve", "solve", "submit"]), job, system, pinned=0,
                          timeout=600, base=self.base_for(system) if self.chance(0.4) else None)
        if self.chance(0.7):
            self.watch(job, lambda doc, code: doc.get("input_sha256") or not call.running, 40)
        else:
            call.allow(self.random.uniform(0, systems.order(system[0]) / 1500))
        call.signal(signal.SIGSTOP if self.chance(0.7) else signal.SIGKILL)
        if self.record.on_moment("provisional", call.entry):
            self.watch(job, lambda doc, _: doc.get("state") in ("uploading", *ENDED)
                       or doc.get("acknowledged"), self.world.profile.lapse_s + 40)
        other = self.rival(system)
        self.insist("solve", job, other, base=self.base_for(other) if self.chance(0.4) else None)
        call.signal(signal.SIGCONT)
        self.note(call.wait(self.patience_s))

    def _send(self, job: str, system: System, share: str, stays: bool) -> Call:
        name, n, seed = system[0].split(":")
        return self.start("upload", job, system, "--example", name, "--seed", seed, "--n", n,
                          "--share", share, *["--stay"] if stays else ["--run", issued(job, system[0])],
                          pinned=0.1)

    def senders(self) -> None:
        """Rows from several senders, at times after an abandoned upload of another matrix under that id."""
        job, system, count, stay = self.fresh(), self.system(), self.random.choice([2, 3]), self.chance(0.6)
        shares = [f"{share}/{count}" for share in range(count)]
        if self.chance(0.5):
            stayed, other = self.chance(0.5), self.rival(system)
            abandoned = [self._send(job, other, share, stayed)
                         for share in self.random.sample(shares, self.random.randint(1, count))]
            abandoned[0].allow(self.random.uniform(0.5, 2 + systems.order(system[0]) / 800))
            for call in abandoned:
                call.signal(signal.SIGKILL)
                call.wait()
        calls, commit = [self._send(job, system, shares[0], stay)], None
        time.sleep(self.random.choice([0, 0, 2]))
        if stay and self.chance(0.5):  # `commit` waits for further rows, once a sender that stays has begun.
            if calls[0].until_it_says("staying"):
                commit = self.start("commit", job, system, *self.options(), pinned=0.1, early=True)
            time.sleep(self.random.uniform(0, 2))
        calls += [self._send(job, system, share, stay) for share in shares[1:]]
        for call in [] if commit else calls:
            call.until_it_says("staying")
        if not commit and self.chance(0.15):  # Another model with the same b gets there first.
            self.ask("submit", job, self.rival(system))
        if not commit and not any(call.entry.get("code") for call in calls):
            run = [] if stay else ["--run", issued(job, system[0])]
            commit = self.start("commit", job, system, *run, *self.options(), pinned=0.1)
        succeeded = commit and self.note(commit.wait())["code"] == 0
        for call in calls:
            call.wait(15 if succeeded else 1)
        if job in self.user.jobs:
            self.follow(job)

    def intrude(self) -> None:
        job, system = self.known(self.random.choice([user for user in self.world.users.values()
                                                     if user is not self.user]))
        op = self.random.choice("status result logs cancel delete share solve list drain".split())
        if job and op == "solve":
            self.ask(op, self.fresh(matrix=False), self.system(system[0]), base=job, timeout=20)
        elif op in ("list", "drain"):
            self.ask(op, None, None, *["worker1"] * (op == "drain"))
        elif job:
            self.ask(op, job, None, *[self.user.name] * (op == "share"), pinned=0.8)

    def share(self) -> None:
        job, system = self.known()
        guest = self._as("guest")
        if job and self.ask("share", job, None, guest.user.name)["code"] == 0:
            guest.ask("result", job)
            guest.ask("delete", job)
            guest.try_load_case(job, system)
            self.insist("unshare", job, None, guest.user.name)
            guest.ask("result", job, pinned=1)

    def token(self) -> None:
        """Revokes a token, and tries those revoked earlier."""
        admin, lab = self.world.lab, copy.copy(self.user.lab)
        lab.config = self.record.folder / f"tmp/token{next(self.record.numbers)}.toml"
        if self.chance(0.2):
            made = admin.run("token", "add", self.user.name, output=lab.config, json=True, timeout=10)
            if made.code == 0:
                self.ask("whoami", lab=lab, pinned=1)
                if admin.run("token", "revoke", self.user.name, made.json["token_id"], timeout=10).code == 0:
                    self.world.revoked.append((lab, self.record.now()))
        if (job := self.known()[0]) and self.world.revoked:
            lab, when = self.busy(reversed(self.world.revoked))
            self.ask("result", job, lab=lab, pinned=1, revoked_at=when)

    def pieces(self) -> None:
        """The C library sends columns or tiles. At times the program dies, and runs again."""
        job, system = self.fresh(), self.system()
        if self.chance(0.3):
            call = self.start("solve", job, system, "--layout", self.random.choice(LAYOUTS), library="c",
                              pinned=0)
            self.note(call.wait(self.random.uniform(0.3, 2)))
        for _ in range(3):
            entry = self.hand_over(job, system, self.random.choice(LAYOUTS))[1]()
            if entry["code"] != 3 or self.world.over.is_set():
                break
        if entry["code"] == 0:  # The same numbers are the same job, in any layout.
            self.ask("solve", job, system)

    def pieces_and_a_rival(self) -> None:
        """Between a program's flush and its commit, other data is submitted, mostly with the same b."""
        job, system = self.fresh(), self.system()
        _, commit = self.hand_over(job, system, self.random.choice(LAYOUTS))
        self.ask("submit", job, self.rival(system))
        commit()

    def abandoned_rows(self) -> None:
        """A whole submission breaks off. Of the next model, only the last rows are sent before a commit."""
        job, load = self.fresh(), f"{self.random.randrange(1, 10**9)}:0:r"
        old, new = ["dam:640:1", load, ""], ["random:640:2", load, ""]
        call = self.start("solve", job, old, "--break-off", library="python", pinned=0)
        call.until_it_says("half")
        call.allow(2)
        call.wait(0)
        file = systems.matrix_file(self.record.folder, new[0])
        if self.ask("upload", job, new, file, "--n", 640, "--share", "1/2", "--run", issued(job),
                    pinned=0)["code"] == 0:
            if self.ask("commit", job, new, "--run", issued(job), timeout=20)["code"] == 0:
                self.follow(job)

    def two_runs(self) -> None:
        """Two runs send different matrices under one id at once, and both commit. One may lack a share."""
        job, load = self.fresh(), f"{self.random.randrange(1, 10**9)}:0:r"
        runs, shares = [["dam:660:1", load, ""], ["random:660:2", load, ""]], ["0/3", "1/3", "2/3"]
        work = [(system, share) for system in runs for share in shares]
        for call in [self._send(job, system, share, stays=False)
                     for system, share in self.random.sample(work, self.random.choice([5, 5, 6]))]:
            call.wait()
        for _ in range(2):
            for call in [self.start("commit", job, system, "--run",
                                    issued(job, system[0])) for system in runs]:
                self.note(call.wait())
        if job in self.user.jobs:
            self.follow(job)

    def mixed_units(self) -> None:
        """A transposed job whose equations have different units, by itself or on a stored matrix."""
        name, n = self.random.choice([("two-units", 6), ("two-units", 8), ("two-units", 12),
                                      ("many-units", 2), ("many-units", 40)])
        matrix, base = f"{name}:{n}:{self.random.randrange(10**6)}", None
        if self.chance(0.2):
            base = self.fresh()
            self.ask("submit", base, [matrix, OWN_LOAD, ""], timeout=20)
        self.ask("solve", self.fresh(), [matrix, OWN_LOAD, "T"], base=base, timeout=20)
