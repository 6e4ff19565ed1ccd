"""What users do with stored matrices: they pin them, free them, and lend them to others."""

from .client import Client

PIN = ("--keep", "7d")
MATRIX_STORIES: dict[str, float] = dict(pin=3, pin_later=2, sweep=2, lend=2)


class MatrixStories(Client):
    def _as(self, name: str) -> Client:
        return Client(self.world, self.world.users[name], self.random.random())

    def pin(self) -> None:
        self.insist(self.random.choice(["solve", "submit"]), self.fresh(), self.system(), *PIN)

    def pin_later(self) -> None:
        """A load case pins the matrix, and the job that brought it is deleted."""
        base, system = self.fresh(), self.system()
        if self.insist("submit", base, system)["code"] == 0:
            self.insist("submit", self.fresh(), self.system(system[0]), *PIN, base=base)
            self.insist("delete", base)

    def sweep(self) -> None:
        job, system = self.fresh(matrix=False), self.system()
        if self.insist("solve", job, system, "--keep", "none")["code"] == 0:
            if self.watch(job, lambda doc, _: doc.get("matrix") and not doc["matrix"]["stored"], 10):
                self.try_load_case(job, system)

    def lend(self) -> None:
        """A reader tries to pin the matrix, to pass it on, and to use it after `unshare`."""
        job, system, reader, third = self.fresh(), self.system(), self._as("reader"), self._as("guest")
        if self.insist("submit", job, system, *PIN)["code"] or self.ask("share", job, None, "reader")["code"]:
            return
        own = reader.try_load_case(job, system)
        reader.try_load_case(job, system, *PIN)
        if own["code"] == 0 and reader.ask("share", own["job"], None, "guest")["code"] == 0:
            third.try_load_case(own["job"], system)
        self.insist("unshare", job, None, "reader")
        if own["code"] == 0:
            reader.try_load_case(own["job"], system)

    def borrow_again(self) -> None:
        """The reader comes back, perhaps generations later."""
        job, system = self.known()
        if job:
            self.try_load_case(job, system)
