"""The steps of docs/upgrading.md, between any two releases."""

from collections.abc import Callable
from pathlib import Path

from farsolve_audit.load import Load, running_load
from farsolve_audit.trial import Trial
from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.command import Running


def names(cluster: Cluster, site: str | None = None) -> list[str]:
    return cluster.voters(site) + cluster.workers(site)


def start_on(release: Path, cluster: Cluster, *nodes: str) -> None:
    Cluster(cluster.folder).local("restart", *nodes, program=release)


def markers(cluster: Cluster, *nodes: str) -> set[str]:
    return {marker.name for node in cluster.nodes() if node.name in nodes or not nodes
            for marker in Path(node.data_dir).glob("format-*")}


def await_releases(cluster: Cluster, nodes: list[str], release: str) -> None:
    def serve() -> bool:
        reply = cluster.run("cluster", json=True, timeout=10)
        return reply.code == 0 and not reply.json["reason"] and set(nodes) <= {
            node["name"] for node in reply.json["nodes"] if node["live"] and node.get("release") == release}

    wait_until(serve, f"{nodes} to serve on {release}", timeout_s=120, every_s=0.2)


def number_of(release: Path) -> str:
    return Running(release, "--version").wait().stdout.split()[1]


def go_back_and_forth_under_load(trial: Trial, earlier: Path, later: Path,
                                 after_move: Callable[[], None] = lambda: None) -> None:
    """Upgrades half of the sites, takes them back, upgrades all, and finishes."""
    cluster, sites = trial.cluster, trial.cluster.sites()

    def move(site: str, release: Path) -> None:
        nodes = names(cluster, site)
        cluster.ask("may-stop", *nodes, wait=True, timeout=180)
        holds.hold("long", next(steps))  # it must get past its last recovery, and may not end
        cluster.stop(*nodes)
        start_on(release, cluster, *nodes)
        await_releases(cluster, nodes, number_of(release))
        trial.submit(f"meanwhile{next(steps)}", 300).result()
        after_move()

    steps, before = iter(range(30, 600, 30)), int(number_of(earlier).split(".")[1])
    holds.hold("long", 1)
    trial.submit("long", 600, options=["--panel-width", "1"]).result()
    with running_load(trial.recorder, Load(clients=2, max_n=400)):
        for site in sites[:2]:
            move(site, later)
        for via in cluster.workers(sites[0]) + cluster.workers(sites[3]):
            refusal = cluster.run("upgrade", "finish", via=via)
            assert refusal.code == 3 and all(name in refusal.stderr for name in names(cluster, sites[3]))
        checkup = cluster.run("doctor", json=True).json
        assert sorted(checkup["releases"][number_of(later)]) == sorted(names(cluster, sites[0]) +
                                                                       names(cluster, sites[1]))
        assert {"versions", "upgrade"} <= {finding["check"] for finding in checkup["findings"]}

        for site in sites[:2]:
            move(site, earlier)
        for site in sites:
            move(site, later)
        assert cluster.ask("cluster")["active_format"] == before and markers(cluster) == {f"format-{before}"}
        assert cluster.ask("upgrade", "finish", wait=True)["active_format"] == before + 1
        assert markers(cluster) == {f"format-{before + 1}"}
    holds.release("long")
    assert trial.outcome("long")["state"] == "solved"
    trial.verify()
    assert not any("Generation 2" in Path(node.log).read_text() for node in cluster.nodes()), "it has stopped"
