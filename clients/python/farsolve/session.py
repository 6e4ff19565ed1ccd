"""What a client shares with its jobs."""

import os
from typing import Any

from . import library
from .errors import InvalidInput
from .sources import PathLike


class Session:
    """Its pickle names client.toml, and holds no token."""

    def __init__(self, file: PathLike | None, via: str | None, progress: bool | None) -> None:
        if not (file := file or os.environ.get("FARSOLVE_CONFIG")):
            raise InvalidInput("set FARSOLVE_CONFIG to the client.toml that names the cluster's endpoints")
        self.progress = progress
        self._file, self._via = os.path.abspath(file), via
        self._connection = library.Connection(os.fspath(file), via)

    @property
    def caller(self) -> str:
        """Tells whether two sessions have the same token, and nothing else of it."""
        return self.call("caller")

    def call(self, operation: str, **request: Any) -> Any:
        return library.call(operation, self._connection, **request)

    def __reduce__(self) -> tuple[object, ...]:
        return _reopen_session, (self._file, self._via, self.progress)


def _reopen_session(file: str, via: str | None, progress: bool | None) -> Session:
    """On a machine that has no such file, $FARSOLVE_CONFIG names the cluster."""
    return Session(file if os.path.exists(file) else None, via, progress)
