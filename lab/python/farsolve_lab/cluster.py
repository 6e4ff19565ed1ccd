"""A cluster on this machine: its jobs, its nodes and their faults."""

import copy
import os
import socket
import tomllib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import api
from .command import Json, Reply, Running, flags, program
from .system import System
from .waiting import wait_until

RESTART_NOTICE = b"during a job. It starts again"


@dataclass(frozen=True)
class Node:
    name: str
    site: str
    role: str
    state: str  # running, paused or down
    pid: int | None
    data_dir: str
    config: str
    log: str
    address: str      # a worker's, inside the sites
    api_address: str  # a worker's, for clients

    def own_restarts(self) -> int:
        """How often it has crashed or run out of memory in a job, and started again by itself."""
        return Path(self.log).read_bytes().count(RESTART_NOTICE)

    def read_config(self) -> Json:
        return tomllib.loads(Path(self.config).read_text())

    def etcd_addresses(self) -> dict[str, str]:
        """A voter's client_address and peer_address."""
        return next(voter for voter in self.read_config()["voters"] if voter["name"] == self.name)

    def etcdctl(self, *words: str) -> list[str]:
        """The command line that talks to a voter's etcd, with the keys that it has while it runs."""
        run = f"{self.data_dir}.run"
        keys = [f"--cacert={run}/ca.pem", f"--cert={run}/node.pem", f"--key={run}/node.pem"]
        return ["etcdctl", "--endpoints", self.etcd_addresses()["client_address"],
                *(keys if "tls" in self.read_config() else []), *words]


