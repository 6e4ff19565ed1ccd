#!/usr/bin/env python3
"""One benchmark on separate machines. Run the same command on all of them, each with its own --host.

    machines.py --folder DIR --host HOST start INVENTORY [--set KEY=VALUE]
    machines.py --folder DIR --host HOST solve ID EXAMPLE N [--seed S] [--precision fp64]
    machines.py --folder DIR --host HOST check ID EXAMPLE N [--seed S]

Each machine generates and uploads its own rows, and checks its own rows of the residual by generating
them again. The first host adds up the entries of b and the norms, and prints the result. It needs only
the standard library and the bundle.
"""

import argparse
import array
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

COLLECTING_PORT = 10999
PATIENCE_S = 1800
TRIES = 20
UNAVAILABLE = 3


class Machine:
    def __init__(self, program: Path, folder: Path, host: str) -> None:
        self.program, self.folder, self.host = program, folder, host
        os.environ["FARSOLVE_CONFIG"] = str(folder / "client.toml")

    def run(self, *words: object) -> Any:
        """Repeats a command whose exit code says that this is safe, as a user would."""
        for _ in range(TRIES):
            done = subprocess.run([self.program, "--json", *map(str, words)], capture_output=True, text=True)
            if done.returncode == 0:
                return json.loads(done.stdout)
            print(f"exit {done.returncode}: {done.stderr.strip()}", file=sys.stderr, flush=True)
            if done.returncode != UNAVAILABLE:
                break
            time.sleep(1)
        raise SystemExit(done.returncode)

    def nodes(self) -> list[dict[str, str]]:
        nodes: list[dict[str, str]] = json.loads((self.folder / "nodes.json").read_text())
        return nodes

    def workers(self) -> dict[str, str]:
        return {node["host"]: node["name"] for node in self.nodes() if node["name"].startswith("worker")}

    def collect(self, contribution: bytes) -> list[bytes]:
        """Every machine's contribution on the first host; nothing on the others."""
        first, *others = self.workers()
        if self.host != first:
            send(first, contribution)
            return []
        with socket.create_server(("", COLLECTING_PORT), backlog=len(others)) as server:
            server.settimeout(PATIENCE_S)
            return [contribution, *(server.accept()[0].makefile("rb").read() for _ in others)]


def send(host: str, contribution: bytes) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            connection = socket.create_connection((host, COLLECTING_PORT))
            break
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
    with connection:
        connection.sendall(contribution)


def start(machine: Machine, options: argparse.Namespace) -> None:
    """Starts this host's nodes. Those that are running already keep their folders locked."""
    began = time.monotonic()
    nodes = machine.run("init", options.inventory, machine.folder, *(f"--set={each}" for each in options.set))
    (machine.folder / "nodes.json").write_text(json.dumps(nodes))
    for node in (node for node in nodes if node["host"] == machine.host):
        with open(machine.folder / f"{node['name']}.log", "a") as log:
            subprocess.Popen([machine.program, "node", "--config", node["config"]], stdout=log, stderr=log,
                             stdin=subprocess.DEVNULL, start_new_session=True)
    if options.wait and machine.host == nodes[0]["host"]:
        while live_nodes(machine) < len(nodes):
            time.sleep(1)
        print(f"{len(nodes)} nodes ready after {time.monotonic() - began:.0f} s")


def live_nodes(machine: Machine) -> int:
    try:
        cluster = machine.run("cluster")
    except SystemExit:
        return 0
    return sum(node["live"] for node in cluster["nodes"]) if cluster["quorum"] else 0


def solve(machine: Machine, options: argparse.Namespace) -> None:
    began = time.monotonic()
    b_file = machine.folder / "b.npy"
    machine.run("--via", machine.workers()[machine.host], "upload", "--id", options.id, "--n", options.n,
                "--example", options.example, "--seed", options.seed, "--share", "home", "--rhs-out", b_file)
    npy = b_file.read_bytes()
    header, own = npy[:-8 * options.n], array.array("d", npy[-8 * options.n:])
    shares = machine.collect(json.dumps([(row, value) for row, value in enumerate(own) if value]).encode())
    if not shares:
        return
    for row, value in (entry for share in shares for entry in json.loads(share)):
        own[row] = value
    b_file.write_bytes(header + own.tobytes())
    width = ["--panel-width", options.panel_width] if options.panel_width else []
    machine.run("commit", options.id, b_file, "--precision", options.precision, *width)
    print(f"acknowledged after {time.monotonic() - began:.1f} s", flush=True)
    job = machine.run("wait", options.id)
    print(f"first byte to verified answer: {time.monotonic() - began:.1f} s")
    print(json.dumps(job))


def check(machine: Machine, options: argparse.Namespace) -> None:
    hosts, x_file = list(machine.workers()), machine.folder / "x.npy"
    while machine.run("status", options.id)["state"] != "solved":
        time.sleep(10)  # hundreds of waiting clients would slow the voters' machines
    machine.run("result", options.id, "-o", x_file)
    own = machine.run("example", options.example, options.n, "--seed", options.seed, "--check", x_file,
                      "--share", f"{hosts.index(machine.host)}/{len(hosts)}")
    if shares := [json.loads(share) for share in machine.collect(json.dumps(own).encode())]:
        norms = ("residual_norm", "matrix_norm", "x_norm", "rhs_norm")
        r, a, x, b = (max(share[norm] for share in shares) for norm in norms)
        rows = sum(share["end_row"] - share["first_row"] for share in shares)
        worst = max(share["componentwise_error"] for share in shares)
        print(f"{rows} rows: backward error {r / (a * x + b):.2e}, componentwise {worst:.2e}, "
              f"bound {own['bound']:.2e}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    bundled = Path(__file__).parents[1] / "dist/farsolve/bin/farsolve"
    parser.add_argument("--program", type=Path, default=bundled)
    parser.add_argument("--folder", type=Path, required=True, help="for configuration, logs and vectors")
    parser.add_argument("--host", default=socket.gethostname(), help="this machine's name in the inventory")
    commands = parser.add_subparsers(required=True)
    starting = commands.add_parser("start")
    starting.add_argument("inventory")
    starting.add_argument("--set", action="append", default=[])
    starting.add_argument("--no-wait", dest="wait", action="store_false")
    starting.set_defaults(action=start)
    for action in (solve, check):
        command = commands.add_parser(action.__name__)
        command.add_argument("id")
        command.add_argument("example")
        command.add_argument("n", type=int)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--precision", default="auto")
        command.add_argument("--panel-width", type=int)
        command.set_defaults(action=action)
    options = parser.parse_args()
    options.action(Machine(options.program, options.folder, options.host), options)


if __name__ == "__main__":
    main()
