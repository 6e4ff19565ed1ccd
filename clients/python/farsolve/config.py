"""client.toml: where the cluster is, and who we are to it."""

import os
import ssl
import tomllib
from dataclasses import dataclass, field

from .errors import InvalidInput, is_from_signal_handler
from .threads import no_fork

PathLike = str | os.PathLike[str]


@dataclass(frozen=True)
class Endpoint:
    name: str
    site: str
    address: str  # host:port


@dataclass(frozen=True)
class Config:
    endpoints: list[Endpoint]
    tls: ssl.SSLContext | None
    token: str | None = field(repr=False)
    file: str = ""  # absolute


def read_config(file: PathLike | None, via: str | None) -> Config:
    """With `via`, only that worker's endpoint is kept."""
    file = file or os.environ.get("FARSOLVE_CONFIG")
    if not file:
        raise InvalidInput("set FARSOLVE_CONFIG to the client.toml that names the cluster's endpoints")
    try:
        with open(file, "rb") as text:
            document = tomllib.load(text)
        with no_fork:
            tls = ssl.create_default_context(cadata=document["ca"]) if document.get("ca") else None
    except (OSError, ValueError) as problem:
        if is_from_signal_handler(problem):
            raise
        raise InvalidInput(f"cannot read {file}: {problem}") from None

    tables = document.get("endpoints", [])
    if not tables or not all(table.get("address", "").rpartition(":")[2].isdigit() for table in tables):
        raise InvalidInput(f'{file} needs [[endpoints]], each with address = "host:port"')
    endpoints = [Endpoint(t.get("name", t["address"]), t.get("site", ""), t["address"]) for t in tables]
    endpoints = [endpoint for endpoint in endpoints if via in (None, endpoint.name)]
    if not endpoints:
        raise InvalidInput(f"{file} names no worker {via!r}")
    return Config(endpoints, tls, document.get("token"), os.path.abspath(file))
