"""lu_factor(here=True). A process of the farsolve command keeps the factors: see its serve-here."""

from __future__ import annotations  # or help() would spell out every alias

import json
import os
import subprocess
import tempfile
import threading
import weakref
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from . import held, here
from .arrays import Array
from .blocks import Blocks
from .deadline import Deadline
from .errors import InvalidInput, Timeout, Unavailable
from .inputs import Numbers, open_loads, open_loads_of_known_shape, open_matrix
from .sources import File
from .status import Json

if TYPE_CHECKING:
    from scipy.sparse.linalg import LinearOperator

T = TypeVar("T")


class _Opening(ExitStack):
    """Of A. A copy that it makes lasts as long as the factors. A lock that it takes from h5py goes back."""

    def __init__(self, lasting: ExitStack) -> None:
        super().__init__()
        self._lasting = lasting

    def enter_context(self, cm: AbstractContextManager[T]) -> T:
        return self._lasting.enter_context(cm)


def _end(process: subprocess.Popen[bytes], parent: int, files: ExitStack) -> None:
    if os.getpid() == parent:
        process.kill()
        with suppress(OSError), process:  # closes its pipes, and waits
            files.close()


class LocalFactors:
    """What lu_factor(here=True) returns. It has the matrix's `n`, `dtype` and `condition_estimate`.

    It unpacks as SciPy's `lu, piv`. Threads may share it, but no other process can."""

    def __init__(self, a: Numbers | Blocks, scales: Numbers | None, options: Json,
                 deadline: Deadline) -> None:
        self._turn, self._parent = threading.Lock(), os.getpid()
        with ExitStack() as files, _Opening(files) as opening:
            self._b = files.enter_context(tempfile.TemporaryFile(dir=here.scratch_folder()))
            self._said = files.enter_context(tempfile.TemporaryFile(dir=here.scratch_folder()))
            sources = {"A": open_matrix(a, opening), **open_loads(None, scales, opening)}
            call = here.prepare(sources, options, files)
            call.lend("b", self._b)
            self._copies = call.copies
            # In a session of its own, so that Ctrl-C at a prompt leaves the factors alone.
            self._process = subprocess.Popen(
                call.words("serve-here"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._said,
                pass_fds=call.descriptors, start_new_session=True)
            self._finalizer = weakref.finalize(self, _end, self._process, self._parent, files.pop_all())
            with self._exchange(deadline):
                outcome = self._receive()
                here.check_outcome(outcome, self._copies)
        self.n: int = outcome["n"]
        self.dtype = np.dtype(outcome["matrix_dtype"])
        self.condition_estimate: float = outcome["condition_estimate"]

    def solve(self, b: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """As farsolve.lu_solve. A timeout or Ctrl-C during the solve ends the factors too."""
        deadline = Deadline(timeout)
        letter = held.letter_of(trans)
        if os.getpid() != self._parent:
            raise InvalidInput("factors from here=True serve only the process that made them")
        with ExitStack() as open_files:
            source = open_loads_of_known_shape(b, open_files)
            x = np.empty(source.shape or (), np.result_type(self.dtype, source.dtype))
            rows = len(np.atleast_1d(x))
            is_matlabs_row = isinstance(source, File) and x.shape == (1, self.n)
            if rows != self.n and not is_matlabs_row:
                raise InvalidInput(f"b has the wrong length: it has {rows} rows, and A has {self.n}")
            if not x.size:
                return x
            with self._turn:
                if not self._finalizer.alive:
                    raise InvalidInput("these factors have been freed, or a solve on them was interrupted")
                path = os.fsencode(here.path_for(source, "b", self._b))
                request = f"{letter} {here.hidden_rounding(source)!r} {path.hex()}\n".encode()
                with self._exchange(deadline):
                    assert self._process.stdin
                    with suppress(BrokenPipeError):  # its end shows in the reply
                        os.write(self._process.stdin.fileno(), request)
                    outcome = self._receive(x)
        here.check_outcome(outcome, self._copies)
        return x

    def inverse_operator(self) -> LinearOperator:
        """A's inverse as a SciPy LinearOperator. Each product is a call of `solve`."""
        return held.operator_of(self.solve, self.n, self.dtype)

    def free(self) -> None:
        """Gives back the memory and the disk. So does the end of a `with`, or of this object."""
        self._finalizer()

    @contextmanager
    def _exchange(self, deadline: Deadline) -> Iterator[None]:
        """One that is broken off would leave its reply for the next, so the process ends with it."""
        left_s, is_late = deadline.remaining_s(), threading.Event()

        def give_up() -> None:
            is_late.set()
            self._process.kill()

        timer = threading.Timer(min(left_s, threading.TIMEOUT_MAX), give_up)
        try:
            if left_s < threading.TIMEOUT_MAX:
                timer.start()
            yield
        except BaseException as problem:
            self.free()
            if is_late.is_set() and isinstance(problem, Unavailable):
                raise Timeout("timed out, which has ended the factors too") from None
            raise
        finally:
            timer.cancel()

    def _receive(self, x: Array | None = None) -> Json:
        replies: Any = self._process.stdout
        if (line := replies.readline()).endswith(b"\n"):
            outcome: Json = json.loads(line)
            if x is None or outcome.get("state") != "solved":
                return outcome
            if (outcome["n"] * outcome["rhs_count"], outcome["dtype"]) != (x.size, x.dtype.name):
                raise InvalidInput(f"b seemed to be {x.shape}, and its file holds other numbers")
            if replies.readinto(x.data) == x.nbytes:
                return outcome
        code = self._process.wait()
        self._said.seek(0)
        raise here.death(code, self._said.read())

    def __enter__(self) -> LocalFactors:
        return self

    def __exit__(self, *exception: object) -> None:
        self.free()

    def __iter__(self) -> Iterator[LocalFactors]:
        return iter((self, self))

    def __array__(self, *how: object, **more: object) -> NoReturn:
        raise InvalidInput("only farsolve.lu_solve can use these factors")

    def __reduce__(self) -> NoReturn:
        raise InvalidInput("factors from here=True cannot be pickled or copied")

    def __repr__(self) -> str:
        return "<farsolve.LocalFactors>"
