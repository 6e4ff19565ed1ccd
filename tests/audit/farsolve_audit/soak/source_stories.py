"""What users do with patches, sweeps, and crowds of load cases."""

from farsolve_lab import Json

from . import patches, systems
from .client import Client
from .matrix_stories import PIN
from .sweeps import Sweep
from .systems import System

PATCH_STORIES: dict[str, float] = dict(patch_chain=4, patch_race=1, load_case=2, crowd=1)
MODEL_STORIES: dict[str, float] = dict(solve=3, submit=3, sweep_model=3, load_case=2, crowd=1, race=1,
                                       cancel=1, repeat=1, pin=1, freeze=1)


class SourceStories(Client):
    def _patched(self, system: System) -> System:
        n = systems.order(system[0]) + self.random.choice([0, 0, 0, 1, 9])
        return self.system(f"patched:{n}:{self.random.randrange(10**6)}:{system[0]}")

    def _patch_options(self, system: System) -> list[object]:
        return patches.options(systems.matrix_file(self.record.folder, system[0]).parent)

    def patch_chain(self) -> None:
        """Patches on patches. A base may be deleted meanwhile, and the patch is then repeated."""
        base, system = self.fresh(), self.system()
        entry = self.insist(self.random.choice(["solve", "solve", "submit"]), base, system, *self.options())
        for _ in range(self.random.randint(1, 4)):
            if entry["code"] or self.world.over.is_set():
                return
            job, system, op = self.fresh(), self._patched(system), self.random.choice(["solve", "submit"])
            words = [*self._patch_options(system), *PIN * self.chance(0.3)]
            call, deletes = self.start(op, job, system, *words, base=base, pinned=0.2), self.chance(0.4)
            if deletes:
                call.allow(self.random.uniform(0, 4))
                self.insist("delete", base)
            entry = self.note(call.wait())
            if entry["code"] == 3 or entry["code"] == 0 and deletes:
                entry = self.insist(op, job, system, *words, base=base, repeats_patch=entry["code"] == 0)
            base = job

    def patch_race(self) -> None:
        """Two patches with the same b, under one id."""
        base, system = self.fresh(), self.system()
        if self.insist("submit", base, system)["code"] == 0:
            job, n = self.fresh(), systems.order(system[0])
            rivals = [[f"patched:{n}:{self.random.randrange(10**6)}:{system[0]}", "7:0:r", ""] for _ in "12"]
            for call in [self.start("solve", job, each, *self._patch_options(each), base=base, pinned=0.7)
                         for each in rivals]:
                self.note(call.wait())

    def crowd(self) -> None:
        """Load cases that come at once share their passes. Some are withdrawn, which must harm no other."""
        base, system = self.fresh(), self.system()
        if self.insist("solve", base, system)["code"]:
            return
        calls = [self.start("solve", self.fresh(matrix=False), self.system(system[0]), base=base, pinned=0.2)
                 for _ in range(8)]
        for call in calls[:self.random.randrange(3)]:
            call.allow(self.random.uniform(0, 1))
            self.ask(self.random.choice(["cancel", "delete"]), call.entry["job"])
        for call in calls:
            self.note(call.wait())

    def sweep_model(self) -> None:
        """A sweep may be killed. It is repeated, at times with other parameters, and its group deleted."""
        model = self.random.choice(["model-real:700", "model-complex:450", "model-real:90"])
        group, (_, load, form) = f"g{next(self.record.numbers)}", self.system(model + ":0")

        def sweep(parameters: list[int], seconds: float | None = None) -> list[Json]:
            call = Sweep(self.record, self.user.lab, self.user.name, group,
                         [[f"{model}:{each}", load, form] for each in parameters], 2 * self.patience_s)
            call.wait(seconds)
            return [self.note(entry) for entry in call.solves]

        parameters = self.random.sample(range(7), 5)
        solves = sweep(parameters, self.random.uniform(0.5, 8))
        solves += sweep(parameters if self.chance(0.5) else self.random.sample(range(7), 4))
        if self.chance(0.5):
            entry = self.start("delete", None, None, "--group", group, pinned=0).wait()
            for job in {each["job"] for each in solves}:
                self.record.add(**self.note(entry | dict(job=job, number=next(self.record.numbers))))
