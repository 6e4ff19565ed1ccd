"""A saved record, sorted by job.

One call is *after* another if it began once that had ended. A call that timed out or was killed may take
effect at any later time.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from farsolve_lab import Json

from .record import SENDS

READS = ("status", "wait", "result", "logs")
NEVER = float("inf")
Alarms = Iterator[tuple[str, str, Sequence[Json | None]]]  # the promise, what happened, and what shows it


def state(call: Json) -> str | None:
    return call.get("doc", {}).get("state")


def blind(call: Json) -> bool:
    """A worker without a quorum shows what it last knew, as paused."""
    return state(call) == "paused" and (call["doc"]["pause"] or {}).get("cause") == "no_quorum"


def acknowledges(call: Json) -> bool:
    if "doc" in call:
        return bool(call["doc"]["acknowledged"])
    return call["code"] == 0 and ("--stay" in call["words"] or call["library"] == "c")


def option(call: Json, name: str) -> str | None:
    words = call["words"]
    return words[words.index(name) + 1] if name in words else None


def first(calls: Iterable[Json]) -> Json | None:
    listed = list(calls)
    return min(listed, key=lambda call: call["t1"]) if listed else None


class Job:
    def __init__(self, name: str, calls: list[Json]) -> None:
        self.name, self.owner, self.all = name, name.split("/")[0], calls
        self.calls = [c for c in calls
                      if "revoked_at" not in c and (c["user"] == self.owner or c["code"] == 0)]
        self.deleting = min((c["t0"] for c in self.calls if c["op"] == "delete"), default=NEVER)
        self.stopping = min((c["t0"] for c in self.calls if c["op"] in ("cancel", "delete")), default=NEVER)
        self.alive = [c for c in self.calls if c["t1"] < self.deleting]
        self.ack = first(c for c in self.alive if acknowledges(c))
        self.solved = first(c for c in self.alive if state(c) == "solved" or c.get("x"))
        self.sent = [c for c in self.calls if c["op"] in SENDS]
        self.accepted = [c for c in self.sent if c["code"] == 0 and (c.get("x") or acknowledges(c))]
        self.systems = {tuple(c["system"]) for c in self.accepted or self.sent}  # that its x may belong to

    def after(self, call: Json | None) -> list[Json]:
        return [c for c in self.alive if c["t0"] > call["t1"]] if call else []

    def may_be_shared(self, call: Json) -> bool:
        """With that call's user, at some moment of the call."""
        def changes(op: str) -> list[Json]:
            return [c for c in self.calls
                    if c["op"] == op and c["user"] == self.owner and call["user"] in c["words"]]

        def undone(share: Json) -> bool:
            return share["code"] == 0 and any(u["code"] == 0 and share["t1"] < u["t0"] < u["t1"] < call["t0"]
                                              for u in changes("unshare"))

        return any(share["t0"] < call["t1"] and not undone(share) for share in changes("share"))


class Run:
    def __init__(self, folder: Path, entries: list[Json]) -> None:
        self.folder, self.entries, self.settings = folder, entries, entries[0]["settings"]
        self.calls = sorted(self.of_kind("call"), key=lambda c: c["t0"])
        self.faults = self.of_kind("fault")
        self.on_base: defaultdict[str, list[Json]] = defaultdict(list)
        self.lists: defaultdict[str, list[Json]] = defaultdict(list)
        by_job = defaultdict(list)
        for c in self.calls:
            by_job[c["job"]].append(c)
            self.on_base[c["base"]].append(c)
            self.lists[c["user"]] += [c] * ("listed" in c)
        self.jobs = {name: Job(name, calls) for name, calls in by_job.items() if name}

    def of_kind(self, kind: str) -> list[Json]:
        return [entry for entry in self.entries if entry["kind"] == kind]
