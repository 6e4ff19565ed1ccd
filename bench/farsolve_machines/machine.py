"""One machine of a cluster: its nodes, and the command line."""

import atexit
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

TRIES = 20
UNAVAILABLE = 3
TIMEOUT_S, SOLVE_TIMEOUT_S = 10, 300

_commands: set[subprocess.Popen[str]] = set()
_ending = threading.Event()


@atexit.register
def _end_commands() -> None:
    """A sender that stays would wait for a stopped cluster for ever."""
    _ending.set()
    for process in _commands.copy():
        process.kill()


def _run(command: list[str], environment: dict[str, str],
         timeout_s: float | None = None) -> subprocess.CompletedProcess[str]:
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as process:
        _commands.add(process)
        try:
            stdout, stderr = process.communicate(timeout=timeout_s)
        finally:
            process.kill()
            _commands.remove(process)
    if _ending.is_set():
        raise SystemExit  # this thread must not write while the interpreter shuts down
    return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)


class Machine:
    def __init__(self, program: Path, folder: Path, host: str, senders: Sequence[str] = ()) -> None:
        self.program, self.folder, self.host = program, folder, host
        self._sender, *self.other_senders = senders or [""]
        self.refusals = 0  # commands that found the cluster unavailable
        self.inside: list[str] = []  # the words that put a command on this machine

    def _command(self, words: Sequence[object], timeout_s: float | None = None) -> Any:
        return _run([*self.inside, str(self.program), "--json", *map(str, words)],
                    os.environ | {"FARSOLVE_CONFIG": str(self.folder / "client.toml")}, timeout_s)

    def interrupt(self, after_s: float, *words: object) -> None:
        """Kills the command then, unless it has ended."""
        with suppress(subprocess.TimeoutExpired):
            self._command(words, after_s)

    def ask(self, *words: object) -> Any:
        """Repeats a command whose exit code says that this is safe, as a user would."""
        for _ in range(TRIES):
            done = self._command(words)
            if done.returncode == 0:
                return json.loads(done.stdout)
            print(f"{words}: exit {done.returncode}: {done.stderr.strip()}", file=sys.stderr, flush=True)
            if done.returncode != UNAVAILABLE:
                break
            self.refusals += 1
            time.sleep(1)
        raise SystemExit(done.returncode)

    def upload_and_stay(self, b_file: Path, *words: object) -> None:
        """Returns once the rows are sent, and their b is in the file. The sender stays behind."""
        b_file.unlink(missing_ok=True)
        sender = threading.Thread(target=self.ask, args=(*words, "--stay", "--rhs-out", b_file), daemon=True)
        sender.start()
        while sender.is_alive() and not b_file.exists():
            time.sleep(0.05)
        if not b_file.exists():
            raise SystemExit(f"{words} failed")

    def fetch_job(self, job_id: str) -> Any:
        """From this machine's worker, if any, by HTTP: a process for each poll would slow that worker."""
        opener, origin = self._api
        return json.load(opener.open(f"{origin}/v1/jobs/{job_id}", timeout=TIMEOUT_S))

    def post(self, path: str, body: bytes, address: str | None) -> bytes:
        opener, origin = self._api
        if address:
            origin = f"{origin.partition('//')[0]}//{address}"
        headers = {"Content-Type": "application/octet-stream"}
        request = urllib.request.Request(f"{origin}/v1/{path}", body, headers)
        return bytes(opener.open(request, timeout=SOLVE_TIMEOUT_S).read())

    def is_uploading(self, job_id: str) -> bool:
        """Or may be. The status of an upload would ask every worker."""
        try:
            return bool(self.fetch_job(f"{job_id}/acknowledgement")["state"] == "uploading")
        except OSError:
            return True

    @cached_property
    def _api(self) -> tuple[urllib.request.OpenerDirector, str]:
        client = tomllib.loads((self.folder / "client.toml").read_text())
        https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=client.get("ca")))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
        opener.addheaders = [("Authorization", f"Bearer {client['token']}")] if "token" in client else []
        addresses = {endpoint["name"]: endpoint["address"] for endpoint in client["endpoints"]}
        address = addresses[self.workers.get(self.host, max(self.workers.values()))]
        return opener, f"{'https' if 'ca' in client else 'http'}://{address}"

    def plan(self, inventory: Path, settings: list[str]) -> None:
        nodes = self.ask("init", inventory, self.folder, *(f"--set={each}" for each in settings))
        (self.folder / "nodes.json").write_text(json.dumps(nodes))

    def start(self, plan: Path) -> None:
        (self.folder / "nodes").mkdir(parents=True, exist_ok=True)
        for name in ("nodes.json", "client.toml"):
            shutil.copy(plan / name, self.folder)
        for node in (node for node in self.nodes if node["host"] == self.host):
            shutil.copy(plan / f"nodes/{node['name']}.toml", self.folder / "nodes")
            self._start_node(node)

    def _start_node(self, node: dict[str, str]) -> None:
        config = self.folder / f"nodes/{node['name']}.toml"
        with open(self.folder / f"{node['name']}.log", "a") as log:
            process = subprocess.Popen([self.program, "node", "--config", config], stdout=log,
                                       stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        (self.folder / f"{node['name']}.pid").write_text(f"{process.pid}\n")

    def kill_worker(self) -> None:
        os.kill(self.worker_pid, signal.SIGKILL)

    def restart_worker(self) -> None:
        self._start_node(next(node for node in self.nodes if node["name"] == self.worker))

    def live_nodes(self) -> set[str]:
        cluster = self.ask("cluster")
        return {node["name"] for node in cluster["nodes"] if node["live"] and cluster["quorum"]}

    def with_live_workers(self, hosts: Sequence[str]) -> list[str]:
        live = self.live_nodes()
        return [host for host, worker in self.workers.items() if worker in live and host in hosts]

    @cached_property
    def nodes(self) -> list[dict[str, str]]:
        return json.loads((self.folder / "nodes.json").read_text())

    @cached_property
    def workers(self) -> dict[str, str]:
        """One name for each host."""
        return {host: name for name, host in self.worker_hosts.items()}

    @cached_property
    def worker_hosts(self) -> dict[str, str]:
        """By name. A host that the inventory lists twice has two workers."""
        return {node["name"]: node["host"] for node in self.nodes if node["name"].startswith("worker")}

    @property
    def leader(self) -> str:
        """The host that commits, polls and reports: the sender, or else one without a voter."""
        voters = {node["host"] for node in self.nodes if node["name"].startswith("voter")}
        return self._sender or min(self.workers, key=voters.__contains__)

    @property
    def worker(self) -> str:
        return self.workers[self.host]

    @property
    def worker_pid(self) -> int:
        return int((self.folder / f"{self.worker}.pid").read_text())

    @property
    def worker_log(self) -> Path:
        return self.folder / f"{self.worker}.log"

    @property
    def worker_config(self) -> dict[str, Any]:
        return tomllib.loads((self.folder / f"nodes/{self.worker}.toml").read_text())
