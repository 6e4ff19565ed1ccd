"""Machines that know each other's names from /etc/hosts, and whose DNS server never answers."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from farsolve_lab import farsolve, program, wait_until

OUTER_ADDRESS = "10.9.0.1"
SILENT_DNS = """
import socket, sys
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
print("ready", flush=True)
while True:
    print(server.recv(512), file=sys.stderr, flush=True)
"""


class Host:
    """Namespaces in which "north" is this machine. Questions to DNS are written to `questions`."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.questions = folder, folder / "questions"
        (folder / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 north\n")
        (folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        mounts = [f"mount --bind {folder / name} /etc/{name}" for name in ("hosts", "resolv.conf")]
        script = " && ".join(["ip link set lo up", f"ip address add {OUTER_ADDRESS}/32 dev lo", *mounts,
                              'exec "$@"'])
        command = ["unshare", "--mount", "--net", "sh", "-c", script, "sh", sys.executable, "-c", SILENT_DNS]
        with self.questions.open("w") as questions:
            self._dns = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=questions)
        assert self._dns.stdout and self._dns.stdout.readline(), self.questions.read_text()
        self._inside = ["nsenter", "--target", str(self._dns.pid), "--mount", "--net", str(program())]
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            command = [*self._inside, "node", "--config", f"{self.folder}/plan/nodes/{name}.toml"]
            self._nodes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name: str) -> None:
        node = self._nodes.pop(name)
        node.kill()
        node.wait()

    def serves(self, north: str | None = None) -> bool:
        """A client that knows it by that address, and otherwise one on the host itself."""
        environment = os.environ | {"FARSOLVE_CONFIG": f"{self.folder}/plan/client.toml"}
        command = [*self._inside, "--timeout", "2", "list"]
        if north:
            (hosts := self.folder / "others-hosts").write_text(f"{north} north\n")
            script = f'mount --bind {hosts} /etc/hosts && exec "$@"'
            command[5:5] = ["unshare", "--mount", "sh", "-c", script, "sh"]
        return subprocess.run(command, env=environment, capture_output=True).returncode == 0

    def close(self) -> None:
        for name in list(self._nodes):
            self.kill(name)
        self._dns.kill()
        self._dns.communicate()


@pytest.fixture
def host(scratch: Path) -> Iterator[Host]:
    if subprocess.run(["unshare", "--mount", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("it needs namespaces")
    host = Host(scratch)
    yield host
    host.close()


def test_all_are_served_a_wiped_voter_comes_back_and_nobody_asks_dns(host: Host, scratch: Path) -> None:
    sites = "".join(f"{site} = ['north', 'north']\n" for site in "abcd")
    (scratch / "inventory.toml").write_text(f"data_dir = '{scratch}/data'\n[sites]\n{sites}")
    farsolve("init", scratch / "inventory.toml", scratch / "plan").checked()
    for file in scratch.glob("plan/nodes/*.toml"):
        host.start(file.stem)
    wait_until(host.serves, "the cluster to serve")
    wait_until(lambda: host.serves(OUTER_ADDRESS), "it to serve other machines")

    host.kill("voter3")
    shutil.rmtree(scratch / "data/voter3")
    host.start("voter3")
    wait_until(lambda: "votes again" in (scratch / "voter3.log").read_text(), "voter3 to vote again")
    assert host.questions.read_text() == ""
