"""Gets each request answered by some worker.

A slow worker is told from a silent one by asking for its health on the side, so no request needs a long
timeout. The times are those of src/client/http/failover.cpp, which gives their reasons.
"""

import itertools
import json
import math
import os
import random
import weakref
from collections import deque
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass
from decimal import Decimal
from time import monotonic
from typing import Any

from .config import Config, Endpoint
from .connection import Broken, Connection, WaitPolicy, Reply, Request
from .deadline import Deadline
from .errors import BY_HTTP_STATUS, Error, Unavailable
from .threads import in_thread, no_fork

Json = dict[str, Any]

SILENCE_BEFORE_HEALTH_CHECK_S = 1.0
HEALTH_TIMEOUT_S = 1.5
LATER_HEALTH_TIMEOUT_S = 3.0
HEAVY_HEALTH_TIMEOUT_S = 6.0
PINNED_HEALTH_TIMEOUT_S = 20.0
OUTAGE_TIMEOUT_S = 6.0
OUTAGE_TIMEOUT_UNDER_WAY_S = 20.0
RETRY_TIMEOUT_S = 45.0
REPLY_TIMEOUT_S = 300.0
AVOIDANCE_S = 15.0
DISCOVERY_STAGGER_S = 0.02
DISCOVERY_SIZE = 32
MAX_IDLE_CONNECTIONS = 64

_dice = random.Random()  # the global one is the user's, who may have seeded it


@dataclass(eq=False)
class _Worker:
    endpoint: Endpoint
    answered: bool = False  # its latest request
    failures: int = 0       # in a row
    avoided_until: float = 0.0
    seen_alive_at: float = -math.inf


@dataclass(frozen=True)
class _Choice:
    worker: _Worker | None
    quorum_lost_at: float = math.inf


class _Elsewhere(Exception):
    """Another worker may do better."""


def _nearest_float(text: str) -> float:
    """float() follows the process's rounding mode, and a job is told from another by the exact time that it
    was created at. Integers of more than 53 bits are divided without the processor's rounding."""
    rough = float(text)
    if not 1e-300 < abs(rough) < 1e300:
        return rough
    numerator, denominator = Decimal(text).as_integer_ratio()
    return (numerator << 64) / (denominator << 64)


def read_document(body: bytearray) -> Json:
    try:
        document = json.loads(body, parse_float=_nearest_float)
    except ValueError:
        document = None
    if not isinstance(document, dict):
        raise Unavailable("the endpoint does not speak farsolve's API")
    return document


def _refusal(reply: Reply) -> Error | _Elsewhere:
    try:
        message = read_document(reply.body).get("message", f"HTTP status {reply.status}")
    except Unavailable as foreign:
        return _Elsewhere(str(foreign))
    return BY_HTTP_STATUS[reply.status](message) if reply.status in BY_HTTP_STATUS else _Elsewhere(message)


def _close_all(connections: deque[Connection]) -> None:
    while connections:
        connections.pop().close()


