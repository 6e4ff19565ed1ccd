"""The links between local sites really delay, cap and cut, as seen by a program that is not farsolve."""

import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import link_probe
import pytest
from common import NewCluster

from farsolve_lab import Cluster, Running, wait_until

pytestmark = pytest.mark.wan
PROBE = [sys.executable, link_probe.__file__]
CLIENT = "client"
SITES = ["site1", "site2", "site3", "site4"]


class Sites:
    """Four sites with a probe server in each."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster = cluster
        self._info = cluster.info()
        self._heard = {site: folder / f"{site}.heard" for site in SITES}
        self.servers = [subprocess.Popen(cluster.inside(site, [*PROBE, "serve"]), stdout=file.open("w"))
                        for site, file in self._heard.items()]
        wait_until(lambda: all(self._has_heard(site, "listening") for site in SITES), "the servers")

    def _has_heard(self, site: str, word: str) -> bool:
        return word in self._heard[site].read_text().split()

    def _probe(self, source: str, verb: str, site: str, argument: object) -> str:
        host = self._info["hosts"][site]["for_clients" if source == CLIENT else "for_nodes"]
        command = [*PROBE, verb, host, argument]
        return Running(*(command if source == CLIENT else self.cluster.inside(source, command))) \
            .wait().checked().stdout

    def seconds(self, source: str, site: str, size: int = 1) -> float:
        return float(self._probe(source, "time", site, size))

    def assert_loses_exactly(self, lost: set[tuple[str, str]]) -> None:
        """Sends a datagram on every route, heals, and sends another. Links keep order, so a first datagram
        that has not come before its second is lost, and nothing needs a timeout."""
        routes = {(source, site) for source in [CLIENT, *SITES] for site in SITES if source != site}
        for source, site in lost:
            self._probe(source, "tell", site, f"{source}-first")
        for source, site in routes - lost:
            self._deliver(source, site, f"{source}-first")
        self.cluster.heal()
        for source, site in lost:
            self._deliver(source, site, f"{source}-second")
            assert not self._has_heard(site, f"{source}-first")

    def _deliver(self, source: str, site: str, word: str) -> None:
        self._probe(source, "tell", site, word)
        wait_until(lambda: self._has_heard(site, word), f"{word} to reach {site}")


@pytest.fixture
def sites(new_cluster: NewCluster, scratch: Path) -> Iterator[Sites]:
    sites = Sites(new_cluster(wan_only=True), scratch)
    yield sites
    for server in sites.servers:
        server.kill()
        server.wait()


def between(some: list[str], others: list[str]) -> set[tuple[str, str]]:
    return {(source, site) for source in some for site in others}


def test_round_trips_are_spread_over_the_range(sites: Sites) -> None:
    assert {round(link["rtt_ms"]) for link in sites.cluster.info()["links"]} == {25, 28, 31, 34, 37, 40}
    assert sites.seconds("site1", "site2") >= 0.025
    assert sites.seconds("site4", "site3") >= 0.040


def test_only_traffic_between_sites_is_delayed(sites: Sites) -> None:
    sites.cluster.shape(rtt_ms=400)

    def least_s(source: str, target: str) -> float:
        return min(sites.seconds(source, target) for _ in range(5))

    assert 0.4 <= least_s("site1", "site2") < 0.8
    assert least_s("site1", "site1") < 0.2
    assert least_s(CLIENT, "site2") < 0.2


def test_bandwidth_between_sites_is_capped_and_counted(sites: Sites) -> None:
    size = 5_000_000
    sites.cluster.shape(mbit=100)
    sites.seconds(CLIENT, "site2", size)
    assert sites.cluster.wan_bytes() < size / 100
    assert sites.seconds("site1", "site2", size) >= size * 8 / 100e6
    assert 3 * size <= sites.cluster.wan_bytes() < 4 * size


def test_clients_share_one_cap_until_it_is_lifted(sites: Sites) -> None:
    size = 2_000_000
    sites.cluster.local("shape", client_mbit=40)
    assert sites.seconds(CLIENT, "site2", size) >= 0.9 * size * 8 / 40e6
    sites.cluster.local("shape", client_mbit=0)
    assert sites.cluster.info()["client_mbit"] == 0 and sites.seconds(CLIENT, "site3") > 0


def test_one_pair_of_sites_can_be_shaped_alone(sites: Sites) -> None:
    sites.cluster.local("shape", "--between", "site3", "site1", mbit=20)
    sites.cluster.shape(rtt_ms=10)
    slow = {(link["from"], link["to"]) for link in sites.cluster.info()["links"] if link["mbit"] == 20}
    assert slow == {("site1", "site3"), ("site3", "site1")}
    assert sites.seconds("site1", "site3", 1_000_000) >= 8e6 / 20e6


def test_cut_sites_reach_only_each_other(sites: Sites) -> None:
    cut, others = SITES[:2], SITES[2:]
    sites.cluster.cut(*cut)
    sites.assert_loses_exactly(between(cut, others) | between([CLIENT, *others], cut))


def test_a_site_cut_one_way_still_hears_the_others(sites: Sites) -> None:
    sites.cluster.cut("site4", one_way=True, keep_clients=True)
    sites.assert_loses_exactly(between(["site4"], SITES[:3]))


def test_two_clusters_do_not_share_links(sites: Sites, new_cluster: NewCluster) -> None:
    other = new_cluster(wan_only=True)
    other.cut("site1")
    sites.assert_loses_exactly(set())


def test_clusters_started_at_once_get_addresses_of_their_own(scratch: Path) -> None:
    with ExitStack() as stack, ThreadPoolExecutor(8) as pool:
        clusters = [stack.enter_context(Cluster(scratch / str(number))) for number in range(8)]
        infos = pool.map(lambda cluster: cluster.up(wan_only=True, sites=2).info(), clusters)
        hosts = {info["hosts"]["site1"]["for_clients"] for info in infos if not info["not_emulated"]}
    assert len(hosts) == 8