class Cluster:
    """Keyword options are the command line's: panel_width=8 is --panel-width 8."""

    def __init__(self, folder: Path, other_program: Path | None = None) -> None:
        self.folder = folder
        self.program = other_program or program()
        self.config = folder / "client.toml"

    def up(self, settings: Mapping[str, object] | None = None, **options: object) -> "Cluster":
        """Starts the cluster. It ends with this process at the latest."""
        assignments = [f"--set={key}={value}" for key, value in (settings or {}).items()]
        self.local("up", *assignments, owner=os.getpid(), **options)
        return self

    def down(self) -> None:
        self.local("down")

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.down()

    # Clients

    @property
    def token(self) -> str:
        return str(tomllib.loads(self.config.read_text())["token"])

    def add_user(self, name: str, **options: object) -> "Cluster":
        """Returns this cluster as the new user's clients reach it."""
        user = copy.copy(self)
        user.config = self.folder / f"client-{name}.toml"
        self.ask("user", "add", name, output=user.config, **options)
        return user

    def start(self, *words: object, **options: object) -> Running:
        return Running(self.program, *words, *flags(**options), config=self.config)

    def run(self, *words: object, **options: object) -> Reply:
        """Runs a client command, whatever its exit code."""
        return self.start(*words, **options).wait()

    def ask(self, *words: object, **options: object) -> Json:
        """Runs a client command that must succeed, and returns its JSON."""
        document: Json = self.run(*words, json=True, **options).checked().json
        return document

    def request(self, method: str, path: str, body: bytes | Json = b"", **options: Any) -> api.Response:
        """One HTTP request, whatever its status. The options are via, token, headers and timeout_s."""
        return api.request(self.config, method, path, body, **options)

    def connect(self, via: str | None = None) -> socket.socket:
        """A connection to the API, for bytes that no HTTP library would send."""
        return api.connect(self.config, via)

    def submit(self, system: System, **options: object) -> Json:
        return self.ask("submit", system.a, system.b, **options)

    def solve(self, system: System, **options: object) -> Json:
        """Solves, checks the answer, and returns the job."""
        job = self.ask("solve", system.a, system.b, "-o", system.x, **options)
        system.check()
        return job

    def finish(self, job_id: str, system: System, **options: object) -> Json:
        """Waits for a submitted job, checks its answer, and returns the job."""
        job = self.ask("wait", job_id, **options)
        self.ask("result", job_id, "-o", system.x, **options)
        system.check()
        return job

    def status(self, job_id: str, **options: object) -> Json:
        """A failed or cancelled job has a status like any other."""
        reply = self.run("status", job_id, json=True, **options)
        job: Json = (reply if reply.code == 1 else reply.checked()).json
        return job

    def has_begun(self, job_id: str) -> bool:
        """Whether it has made an attempt, which a large job may before `submit` returns."""
        glance = self.request("GET", f"/v1/jobs/{job_id}/acknowledgement")
        if glance.status != 200 or glance.json["state"] != "running":
            return False
        return bool(self.request("GET", f"/v1/jobs/{job_id}").json.get("attempts"))

    def watch(self, job_id: str, condition: Callable[[Json], bool], timeout_s: float = 120,
              every_s: float = 0.05) -> Json:
        """Returns the job's first status that meets `condition`, riding out unavailability."""
        def met() -> Json | None:
            reply = self.run("status", job_id, json=True, timeout=10)
            return reply.json if reply.code in (0, 1) and condition(reply.json) else None

        return wait_until(met, f"a condition on job {job_id}", timeout_s, every_s)

    # Nodes and links

    def local(self, verb: str, *words: object, **options: object) -> Reply:
        return self.run("local", verb, self.folder, *words, **options).checked()

    def info(self) -> Json:
        """The sites, the links with their byte counters, the spare cores, and what is not emulated."""
        document: Json = self.local("info", json=True).json
        return document

    def sites(self) -> list[str]:
        return list(self.info()["sites"])

    def wan_bytes(self) -> int:
        """Counted by the links, not by the service."""
        return sum(link["bytes"] for link in self.info()["links"])

    def nodes(self, role: str | None = None, site: str | None = None) -> list[Node]:
        nodes = [Node(**fields) for fields in self.local("nodes", json=True).json]
        return [node for node in nodes if role in (None, node.role) and site in (None, node.site)]

    def node(self, name: str) -> Node:
        return {node.name: node for node in self.nodes()}[name]

    def workers(self, site: str | None = None) -> list[str]:
        return [node.name for node in self.nodes("worker", site)]

    def voters(self, site: str | None = None) -> list[str]:
        return [node.name for node in self.nodes("voter", site)]

    def leader(self) -> Node | None:
        """The voter whose etcd says that it leads."""
        for voter in self.nodes("voter"):
            status = Running(*self.inside(voter.site, voter.etcdctl("endpoint", "status"))).wait()
            if status.stdout.split(", ")[4:5] == ["true"]:
                return voter
        return None

    def stop(self, *nodes: str) -> None:
        self.local("stop", *nodes)

    def kill(self, *nodes: str) -> None:
        self.local("kill", *nodes)

    def restart(self, *nodes: str, environment: Mapping[str, object] | None = None) -> None:
        self.local("restart", *nodes, *(f"--env={key}={value}" for key, value in (environment or {}).items()))

    def wipe(self, *nodes: str) -> None:
        self.local("wipe", *nodes)

    def pause(self, *nodes: str) -> None:
        self.local("pause", *nodes)

    def resume(self, *nodes: str) -> None:
        self.local("resume", *nodes)

    def cut(self, *sites: str, one_way: bool = False, keep_clients: bool = False) -> None:
        self.local("cut", *sites, one_way=one_way, keep_clients=keep_clients)

    def heal(self) -> None:
        self.local("heal")

    def shape(self, rtt_ms: str | float | None = None, mbit: float | None = None,
              queue_ms: float | None = None, loss: float | None = None, between: Sequence[str] = ()) -> None:
        self.local("shape", *(["--between", *between] if between else []), rtt_ms=rtt_ms, mbit=mbit,
                   queue_ms=queue_ms, loss=loss)

    def cap_disk(self, worker: str, mb_per_s: float) -> None:
        self.local("shape", "--disk", worker, mb_per_s)

    def flap(self, site: str, period_s: float, keep_clients: bool = False) -> None:
        self.local("shape", "--flap", site, period_s, keep_clients=keep_clients)

    def add_worker(self, site: str) -> str:
        return self.local("add", site).stdout.strip()

    def inside(self, site: str, command: Sequence[object]) -> list[str]:
        """The command line that runs `command` in a site's network."""
        return [str(word) for word in (self.program, "local", "exec", self.folder, site, "--", *command)]

    def log_tails(self, lines: int = 25) -> str:
        return "\n".join(
            "\n".join([f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-lines:]])
            for log in sorted(self.folder.glob("logs/*.log")))
