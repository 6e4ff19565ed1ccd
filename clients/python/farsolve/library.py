"""The way into libfarsolve.so, which reads files, uploads, and speaks to the cluster.

clients/c/calls/farsolve_calls.h describes its side. No call blocks for long, so signals are seen at once.
"""

import atexit
import ctypes
import json
import os
import weakref
from collections.abc import Mapping
from ctypes import byref, c_char_p, c_double, c_void_p
from pathlib import Path
from typing import Any

from .deadline import Deadline
from .errors import InvalidInput, Unavailable, error_of
from .progress import ProgressBar
from .sources import Source

INVALID = 2  # FARSOLVE_INVALID
POLL_S = 0.05


def _load() -> ctypes.CDLL:
    """An installed package carries it. One in a checkout uses that checkout's build."""
    package = Path(__file__).resolve().parent
    file = package / "lib/libfarsolve.so"
    if not file.exists() and package.match("clients/python/farsolve"):
        file = package.parents[2] / "build/lib/libfarsolve.so"
    try:
        library = ctypes.CDLL(str(file))
    except OSError as problem:
        raise ImportError(f"{problem}; install farsolve with pip, or run scripts/build") from None
    library.farsolve_message.restype = c_char_p
    return library


_library = _load()
_running: dict[int, c_void_p] = {}  # whoever takes a call from here stops it
_lent: dict[int, object] = {}  # the memory that each may use until then


@atexit.register
def _stop_all() -> None:
    """Those of daemon threads."""
    for key in list(_running):
        _library.farsolve_call_stop(_running.pop(key, None))


def _check(code: int) -> None:
    if code:
        message = _library.farsolve_message().decode(errors="replace")
        raise InvalidInput(message) if code == INVALID else Unavailable(message)


class Connection:
    """To the cluster that a client.toml names. Threads may share it, and it outlives a fork."""

    def __init__(self, config: str, via: str | None) -> None:
        self.handle = c_void_p()
        _check(_library.farsolve_client_open(os.fsencode(config), os.fsencode(via or ""), byref(self.handle)))
        weakref.finalize(self, _library.farsolve_client_free, self.handle).atexit = False


def call(operation: str, connection: Connection | None = None, *, deadline: Deadline = Deadline(),
         progress: bool | None = False, sources: Mapping[str, Source] = {}, **request: Any) -> Any:
    """Returns the reply. Meanwhile this thread draws the bar, and reads what the library asks for."""
    request |= {name: source.description for name, source in sources.items()}
    handle, text = c_void_p(), c_char_p()
    with ProgressBar(progress) as bar:
        document = json.dumps({**request, "do": operation, "watched": bar.visible}).encode()
        try:
            deadline.check()
            _running[id(handle)], _lent[id(handle)] = handle, sources
            _check(_library.farsolve_call_begin(connection and connection.handle, document, byref(handle)))
            while True:
                _check(_library.farsolve_call_next(handle, c_double(POLL_S), byref(text)))
                event = json.loads(text.value or b"")
                for report in event.get("progress", ()):
                    bar.follow(report)
                if "error" in event:
                    raise error_of(**event["error"])
                if "reply" in event:
                    return event["reply"]
                deadline.check()
                if read := event.get("read"):
                    sources[read.pop("input")].serve(**read)
        finally:
            if _running.pop(id(handle), None) is not None:
                _library.farsolve_call_free(handle)
                del _lent[id(handle)]
