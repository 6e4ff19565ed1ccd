"""Sends what the cluster does not hold yet, in parallel and in bounded memory."""

import hashlib
import itertools
import json
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from urllib.parse import urlencode

from .config import Endpoint
from .connection import Request
from .deadline import Deadline
from .errors import IdTaken, InvalidInput, JobCancelled, NoSpace, NoSuchJob, PartsLost, Unavailable
from .failover import Failover, Json, read_document
from .inputs import System, check_finite
from .parts import PIECE_HEADER_BYTES, Part, matrix_parts, rhs_parts, rows_of_piece
from .progress import ProgressBar
from .rows import Rows
from .status import job_path
from .threads import in_thread

MAX_ROUNDS = 6  # of sending again what the cluster lost between a part's upload and the commit
MAX_THREADS = 48
BYTES_IN_FLIGHT = 256 << 20
WAIT_FOR_SPACE_S = 2.0
REDRAW_S = 0.5
LONG_FIRST_PASS_S = 1.0
SHORTEST_PAUSE_S = 0.03
SENDERS_POLL_S = 2.0
TIMEOUT_WITH_SENDERS_S = 60.0  # that have stayed: to close a gap, or to get on with it
SMALL_RHS = 1 << 20  # entries; asking waits for every worker, which takes longer than sending them again
NUMBERS = "application/octet-stream"
# Learning what is stored takes a call to every worker. Smaller shares ask only if they were begun before.
MOST_SHARES_THAT_ASK = 32
MOST_PARTS_DECLARED_AT_ONCE = 8192


@dataclass(frozen=True)
class Sent:
    """A whole part of A with its digest, or a piece of one with its header."""

    rows: range
    part: int
    created_at_s: float  # of the upload that it went to
    digest: str = ""
    header: bytes = b""


def _declarations(n: int, dtype: str, sent: list[Sent]) -> Iterator[Json]:
    for first in range(0, len(sent), MOST_PARTS_DECLARED_AT_ONCE):
        some = sorted(sent, key=lambda each: each.rows.start)[first:first + MOST_PARTS_DECLARED_AT_ONCE]
        yield {"n": n, "dtype": dtype, "parts": [each.part for each in some if each.digest],
               "sha256": [each.digest for each in some if each.digest],
               "piece_headers": [each.header.hex() for each in some if each.header]}


