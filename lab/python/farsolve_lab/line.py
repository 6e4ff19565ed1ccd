"""A client's host or office behind a line of its own. It needs a cluster that root started."""

import fcntl
import itertools
import json
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .command import Running

_TUNSETIFF, _TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001
_numbers = itertools.count()


@dataclass(frozen=True)
class Shape:
    """The same each way."""

    mbit: float = 10
    rtt_ms: float = 50
    queue_ms: float = 200
    loss_percent: float = 0
    down: bool = False


def _run(prefix: list[str], *commands: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", "\n".join(commands)], check=True)


class Line:
    """It ends at `site`, and reaches the others from there. A fast one needs larger packets than usual."""

    def __init__(self, cluster: Cluster, shape: Shape, site: str = "site1", mtu: int = 1500) -> None:
        number, self._cluster, self._shape = next(_numbers) % 127, cluster, shape
        far, gate, own = f"line{number}", f"198.19.{number + 1}.1", f"198.19.{number + 1}.2"
        relay = ["unshare", "--net", sys.executable, "-c", f"import {__name__} as m; m._relay('{far}')"]
        self._relay = subprocess.Popen(relay, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                       env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
        self.reshape()
        self.inside = ["nsenter", "--net", "--target", str(self._relay.pid)]
        end, hosts = cluster.inside(site, []), cluster.info()["hosts"]
        _run(end, f"nsenter --net --target {self._relay.pid} ip link set {far} netns $$",
             f"ip address add {gate} peer {own} dev {far}",
             f"ip link set {far} mtu {mtu} txqueuelen 10000 up",
             "echo 1 > /proc/sys/net/ipv4/ip_forward")
        _run(self.inside, f"ip address add {own} peer {gate} dev near",
             f"ip link set near mtu {mtu} txqueuelen 10000 up", "ip route add 198.18.0.0/15 dev near")
        for other in set(hosts) - {site}:
            _run(end, f"ip route replace {hosts[other]['for_clients']} via {hosts[other]['for_nodes']}")
            _run(cluster.inside(other, []), f"ip route replace {own} via {hosts[site]['for_nodes']}")

    def __enter__(self) -> "Line":
        return self

    def __exit__(self, *_: object) -> None:
        self._relay.communicate()

    def reshape(self, **changes: Any) -> tuple[int, int]:
        """Returns the bytes that it has carried, from the client and to it."""
        assert self._relay.stdin and self._relay.stdout
        self._shape = replace(self._shape, **changes)
        print(json.dumps(asdict(self._shape)), file=self._relay.stdin, flush=True)
        sent, received = json.loads(self._relay.stdout.readline())
        return sent, received

    def offered(self) -> int:
        """The bytes that the client's host has put on it, those that were dropped among them."""
        devices = Path(f"/proc/{self._relay.pid}/net/dev").read_text().partition("near:")[2]
        return int(devices.split()[8])

    def start(self, *words: object) -> Running:
        """A farsolve command, on the client's host."""
        return Running(*self.inside, self._cluster.program, *words, config=self._cluster.config)


class _Direction:
    def __init__(self, source: int, target: int) -> None:
        self.source, self.target = source, target
        self.packets: deque[tuple[float, bytes]] = deque()  # by when they are due
        self.free_at, self.carried = 0.0, 0

    def move(self, shape: Shape, now: float) -> None:
        with suppress(OSError):
            while packet := os.read(self.source, 1 << 16):
                is_full = self.free_at - now > shape.queue_ms / 1000
                if not (shape.down or is_full or 100 * random.random() < shape.loss_percent):
                    self.free_at = max(self.free_at, now) + 8e-6 * len(packet) / shape.mbit
                    self.packets.append((self.free_at + shape.rtt_ms / 2000, packet))
        while self.packets and self.packets[0][0] <= now:
            with suppress(OSError):
                self.carried += os.write(self.target, self.packets.popleft()[1])


def _relay(far: str) -> None:
    ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
    for end, device in zip(ends, ("near", far), strict=True):
        fcntl.ioctl(end, _TUNSETIFF, struct.pack("16sH22x", device.encode(), _TUN_WITHOUT_PACKET_INFO))
    shape, directions = Shape(), [_Direction(*ends), _Direction(*reversed(ends))]
    while True:
        due = min((way.packets[0][0] for way in directions if way.packets), default=time.monotonic() + 1)
        if 0 in select.select([0, *ends], [], [], max(0.002, due - time.monotonic()))[0]:
            if not (order := sys.stdin.readline()):
                return
            shape = Shape(**json.loads(order))
            print(json.dumps([way.carried for way in directions]), flush=True)
        for way in directions:
            way.move(shape, time.monotonic())
