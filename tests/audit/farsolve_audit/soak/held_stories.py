"""What users do with held factors: they step through loads, lend the factors, and free them."""

from farsolve_lab import Json

from .client import Client
from .matrix_stories import PIN
from .record import HELD

HELD_STORIES: dict[str, float] = dict(hold=1, step_again=2)


def step(client: Client, job: str, matrix: str, via: str | None = None, **notes: object) -> Json:
    handle = client.record.folder / f"tmp/{client.user.name}-{job.replace('/', '-')}-{via}.pickle"
    return client.ask(HELD, None, client.system(matrix), "--handle", handle, base=job, via=via,
                      library="held", timeout=client.patience_s, **notes)


class HeldStories(Client):
    def hold(self) -> None:
        job, system = self.fresh(), self.system()
        if self.insist("solve", job, system, *PIN, *self.options())["code"]:
            return
        via = self._take_steps(job, system[0])
        if self.chance(0.5) and self.ask("share", job, None, "reader")["code"] == 0:
            reader = Client(self.world, self.world.users["reader"], self.random.random())
            step(reader, job, system[0], via)
            self.insist("unshare", job, None, "reader")
            step(reader, job, system[0], via)
        if self.chance(0.3):
            self.insist("delete", job)
            step(self, job, system[0], via)

    def step_again(self) -> None:
        job, system = self.known()
        if job:
            self._take_steps(job, system[0])

    def _take_steps(self, job: str, matrix: str) -> str | None:
        via = self.random.choice(self.world.workers) if self.chance(0.5) else None
        for _ in range(self.random.randint(1, 6)):
            if step(self, job, matrix, via)["code"] not in (0, 3) or self.world.over.wait(0.2):
                break
        return via
