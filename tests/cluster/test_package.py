"""The Debian package, and a cluster's life as docs/deploy.md describes it."""

import os
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BUILD_EXAMPLE, MPI_IN_MEMORY, Example

from farsolve_lab import Cluster, Json, Running, program, wait_until

UNIT = "lib/systemd/system/farsolve@.service"
TCP_MEMORY = "farsolve-tcp-memory.service"
NOBODY = 65534
HOSTS = [f"127.250.{os.getpid() % 256}.{host}" for host in (1, 2, 3, 4)]


def output_of(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT).stdout


@pytest.fixture(scope="module")
def package() -> Iterator[Path]:
    """The unpacked files, with the control files under DEBIAN."""
    with tempfile.TemporaryDirectory(prefix="farsolve-test-") as name:
        folder = Path(name)
        folder.chmod(0o755)
        output_of("cpack", "--config", program().parents[1] / "CPackConfig.cmake", "-B", folder)
        output_of("dpkg-deb", "--raw-extract", *folder.glob("*.deb"), folder / "root")
        yield folder / "root"


def test_the_package_depends_on_its_libraries_and_sets_up_its_user(package: Path) -> None:
    depends = re.findall(r"^Depends: (.*)", (package / "DEBIAN/control").read_text(), re.MULTILINE)[0]
    assert "libssl3" in depends and "libopenblas" in depends
    if os.geteuid() == 0:
        output_of("env", f"DPKG_ROOT={package}", package / "DEBIAN/postinst", "configure")
        assert (package / "etc/passwd").read_text().startswith("farsolve:")
        assert (package / "etc/farsolve").stat().st_mode & 0o077 == 0


@pytest.mark.usefixtures("configured")
def test_the_packaged_examples_build_against_the_packaged_libraries(package: Path, scratch: Path) -> None:
    shutil.copytree(package / "usr/share/doc/farsolve/examples", scratch, dirs_exist_ok=True)
    assert output_of("bash", "-ec", f"""
        cd {scratch}
        export PKG_CONFIG_PATH={package}/usr/lib/pkgconfig XDG_CACHE_HOME={scratch} {"=".join(MPI_IN_MEMORY)}
        {BUILD_EXAMPLE} && ./a.out
        mpif90.mpich circle.f90 $(pkg-config --cflags --libs farsolve-fortran farsolve-scalapack) && ./a.out
        octave-cli --path {package}/usr/share/farsolve/matlab circle.m""").count("charge 9.07") == 3


def test_a_model_builds_against_the_package_and_runs_like_the_packaged_one(package: Path,
                                                                           scratch: Path) -> None:
    assert output_of("bash", "-ec", f"""
        cd {scratch}
        export PKG_CONFIG_PATH={package}/usr/lib/pkgconfig PATH={package}/usr/bin:$PATH
        cp {package}/usr/share/doc/farsolve/examples/models/fortran/* .
        gfortran -static {{material,dam,integrals,collocation}}.f90 \\
            $(pkg-config --cflags --libs farsolve-model)
        farsolve example dam 90 . --model
        farsolve model check a.out --data mesh.bin
        farsolve model check {package}/usr/share/farsolve/models/dam --data mesh.bin""").count("passed") == 2


def test_systemd_finds_no_fault_with_the_units_and_little_exposure(package: Path, scratch: Path) -> None:
    unit = scratch / "farsolve@worker1.service"
    unit.write_text((package / UNIT).read_text().replace("=/usr/bin/", f"={package}/usr/bin/"))
    target = shutil.copy((package / UNIT).with_name("farsolve.target"), scratch)
    tuning = shutil.copy((package / UNIT).with_name(TCP_MEMORY), scratch)
    assert "farsolve" not in output_of("systemd-analyze", "verify", unit, target, tuning)
    assert "\nWatchdogSec=" in unit.read_text()
    output_of("systemd-analyze", "security", "--offline=true", "--threshold=24", unit)


def test_the_package_sets_tcps_memory_only_where_that_raises_it(package):
    assert "tcp_mem " not in (package / "usr/lib/sysctl.d/60-farsolve.conf").read_text()
    assert re.search(f"^Wants=.*{TCP_MEMORY}", (package / UNIT).read_text(), re.MULTILINE)
    tuning = (package / UNIT).with_name(TCP_MEMORY).read_text()
    largest_host_pages = int(re.findall(r"^ConditionMemory=<(\d+)G$", tuning, re.MULTILINE)[0]) * 2**18
    limits = re.findall(r"tcp_mem=(\d+) (\d+) (\d+)", tuning)[0]
    for pages, share_that_linux_gives in zip(limits, (3 / 64, 1 / 16, 3 / 32)):
        assert int(pages) >= share_that_linux_gives * largest_host_pages