class Uploader:
    """One call's upload. The caller's thread reads the rows, and others check, digest and send them."""

    def __init__(self, cluster: Failover, job_id: str, deadline: Deadline, bar: ProgressBar) -> None:
        self._cluster = cluster
        self._path = job_path(job_id)
        self._deadline = deadline
        self._bar = bar
        self._plan: Json = {}
        self._shape: Json = {}
        self._closed = False  # the job takes no more parts
        self.may_have_committed = False
        self._waiting_for = ""
        self._stored: dict[tuple[str, int], set[str]] = defaultdict(set)
        self._digests: dict[tuple[str, int], str] = {}
        self._pieces: dict[int, bytes] = {}  # their headers, by part

    def submit(self, system: System, options: Json, show: Callable[[Json], None],
               own_parts: dict[int, str]) -> Json:
        """Returns the job once it is acknowledged. `options` are the commit's, and may name matrix_of.

        `show` is given the job again and again, if it starts before that. A matrix that was uploaded
        before must have the digests in `own_parts`."""
        a, b, dtype = system.a, system.b, system.dtype
        shape = {"n": len(b), "rhs_count": b.size // len(b), "dtype": dtype.name,
                 "matrix_dtype": system.matrix_dtype.name}
        shape |= {key: options[key] for key in ("matrix_of", "label") if key in options}
        rereadable = a.rereadable if a else True
        # It will wait for its parity anyway, which is ready sooner if each part gets it as it arrives.
        is_dense = a is not None and (options["method"] == "dense" or options["precision"] == "fp64")
        committed: Json = {}  # later rounds mean the same rows, whoever else has sent some by then
        own_input = None
        for number in range(MAX_ROUNDS):
            self._open(shape | {"dense": is_dense}, rereadable and not is_dense, bool(a) and number == 0)
            if a and number == 0:
                self._read_through(a, rereadable and not is_dense)
            if a or b.size > SMALL_RHS:
                self._learn_what_is_stored()
            parts = itertools.chain(rhs_parts(b, dtype, self._plan["rhs_part_bytes"]),
                                    matrix_parts(a, self._plan["rows_per_part"]) if a else ())
            try:
                self._send(parts, b.size * dtype.itemsize + (_size_of(a) if a else 0))
                assembled = {} if a or "matrix_of" in options else self._await_assembly()
                committed = committed or assembled
                if not _has_all(committed.get("matrix_parts"), own_parts):
                    raise IdTaken(f"the id {self._plan['job']['id']} is taken by an upload of other numbers")
                document = {**options, **committed, "rhs_is_vector": b.ndim == 1}
                system.check_unchanged()
                self.may_have_committed = True
                job = self._commit(document | {"rereadable": rereadable})
                own_input = own_input or job.get("input_sha256")
                if job.get("input_sha256") != own_input:
                    raise self._taken_meanwhile()
                job = self._await_acknowledgement(job, show)
                if own_parts and not committed:
                    path = f"{self._path}/acknowledgement?parts=1"
                    self._check_parts(self._cluster.ask("GET", path, self._deadline), own_parts)
                return job
            except (PartsLost, NoSuchJob) as problem:  # an idle upload expires
                is_lost_load_case = "matrix_of" in options and str(problem).startswith("There is no job")
                if isinstance(problem, NoSuchJob) and not a and not is_lost_load_case:
                    raise
                trouble = str(problem)
        raise Unavailable(trouble)

    def upload_share(self, share: Rows, rows: range, stay: bool) -> None:
        if stay and not share.rereadable:
            raise InvalidInput("to stay, it must be able to read the rows again: give an array or a function")
        try:
            self._hand_over(share, rows, stay)
        except NoSuchJob as problem:
            # It has expired, or the voters were rebuilt. A job that was deleted says so.
            if not self._plan or not str(problem).startswith("There is no job"):
                raise
            raise Unavailable(f"the upload of job {self._plan['job']['id']} is lost") from problem

    def _hand_over(self, share: Rows, rows: range, stay: bool) -> None:
        self._send_share(share, rows, stay, first_time=True)
        if self._closed:
            raise IdTaken(f"job {self._plan['job']['id']} takes no more rows")
        requested_at_s, created_at_s = 0, self._plan["job"]["created_at_s"]
        sender = {"created_at_s": created_at_s, "rows": [[rows.start, rows.stop]]}
        while stay:
            self._deadline.sleep(SENDERS_POLL_S)
            with suppress(Unavailable):
                job = self._cluster.ask("POST", f"{self._path}/senders", self._deadline, sender)
                if job["created_at_s"] != created_at_s:  # the id came free, and knows nothing of these rows
                    if job["state"] != "uploading":
                        raise self._taken_meanwhile()
                    return self.upload_share(share, rows, stay)
                self._refuse_if_cancelled(job)
                if job["acknowledged"]:
                    self._confirm()
                stay = not job["acknowledged"]
                if stay and job["parts_requested_at_s"] != requested_at_s:
                    self._send_share(share, rows, stay)
                    requested_at_s = job["parts_requested_at_s"]

    def _read_through(self, rows: Rows, rereadable: bool, first_row: int = 0) -> None:
        """Once the job is admitted, and before anything is sent: no upload then has two versions of A."""
        began, done = time.monotonic(), 0
        for block in rows.read_through():
            check_finite("A", block, first_row + done)
            done += len(block)
            self._bar.show("reading", done / rows.shape[0], "")
            self._deadline.check()
        # Meanwhile the upload may have expired, or lost its room.
        if time.monotonic() - began > LONG_FIRST_PASS_S or self._plan.get("only_admitted"):
            self._open(self._shape, rereadable)

    def _send_share(self, share: Rows, rows: range, stay: bool, first_time: bool = False) -> None:
        n = share.shape[1]
        self._open({"n": n, "dtype": share.dtype.name, "stays": stay}, stay, tentative=first_time)
        if first_time:
            self._read_through(share, stay, rows.start)
        height = self._plan["rows_per_part"]
        first_whole = -(-rows.start // height)
        self._learn_what_is_stored(None if MOST_SHARES_THAT_ASK * len(rows) >= n else first_whole)
        if self._closed and (self._digests or self._pieces):
            return
        # Also if the job takes no more. The service then learns whether a commit may mean other numbers.
        self._send(matrix_parts(share, height, rows.start), _size_of(share))
        share.check_unchanged()
        self._declare()

    def own_parts(self) -> dict[int, str]:
        """The digests of the whole parts of A that it has read."""
        return {index: digest for (kind, index), digest in self._digests.items() if kind == "matrix"}

    def sent(self) -> list[Sent]:
        """The whole parts and the pieces that it has read."""
        height, n = self._plan["rows_per_part"], self._shape["n"]
        created_at_s = self._plan["job"]["created_at_s"]
        whole = [Sent(range(index * height, min(n, (index + 1) * height)), index, created_at_s, digest=digest)
                 for index, digest in self.own_parts().items()]
        return whole + [Sent(rows_of_piece(header), index, created_at_s, header=header)
                        for index, header in self._pieces.items()]

    def stand_by(self, system: System, sent: list[Sent]) -> None:
        """Declares them again before their sender's commit: the upload may have expired, and be a rival's."""
        for document in _declarations(len(system.b), system.matrix_dtype.name, sent):
            self._ask_with_room("POST", f"{self._path}/declare", document)

    def _declare(self) -> None:
        """Until then, no commit takes this share."""
        for document in _declarations(self._shape["n"], self._shape["dtype"], self.sent()):
            with self._unless_closed():
                self._ask_with_room("POST", f"{self._path}/declare", document)

    def _confirm(self) -> None:
        """A submission that names its own parts can take an id from under the senders of other rows."""
        job = self._plan["job"]
        for document in _declarations(self._shape["n"], self._shape["dtype"], self.sent()):
            try:
                document["created_at_s"] = job["created_at_s"]
                self._cluster.ask("POST", f"{self._path}/declare", self._deadline, document)
            except IdTaken as problem:
                raise IdTaken(f"job {job['id']} was acknowledged with other rows than these, "
                              "or they can no longer be compared") from problem

    def _await_acknowledgement(self, job: Json, show: Callable[[Json], None]) -> Json:
        """No outage is a reason to give up. An earlier release acknowledges at the commit."""
        acknowledged, pause_s = job.get("acknowledged", True), SHORTEST_PAUSE_S
        own_input = job.get("input_sha256")
        while not acknowledged:
            self._refuse_if_cancelled(job)
            if job.get("takes_parts"):
                raise PartsLost(f"job {job['id']} has lost some of its input")
            show(job)
            if job["state"] not in ("queued", "running"):
                self._deadline.sleep(pause_s)
                pause_s = min(1.5 * pause_s, REDRAW_S)
            with suppress(Unavailable):
                job = self._cluster.ask("GET", f"{self._path}?wait_s={REDRAW_S}", self._deadline)
            self._deadline.check()
            if job.get("input_sha256") not in (None, own_input):
                raise self._taken_meanwhile()
            acknowledged = job.get("acknowledged", False)
        return job

    def _check_parts(self, acknowledgement: Json, own_parts: dict[int, str]) -> None:
        """A submission that names its own parts can take an id from under the senders of other rows."""
        if not _has_all(acknowledgement.get("matrix_parts"), own_parts):
            raise IdTaken(f"job {self._plan['job']['id']} was acknowledged with other rows than these")

    def _taken_meanwhile(self) -> IdTaken:
        return IdTaken(f"job {self._plan['job']['id']} lost its input before it was acknowledged, and "
                       "another submission has taken the id; choose another")

    def _refuse_if_cancelled(self, job: Json) -> None:
        if job["state"] == "cancelled" and not job["acknowledged"]:
            raise JobCancelled(f"job {self._plan['job']['id']} was cancelled before it was acknowledged")

    def _open(self, shape: Json, rereadable: bool, tentative: bool = False) -> None:
        document = {**shape, "rereadable": rereadable, "tentative": tentative}
        self._plan = self._ask_with_room("PUT", self._path, document)
        self._shape = shape
        self._closed = not self._plan.get("takes_parts", self._plan["job"]["state"] == "uploading")

    def _learn_what_is_stored(self, if_begun: int | None = None) -> None:
        self._stored.clear()
        if self._plan["resumed"] and not self._closed:
            query = "" if if_begun is None else f"?if_begun={if_begun}"
            home = None if if_begun is None else self._home_of(if_begun)
            stored = read_document(self._call_with_room(Request("GET", f"{self._path}/parts{query}"), home))
            for kind in ("matrix", "rhs"):
                for part in stored[kind]:
                    self._stored[kind, part["part"]].add(part["sha256"])

    def _await_assembly(self) -> Json:
        """What the commit is to say of the matrix that was uploaded."""
        gaps, changed_at = "", 0.0
        while True:
            try:
                return self._assemble()
            except InvalidInput as problem:
                if str(problem) != gaps:
                    gaps, changed_at = str(problem), time.monotonic()
                overdue = time.monotonic() - changed_at > TIMEOUT_WITH_SENDERS_S
                if overdue or not self._plan.get("rereadable"):
                    raise
            self._bar.show("waiting", 0, "for the senders of the rows that are missing")
            self._deadline.sleep(2 * SENDERS_POLL_S)

    def _assemble(self) -> Json:
        try:
            while (reply := self._ask_with_room("POST", f"{self._path}/assemble", {})).pop("parts_left"):
                self._bar.show("assembling", 1, "the workers are putting the matrix together")
        except NoSuchJob:  # or an older cluster, which has no such route; the commit will tell
            return {}
        return reply

    def _commit(self, options: Json) -> Json:
        digests = defaultdict(list)
        for (kind, _), digest in sorted(self._digests.items()):
            digests[f"{kind}_parts"].append(digest)
        return self._ask_with_room("POST", f"{self._path}/commit", {**options, **self._shape, **digests})

    def _send(self, parts: Iterable[Part], total: int) -> None:
        started, done = time.monotonic(), 0
        under_way: dict[Future[None], int] = {}

        def collect() -> None:
            nonlocal done
            for future in wait(under_way, REDRAW_S, FIRST_COMPLETED).done:
                future.result()
                done += under_way.pop(future)
            rate = f"{total / 1e9:.3g} GB at {done / 1e6 / (time.monotonic() - started):.0f} MB/s"
            self._bar.show("uploading", done / total, self._waiting_for or rate)

        try:
            for part in parts:
                send = self._send_piece if part.is_piece else self._send_one
                under_way[in_thread(send, part)] = part.size
                while (len(under_way) >= MAX_THREADS or sum(under_way.values()) >= BYTES_IN_FLIGHT
                       or any(future.done() for future in under_way)):
                    collect()
                self._deadline.check()
            while under_way:
                collect()
        finally:
            with self._deadline.passed_for_now():
                wait(under_way)

    def _needed(self, key: tuple[str, int]) -> bool:
        return not self._closed and self._digests[key] not in self._stored.get(key, ())

    def _send_one(self, part: Part) -> None:
        key = part.kind, part.index
        if key in self._digests and not self._needed(key):
            return
        body = part.read()
        digest = hashlib.sha256(body).hexdigest()
        if self._digests.setdefault(key, digest) != digest:
            raise InvalidInput(f"the rows from {part.first_row} on had other numbers when read again")
        if not self._needed(key):
            return
        home = self._home_of(part.index) if part.kind == "matrix" else None
        query = {"n": self._shape["n"], "dtype": part.dtype.name, "sha256": digest,
                 **({"home_site": home.site, "declare": 0} if home
                    else {"rhs_count": self._shape["rhs_count"]})}
        target = f"{self._path}/{part.kind}/{part.index}?{urlencode(query)}"
        with self._unless_closed():
            self._call_with_room(Request("PUT", target, body, NUMBERS), home)

    def _send_piece(self, part: Part) -> None:
        record, home = part.piece_record(), self._home_of(part.index)
        query = urlencode({"n": self._shape["n"], "dtype": part.dtype.name})
        header = record[:PIECE_HEADER_BYTES]
        question = Request("POST", f"{self._path}/pieces/missing?{query}", header, NUMBERS)
        with self._unless_closed():
            if not self._plan["resumed"] or read_document(self._call_with_room(question, home))["missing"]:
                target = f"{self._path}/pieces?{query}&declare=0"
                self._call_with_room(Request("PUT", target, record, NUMBERS), home)
        self._pieces[part.index] = bytes(header)

    @contextmanager
    def _unless_closed(self) -> Iterator[None]:
        try:
            yield
        except IdTaken:
            self._closed = True  # by somebody else's commit; ours will tell whether with the same data

    def _home_of(self, part: int) -> Endpoint:
        homes = self._plan["homes"]
        home = self._plan["endpoints"][homes[part % len(homes)]]
        return Endpoint(home["name"], home["site"], home["address"])

    def _ask_with_room(self, method: str, target: str, document: Json) -> Json:
        request = Request(method, target, json.dumps(document).encode())
        return read_document(self._call_with_room(request, shown=True))

    def _call_with_room(self, request: Request, home: Endpoint | None = None,
                        shown: bool = False) -> bytearray:
        """Waits for as long as the disks are short. Only the caller's thread may draw."""
        while True:
            try:
                reply = self._cluster.call(request, self._deadline, home)
                self._waiting_for = ""
                return reply
            except NoSpace as shortage:
                self._waiting_for = str(shortage)
            if shown:
                self._bar.show("waiting", 0, self._waiting_for)
            self._deadline.sleep(WAIT_FOR_SPACE_S)


def _has_all(matrix: list[str] | None, own_parts: dict[int, str]) -> bool:
    """Or it is not known."""
    return not matrix or all(matrix[index:index + 1] == [digest] for index, digest in own_parts.items())


def _size_of(rows: Rows) -> int:
    return rows.shape[0] * rows.shape[1] * rows.dtype.itemsize
