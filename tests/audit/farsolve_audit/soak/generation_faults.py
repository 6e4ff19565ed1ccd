"""Faults after which the workers must found a generation, with no operator."""

import time

from .ordinary_faults import OrdinaryFaults

KINDS = ("blackout_at_ack", "lose_voters", "recover_twice", "frozen_founder")


class GenerationFaults(OrdinaryFaults):
    def _end_history(self, verb: str) -> None:
        """All voters are killed or wiped, and start again. The workers run on."""
        self.strike(verb, self.voters)
        self.note["rebuilt"] = self.note.get("rebuilt") or verb == "wipe"
        self.restart(self.voters)

    def _founders(self) -> list[str]:
        """A minority of the workers. It has the coordinator, unless earlier losses leave no room for it."""
        minority, coordinator = self.victims(voters=0), self.cluster().get("coordinator")
        if coordinator and coordinator not in minority and minority[-1] not in self.hurt:
            minority[-1] = coordinator
        return minority

    def blackout_at_ack(self) -> None:
        self.aim(self.random.choice(["ack", "x"]), list(self.nodes))
        self.blackout()
        self.settle()

    def lose_voters(self) -> None:
        self.victims()
        self.aim(self.random.choice(["ack", "x"]), self.voters)
        self._end_history("wipe")
        self.settle()

    def recover_twice(self) -> None:
        """Two admins run `recover` at once. The worker of one stands still until the other has an answer."""
        frozen = self._founders()[-1]
        other = self.random.choice([name for name in self.world.workers if name != frozen])
        self._end_history(self.random.choice(["kill", "wipe"]))
        calls = [self.admin.start("recover", via=via if via in self.world.workers else None, timeout=90)
                 for via in (frozen, other)]
        time.sleep(self.random.uniform(0.5, 6))
        self.strike("pause", [frozen])
        calls[1].wait()
        self.wake([frozen])
        calls[0].wait()
        self.settle()
        self.admin.ask("recover", pinned=0, timeout=90, settled=True)

    def frozen_founder(self) -> None:
        """A minority stands still from within one founding until the next generation has been at work."""
        frozen = self._founders()
        self._end_history("kill")
        time.sleep(self.random.uniform(1, 6))
        self.strike("pause", frozen)
        self.rest(0, 15)
        self._end_history("kill")
        self.within(60, lambda: self.serves(frozen))
        self.rest(5, 10)
        if self.chance(0.5):
            self._end_history("wipe")  # The next founding waits for the frozen.
        self.wake(frozen)
        self.settle()