class Hosts:
    """Runs nodes as the unit would: by its command, and without any privilege."""

    def __init__(self, package: Path, folder: Path) -> None:
        self.package, self.folder = package, folder
        self.client = Cluster(folder / "plan", package / "usr/bin/farsolve")
        self.running: dict[str, Running] = {}
        folder.chmod(0o777)

    def init(self, sites: Json, *options: str) -> list[str]:
        inventory, lines = self.folder / "inventory.toml", (f"{site} = {sites[site]}" for site in sites)
        inventory.write_text("\n".join([f'data_dir = "{self.folder}/data"', "[sites]", *lines]))
        planned = self.client.run("init", inventory, self.client.folder, *options, json=True)
        return [node["name"] for node in planned.checked().json]

    def start(self, name: str) -> None:
        lent = self.folder / name
        lent.mkdir(exist_ok=True)
        shutil.copyfile(self.client.folder / f"nodes/{name}.toml", lent / "node.toml")
        line = re.findall(r"^ExecStart=(.*)", (self.package / UNIT).read_text(), re.MULTILINE)[0]
        humbly = [f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"] if os.geteuid() == 0 else []
        command = shlex.split(f"{self.package}{line}".replace("%d", str(lent)))
        self.running[name] = Running("setpriv", "--no-new-privs", *humbly, *command)

    def restart(self, name: str) -> None:
        self.client.run("may-stop", name, wait=True).checked()
        self.running[name].process.terminate()
        self.running[name].wait().checked()
        self.start(name)

    def restart_together(self) -> None:
        for node in self.running.values():
            node.process.terminate()
        for node in self.running.values():
            node.wait().checked()
        for name in self.running:
            self.start(name)

    def plan(self, name: str) -> Json:
        return tomllib.loads((self.client.folder / f"nodes/{name}.toml").read_text())

    def shown_certificate(self, name: str) -> bytes | None:
        """At the port where workers reach the node."""
        plan = self.plan(name)
        voters = {voter["name"]: voter["client_address"] for voter in plan["voters"]}
        host, port = (voters.get(name) or plan["address"]).split(":")
        identity = self.folder / "identity.pem"
        identity.write_text(plan["tls"]["certificate"] + plan["tls"]["key"])
        context = ssl.create_default_context(cadata=plan["tls"]["ca"])
        context.load_cert_chain(identity)
        with context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as link:
            return link.getpeercert(binary_form=True)

    def await_expiring(self, names: list[str]) -> None:
        def expiring() -> set[str]:
            findings = self.client.run("doctor", json=True).json["findings"]
            return {name for each in findings if each["check"] == "certificates" for name in each["subjects"]}

        wait_until(lambda: expiring() == set(names), f"the doctor to name the certificates of {names}")

    def await_all(self) -> None:
        def all_live() -> bool:
            reply = self.client.run("cluster", json=True)
            return reply.code == 0 and reply.json["quorum"] and set(self.running) == {
                node["name"] for node in reply.json["nodes"] if node["live"]}

        wait_until(all_live, "every node to be live")


@pytest.fixture
def hosts(package: Path, scratch: Path) -> Iterator[Hosts]:
    hosts = Hosts(package, scratch)
    yield hosts
    for node in hosts.running.values():
        node.kill()


def test_packaged_nodes_solve_take_a_new_host_and_renew_their_keys_one_by_one(
        hosts: Hosts, example: Example) -> None:
    sites = {"east": HOSTS[:1], "north": HOSTS[1:2], "west": HOSTS[2:3]}
    for name in hosts.init(sites):
        hosts.start(name)
    hosts.await_all()
    first = example("random", 200)
    hosts.client.solve(first, id="first")

    assert hosts.init(sites | {"east": [HOSTS[0], HOSTS[3]]}, "--renew")[-1] == "worker4"
    hosts.start("worker4")
    hosts.await_all()
    for name in ("voter1", "worker1"):
        hosts.restart(name)
    hosts.await_all()
    hosts.client.finish("first", first, via="worker4")
    hosts.client.solve(example("random", 300), via="worker1", panel_width=32)


def test_all_keys_are_renewed_while_jobs_run_and_then_the_authority_is_replaced(
        hosts: Hosts, example: Example) -> None:
    sites = {"east": HOSTS[:1], "north": HOSTS[1:2], "west": HOSTS[2:3]}
    names = hosts.init(sites, "--valid-days", "5")
    workers, voters = ([name for name in names if name.startswith(role)] for role in ("worker", "voter"))
    for name in names:
        hosts.start(name)
    hosts.await_all()
    client_file, system, jobs = hosts.client.config.read_text(), example("random", 500), ["job0"]

    def keep_a_job_running() -> None:
        while hosts.client.watch(jobs[-1], lambda job: job["step"] > 0)["state"] != "running":
            jobs.append(hosts.client.submit(system, id=f"job{len(jobs)}", panel_width=1)["id"])

    hosts.client.submit(system, id=jobs[0], panel_width=1)
    hosts.init(sites, "--renew")
    assert hosts.client.config.read_text() == client_file
    hosts.await_expiring(names)
    for group, left in (workers, voters), (voters, list[str]()):
        for name in group:
            keep_a_job_running()
            hosts.restart(name)
        hosts.await_all()
        hosts.await_expiring(left)
    assert any([hosts.client.finish(job_id, system)["recoveries"] for job_id in jobs])
    for name in names:
        planned = hosts.plan(name)["tls"]["certificate"]
        assert hosts.shown_certificate(name) == ssl.PEM_cert_to_DER_cert(planned)

    keep_a_job_running()
    for file in ("ca.pem", "ca.key"):
        (hosts.client.folder / file).unlink()
    hosts.init(sites, "--renew")
    hosts.restart_together()
    hosts.await_all()
    for job_id in (jobs[0], jobs[-1]):
        hosts.client.finish(job_id, system)