class Failover:
    """Any number of threads may use it."""

    def __init__(self, config: Config, pinned: bool) -> None:
        self._config = config
        self._pinned = pinned
        self._under_way = False  # some call has succeeded
        self._last_trouble = ""  # of a health check
        self._lock = no_fork
        self._workers = {endpoint.name: _Worker(endpoint) for endpoint in config.endpoints}
        self._idle: deque[Connection] = deque()
        self._process = os.getpid()
        weakref.finalize(self, _close_all, self._idle)

    def close(self) -> None:
        with self._lock:
            _close_all(self._idle)

    def ask(self, method: str, target: str, deadline: Deadline, document: Json | None = None) -> Json:
        body = b"" if document is None else json.dumps(document).encode()
        return read_document(self.call(Request(method, target, body), deadline))

    def call(self, request: Request, deadline: Deadline, preferred: Endpoint | None = None) -> bytearray:
        """Tries `preferred`, then its site, then the rest. Returns the body or raises the service's error."""
        failing_since = outage_since = math.inf
        failures = 0
        while True:
            deadline.check()
            started = monotonic()
            choice = self._choose_known(preferred) or self._discovery(deadline)
            try:
                return self._ask(choice.worker, request, deadline)
            except _Elsewhere as problem:
                deadline.check()
                failing_since = min(failing_since, monotonic())
                in_outage = choice.quorum_lost_at < math.inf
                outage_since = min(outage_since, started, choice.quorum_lost_at) if in_outage else math.inf
                timeout_s = OUTAGE_TIMEOUT_UNDER_WAY_S if self._under_way else OUTAGE_TIMEOUT_S
                if monotonic() > min(outage_since + timeout_s, failing_since + RETRY_TIMEOUT_S):
                    raise Unavailable(str(problem)) from None
            # Trying the workers that answered before, one by one, is slow when many of them are cut off.
            if failures > 0 or monotonic() - started > SILENCE_BEFORE_HEALTH_CHECK_S:
                self.look_again()
            deadline.sleep(0.05 * min(failures, 10))
            failures += 1

    def look_again(self) -> None:
        """Makes the next call look afresh for a worker that has a quorum."""
        with self._lock:
            for worker in self._workers.values():
                worker.answered = False

    def _choose_known(self, preferred: Endpoint | None) -> _Choice | None:
        with self._lock:
            if preferred and not self._pinned:
                # An address from our own file comes first: the worker's may be unreachable from here.
                worker = self._workers.setdefault(preferred.name, _Worker(preferred))
                if monotonic() >= worker.avoided_until:
                    return _Choice(worker)
            answering = [worker for worker in self._workers.values() if worker.answered]
        near = [worker for worker in answering if preferred and worker.endpoint.site == preferred.site]
        return _Choice(_dice.choice(near or answering)) if answering else None

    def _discovery(self, deadline: Deadline) -> _Choice:
        """Asks workers for their health, one a little after the other, until one has a quorum."""
        with self._lock:
            waiting = sorted(self._workers.values(), key=lambda worker: (worker.failures, _dice.random()))
        del waiting[DISCOVERY_SIZE:]
        best = _Choice(None, monotonic())
        checks: set[Future[_Choice | None]] = set()
        while (waiting or checks) and best.quorum_lost_at < math.inf:
            if waiting:
                checks.add(in_thread(self._health, waiting.pop(0), deadline, HEALTH_TIMEOUT_S))
            done, checks = wait(checks, DISCOVERY_STAGGER_S if waiting else None, FIRST_COMPLETED)
            for choice in filter(None, (check.result() for check in done)):
                if not best.worker or choice.quorum_lost_at > best.quorum_lost_at:
                    best = choice
        return best

    def _health(self, worker: _Worker, deadline: Deadline, timeout_s: float) -> _Choice | None:
        end = monotonic() + timeout_s
        timeout = WaitPolicy(deadline, HEALTH_TIMEOUT_S, lambda: monotonic() < end)
        connection = Connection(worker.endpoint.address, self._config)
        try:
            health = read_document(connection.exchange(Request("GET", "/v1/health"), timeout).body)
        except (Broken, Unavailable) as problem:
            self._last_trouble = str(problem)
            return None
        finally:
            connection.close()
        lost_at = math.inf if health.get("quorum") else monotonic() - health.get("without_quorum_s", 0)
        return _Choice(worker, lost_at)

    def _ask(self, worker: _Worker | None, request: Request, deadline: Deadline) -> bytearray:
        if not worker:
            raise _Elsewhere(f"no worker can be reached ({self._last_trouble})")
        try:
            reply = self._exchange(worker, request, deadline)
            refusal = None if reply.status == 200 else _refusal(reply)
        except Broken as problem:
            deadline.check()  # the worker is not to blame for that
            refusal = _Elsewhere(str(problem))
        with self._lock:
            worker.answered = not isinstance(refusal, _Elsewhere)
            worker.failures = 0 if worker.answered else worker.failures + 1
            worker.avoided_until = monotonic() + AVOIDANCE_S * min(worker.failures, 8)
        if refusal:
            raise refusal
        self._under_way = True
        return reply.body

    def _is_alive(self, worker: _Worker, deadline: Deadline, timeout_s: float) -> bool:
        """Many requests may wait at one worker, and one good check in a second does for them all."""
        if monotonic() - worker.seen_alive_at > SILENCE_BEFORE_HEALTH_CHECK_S:
            if not self._health(worker, deadline, timeout_s):
                return False
            worker.seen_alive_at = monotonic()
        return True

    def _exchange(self, worker: _Worker, request: Request, deadline: Deadline) -> Reply:
        end = monotonic() + REPLY_TIMEOUT_S
        least_s = HEAVY_HEALTH_TIMEOUT_S if request.heavy else 0
        if self._pinned and self._under_way:
            least_s = PINNED_HEALTH_TIMEOUT_S
        timeouts_s = itertools.chain([HEALTH_TIMEOUT_S], itertools.repeat(LATER_HEALTH_TIMEOUT_S))
        gave_up = False

        def keep_waiting() -> bool:
            nonlocal gave_up
            timeout_s = max(next(timeouts_s), least_s)
            gave_up = monotonic() > end or not self._is_alive(worker, deadline, timeout_s)
            return not gave_up

        timeout = WaitPolicy(deadline, SILENCE_BEFORE_HEALTH_CHECK_S, keep_waiting)
        if idle := self._take_idle(worker.endpoint.address):
            try:
                return self._exchange_and_keep(idle, request, timeout)
            except Broken:
                if gave_up:  # otherwise the worker may only have closed an idle connection
                    raise
        return self._exchange_and_keep(Connection(worker.endpoint.address, self._config), request, timeout)

    def _exchange_and_keep(self, connection: Connection, request: Request, timeout: WaitPolicy) -> Reply:
        reply = connection.exchange(request, timeout)
        with self._lock:
            self._idle.append(connection)
            if len(self._idle) > MAX_IDLE_CONNECTIONS:
                self._idle.popleft().close()
        return reply

    def _take_idle(self, address: str) -> Connection | None:
        with self._lock:
            if self._process != os.getpid():  # after a fork, they are the parent's
                self._process = os.getpid()
                _close_all(self._idle)
            found = next((connection for connection in self._idle if connection.address == address), None)
            if found:
                self._idle.remove(found)
            return found
