"""Metrics and alerts through a real Prometheus, with the files of deploy/prometheus; and the logs."""

import json
import re
import shutil
import socket
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import yaml  # type: ignore[import]
from common import ROOT, Example, NewCluster

from farsolve_lab import Cluster, Json, wait_until

EXAMPLES = ROOT / "deploy/prometheus"
RULES = yaml.safe_load((EXAMPLES / "alerts.yml").read_text())["groups"][0]["rules"]

Query = Callable[[str], list[Json]]


def configure(cluster: Cluster, folder: Path) -> Path:
    """As docs/monitoring.md says, but with shorter intervals."""
    shutil.copytree(EXAMPLES, folder)
    shutil.copy(cluster.folder / "ca.pem", folder)
    (folder / "farsolve.token").write_text(cluster.add_user("prometheus").token)
    file = folder / "prometheus.yml"
    text = file.read_text().replace("15s", "2s")
    for number, site in enumerate(cluster.sites(), 1):
        text = text.replace(f"10.{number}.0.1:12000", cluster.nodes("worker", site)[0].api_address)
    file.write_text(text)
    return file


@contextmanager
def prometheus(config: Path) -> Iterator[Query]:
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = "%s:%d" % spare.getsockname()

    def query(expression: str) -> list[Json]:
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
                return json.load(reply)["data"]["result"]
        except OSError:  # it is still starting
            return []

    with subprocess.Popen(["prometheus", f"--config.file={config}", f"--web.listen-address={address}",
                           f"--storage.tsdb.path={config.parent / 'data'}", "--log.level=warn"]) as server:
        try:
            yield query
        finally:
            server.kill()


@pytest.mark.wan
def test_prometheus_scrapes_every_worker_and_a_cut_site_fires_its_alert(
        new_cluster: NewCluster, scratch: Path, example: Example) -> None:
    cluster = new_cluster(settings={"disk_mb": 2000})  # the machine's own disk may deserve an alert
    cluster.solve(example("random", 300))
    config = configure(cluster, scratch / "prometheus")
    subprocess.run(["promtool", "check", "config", config], check=True)

    def comes_true(expression: str) -> list[Json]:
        return wait_until(lambda: query(expression), expression, every_s=0.5)

    with prometheus(config) as query:
        comes_true('count(up{job="farsolve-workers"} == 1) == 8 and count(up{job="farsolve"} == 1) == 4')
        comes_true('min(farsolve_recent_jobs{state="solved"}) == 1')
        for metric in set(re.findall(r"farsolve_\w+", " ".join(rule["expr"] for rule in RULES))):
            comes_true(metric)
        comes_true("absent(ALERTS)")

        cluster.cut("site3")
        fired = [alert["metric"] for alert in comes_true('ALERTS{alertstate="firing"}')]
        assert [(alert["alertname"], alert["site"]) for alert in fired] == [("FarsolveSiteDown", "site3")]
        comes_true('ALERTS{alertname="FarsolveWorkersDown", site="site3"}')
        cluster.cut("site4")
        comes_true('max(farsolve_quorum) == 0')
        comes_true('ALERTS{alertname="FarsolveNoQuorum"}')
        cluster.heal()
        comes_true('absent(ALERTS{severity="page"})')


def test_the_other_alerts_fire_on_the_series_that_they_are_meant_for() -> None:
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alert_cases.yml")], check=True)


def test_metrics_need_a_token_are_well_formed_and_documented_and_name_no_job(
        cluster: Cluster, example: Example) -> None:
    assert cluster.request("GET", "/metrics", token="").status == 401
    assert cluster.request("GET", "/metrics/targets", token="").status == 401
    cluster.solve(example("random", 100))

    def whole_page() -> str | None:
        page = cluster.request("GET", "/metrics").body.decode()
        return page if "farsolve_jobs" in page and "farsolve_blocks" in page else None

    page = wait_until(whole_page, "the cluster's figures")
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    labels = {"site", "from", "to", "state", "event", "voter", "method", "outcome", "release",
              "newest_format"}
    assert set(re.findall(r'(\w+)="', page)) <= labels
    manual = (ROOT / "docs/reference/metrics.md").read_text()
    assert [name for name in re.findall(r"# TYPE (\w+)", page) if f"`{name}`" not in manual] == []


def test_the_runbook_has_an_entry_for_each_alert() -> None:
    entries = re.findall(r"^### (Farsolve\w+)$", (ROOT / "docs/runbook.md").read_text(), re.MULTILINE)
    assert entries == [rule["alert"] for rule in RULES]
    assert all(rule["annotations"]["runbook"].endswith("#" + rule["alert"].lower()) for rule in RULES)


def test_a_worker_logs_json_lines_with_the_job_and_epoch_as_fields(cluster: Cluster,
                                                                   example: Example) -> None:
    job = cluster.solve(example("random", 100))
    lines = [json.loads(line) for line in Path(cluster.node(job["coordinator"]).log).read_text().splitlines()]
    assert {line["node"] for line in lines} == {job["coordinator"]}
    assert any(line.get("job") == job["id"] and line.get("epoch") == job["epoch"] for line in lines)
