"""The dashboard, in Chromium, on real clusters."""

import json
import re
import uuid
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from common import ROOT, Example, NewCluster, new_id

from farsolve_lab import Cluster, System, holds, wait_until
from farsolve_lab.browser import Browser
from farsolve_lab.system import Array
from farsolve_machines.pauses import slowed

MARKUP = "<img src=x onerror=\"document.title='injected'\">"


@pytest.fixture(scope="module")
def chromium() -> Iterator[Browser]:
    with Browser() as browser:
        yield browser


@pytest.fixture
def browser(chromium: Browser) -> Iterator[Browser]:
    yield chromium
    errors = chromium.errors()
    chromium.run("try { sessionStorage.clear(); } finally { location = 'about:blank'; }")
    assert not errors


def sign_in(browser: Browser, cluster: Cluster, via: str | None = None) -> None:
    browser.open(cluster.ask("dashboard", sign_in=True, via=via)["address"])
    browser.wait_for(".pulse", "live")


def new_user(cluster: Cluster) -> Cluster:
    return cluster.add_user("u" + uuid.uuid4().hex[:8])


def rewrite_replies(browser: Browser, reviver: str) -> None:
    """From now on the page gets its worker's real replies as changed by a reviver of JSON.parse."""
    browser.run(f"Response.prototype.json = async function () {{"
                f"  return JSON.parse(await this.text(), {reviver}); }}")


def test_a_token_signs_in_until_it_is_revoked_and_never_stays_in_the_address(cluster: Cluster,
                                                                             browser: Browser) -> None:
    user = new_user(cluster)
    address = user.ask("dashboard")["address"]
    assert user.token not in address
    browser.open(address)
    browser.type("#token", "fs_" + "0" * 64 + "\n")
    browser.wait_for("#refusal", "token")
    assert not browser.texts(".tile")
    browser.type("#token", user.token + "\n")
    browser.wait_for(".tile.workers", "8 of 8 live")
    browser.click("[data-action=sign-out]")
    assert not browser.texts(".tile")
    assert browser.run("return sessionStorage.length + localStorage.length") == 0

    sign_in(browser, user)
    assert user.token not in browser.driver.current_url
    cluster.ask("user", "remove", user.ask("whoami")["name"])
    browser.wait_for("#refusal", "token")
    assert not browser.texts(".tile")


def test_a_token_that_has_expired_opens_no_session(cluster: Cluster, browser: Browser) -> None:
    user = new_user(cluster)
    brief = cluster.ask("token", "add", user.ask("whoami")["name"], expires="0.1s")["token"]
    browser.open(f"{user.ask('dashboard')['address']}#token={brief}")
    browser.wait_for("#refusal", "the token expired")
    assert not browser.texts(".tile")


def test_a_user_sees_and_cancels_their_own_jobs_and_only_the_places_of_others(
        new_cluster: NewCluster, browser: Browser, example: Example) -> None:
    cluster = new_cluster(workers=4, settings={"max_running_jobs": 1})
    ada, bob = cluster.add_user("ada"), cluster.add_user("bob")
    ada.solve(example("random", 100), id="secret-solved")
    ada.submit(example("random", 1500), id="secret-running", panel_width=1)
    bob.submit(example("random", 100), id="mine")
    sign_in(browser, bob)
    browser.wait_for(".queue tr", "mine queued 100 in ")
    assert browser.texts(".queue tbody tr")[0].startswith("another user’s")
    assert b"secret" not in bob.request("GET", "/v1/overview/jobs").body
    assert bob.request("GET", "/v1/jobs/ada%2Fsecret-running/overview").status == 403
    waiting = bob.status("mine")
    assert 0 < waiting["estimated_start_s"] < waiting["estimated_finish_s"]

    browser.click(".queue td.name a")
    browser.click("[data-action=cancel]")
    confirm = "document.querySelector('dialog[open] .danger')?.click()"  # again if the request was dropped
    wait_until(lambda: browser.run(confirm) or "minecancelled" in browser.texts(".job h2"),
               "the cancellation", every_s=1)
    assert bob.status("mine")["state"] == "cancelled"
    ada.ask("share", "secret-solved", "bob")
    browser.wait_for(".ended tr", "ada/secret-solved solved")


def test_a_user_finds_their_jobs_and_follows_a_group(cluster: Cluster, browser: Browser,
                                                     example: Example) -> None:
    user, stranger, system, held = new_user(cluster), new_user(cluster), example("random", 40), new_id()
    user.solve(system, id="first", group="piers", label="North pier")
    user.solve(system, id="other", group="piers-2")
    with holds.held(held, "loading"):
        user.submit(system, id=held, group="piers")
        sign_in(browser, user)
        browser.wait_for(".groups tr", "1 of 2 1 running")
        hidden = stranger.request("GET", "/v1/overview/jobs?find=piers").json
        assert hidden["groups"] == hidden["unfinished"] == hidden["ended"] == []
    browser.wait_for(".groups tr", "2 of 2 ended")

    def shows(*ids: str) -> None:
        wait_until(lambda: sorted(browser.texts(".ended td.name > a")) == sorted(ids), f"just {ids}")

    browser.type("#search", "north solved")
    shows("first")
    browser.click(".groups td.name a")
    shows("first", held)
    browser.click(".search a")
    browser.wait_for(".ended tr", "other in piers-2 solved")


def test_markup_in_ids_and_reasons_is_only_ever_text(cluster: Cluster, browser: Browser,
                                                     example: Example) -> None:
    user = new_user(cluster)
    user.solve(example("random", 200), id="plain", label=MARKUP)
    sign_in(browser, user)
    browser.go("/jobs/" + MARKUP)
    browser.wait_for(".job h2", MARKUP)
    # The service accepts no such id, so it is put into the replies on their way.
    rewrite_replies(browser, f"(key, text) => /^(id|reason|detail|name|message)$/.test(key) ?"
                             f" {MARKUP!r} : text")
    browser.go("/jobs/plain")
    for place in (".ended td.name", ".job .reason", ".attempts td", ".site", ".job .label", ".story td"):
        browser.wait_for(place, MARKUP)
    assert not browser.texts("main img") and browser.driver.title == "farsolve" and not browser.errors()

    refusal = browser.run("try { document.body.innerHTML = 'x'; } catch (problem) { return problem.name; }")
    assert refusal == "TypeError"
    browser.run("fetch('https://example.org/').catch(() => {})")
    wait_until(lambda: any("connect-src" in error for error in browser.errors()), "the policy to refuse")


@pytest.mark.parametrize("b", [np.ones(120), np.full((120, 3), 1 + 2j)], ids=["vector", "complex columns"])
def test_a_solved_job_has_its_label_story_and_timeline_and_x_can_be_downloaded(
        cluster: Cluster, browser: Browser, scratch: Path, b: Array) -> None:
    user, system = new_user(cluster), System.of(scratch, np.random.default_rng(1).random((120, 120)), b)
    job = user.solve(system, id="job", label="Spillway, flood 2", panel_width=8)
    sign_in(browser, user)
    browser.wait_for(".ended td.name", "job Spillway, flood 2")
    browser.click(".ended td.name a")
    browser.wait_for(".story tr", f"{job['coordinator']} Attempt 1")
    browser.wait_for(".story tr", "Solved, with a backward error")
    browser.click("[data-action=toggle-details]")
    browser.wait_for(".story tr", "Holds")
    browser.wait_for(".timeline .lanes", "worker")
    assert browser.run("return [...document.querySelectorAll('.lane .requests')]"
                       ".some((path) => path.getBBox().height > 0)")
    trace = browser.download("[data-action=download-trace]", scratch / "job-trace.json")
    assert json.loads(trace.read_text())["traceEvents"]
    browser.run("const real = fetch; let dropped = 0; window.fetch = (path, options) => "
                "path.endsWith('/result') && !dropped++ ? Promise.reject(TypeError()) : real(path, options)")
    x = browser.download("[data-action=download-x]", scratch / "job-x.npy")
    np.testing.assert_array_equal(np.load(x), np.load(system.x), strict=True)

    browser.run("Response.prototype.arrayBuffer = async () => new ArrayBuffer(8)")
    browser.click("[data-action=download-x]")
    browser.wait_for(".note.download", "damaged")
    assert len(list(scratch.glob("job-x*"))) == 1


@pytest.mark.wan
def test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are(
        new_cluster: NewCluster, browser: Browser, example: Example) -> None:
    cluster = new_cluster(workers=4, rtt_ms=60)
    cluster.submit(example("random", 1500), id="job", panel_width=1)
    sign_in(browser, cluster, "worker1")
    browser.wait_for(".tile.memory", "MB used")
    browser.wait_for(".links td[title='from site2 to site3']", "kB/s")
    assert all(float(text.split()[0]) >= 60 for text in browser.texts(".links td[title]"))
    browser.click(".queue td.name a")
    browser.driver.execute_script("""
        const real = window.fetch;  // the first request for it is dropped, as when a network comes or goes
        let drops = 1;
        window.fetch = (path, options) => path.includes("/timeline") && drops-- > 0
            ? Promise.reject(new TypeError("Failed to fetch")) : real(path, options);""")
    browser.click("[data-action=draw-timeline]")
    browser.wait_for(".timeline .lanes", "worker")

    browser.go("/workers/worker2")
    browser.wait_for(".list td.memory", "MB")
    pages = int(Path(f"/proc/{cluster.node('worker2').pid}/statm").read_text().split()[1])
    assert float(browser.texts(".list td.memory")[0].split()[0]) == pytest.approx(pages * 4096e-6, rel=0.3)
    cluster.cut("site3")
    browser.wait_for(".links td[title='from site2 to site3']", "silent")
    browser.wait_for(".links td[title='from site1 to site2']", "ms")


def test_each_alarm_links_to_its_entry_in_the_runbook(cluster: Cluster, browser: Browser) -> None:
    sign_in(browser, cluster)
    rewrite_replies(browser, """(key, value) => key === "unreadable" ? 3 : key === "disk_used" ? 0.99 :
        key === "voters" ? value.map((voter, i) => ({...voter, live: i > 0})) : value""")
    links = "return [...document.querySelectorAll('.tile a')].map((link) => link.href)"
    browser.wait_for(".tile.protection", "3 unreadable")
    browser.wait_for(".tile.disk", "What to do")
    anchors = {link.partition("#")[2]: link for link in browser.run(links)}
    assert anchors.keys() >= {"farsolvenovotertospare", "farsolveblocksunreadable", "farsolvediskfilling"}

    browser.open(anchors["farsolveblocksunreadable"])
    browser.wait_for("#farsolveblocksunreadable + p strong", "Wipe and remove nothing")
    scripts = "".join(file.read_text() for file in (ROOT / "web").glob("*.js"))
    sections = re.findall(r'"(Farsolve\w+|retire-[-a-z]+|memory-is-[a-z]+|a-link-[-a-z]+)"', scripts)
    shown = browser.run("return [...document.querySelectorAll('h3')].map((heading) => heading.id)")
    assert len(sections) > 10 and {section.lower() for section in sections} <= set(shown)
    assert not any(mark in text for text in browser.texts("p, td, li") for mark in ("`", "](", "**"))


def test_trouble_among_a_thousand_workers_is_named_and_found(cluster: Cluster, browser: Browser) -> None:
    """Only the page is tested at this size: each site's real workers are copied in the replies."""
    sign_in(browser, cluster)
    rewrite_replies(browser, """(key, sites) => key !== "sites" ? sites : sites.map((site, s) => ({...site,
        workers: Array.from({length: 250}, (_, i) => 250 * s + i).map((i) => ({
            ...site.workers[0], name: `w${i}`, busy: Math.random(), pace: 0.4,
            state: i === 777 ? "straggling" : i % 50 === 0 ? "down" : "busy"}))}))""")
    browser.wait_for(".tile.workers", "980 of 1,000 live 20 down, 1 straggling")
    assert len(browser.texts(".cells .cell")) == 1000
    assert browser.texts(".trouble.straggling") == ["w777 at 40% of the usual pace"]
    assert browser.run("return document.querySelector('.sites').getBoundingClientRect().height") < 1200
    browser.click("nav a[href='#/workers']")
    browser.wait_for(".list button", "Show all 1,000")
    assert browser.texts(".list tbody tr")[20].startswith("w777 site4 straggling")
    browser.type("#filter", "w99")
    assert len(browser.texts(".list tbody tr")) == 1


@pytest.mark.wan
def test_a_job_is_followed_through_a_slow_worker_a_killed_one_and_a_cut_site(
        new_cluster: NewCluster, browser: Browser, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 5000)
    coordinator = cluster.node(cluster.ask("cluster")["coordinator"])
    slow_site, killed_site, cut_site = (site for site in cluster.sites() if site != coordinator.site)
    slow, viewed = cluster.workers(slow_site)
    killed = cluster.workers(killed_site)[0]
    sign_in(browser, cluster, viewed)
    cluster.submit(system, id="job", precision="fp64", panel_width=12)
    browser.click(".queue td.name a")
    with slowed(cluster.node(slow).pid):
        browser.wait_for(f".cell.straggling[title^='{slow}: at ']")
    browser.wait_for(".job .progress", "left")

    cluster.kill(killed)
    browser.wait_for(".recoveries", killed)
    browser.wait_for(".trouble.down", killed)
    cluster.cut(cut_site)
    browser.wait_for(".site", f"{cut_site} down or cut off")
    browser.wait_for(".tile.quorum", "Barely held 6 of 8 voters, in 3 of 4 sites")
    browser.wait_for(".tile.workers", "5 of 8 live")

    job = cluster.finish("job", system)
    sign_in(browser, cluster, coordinator.name)
    browser.click(".ended td.name a")
    browser.wait_for(".accuracy", "✓ under")
    assert len(browser.texts(".recoveries tbody tr")) == len(job["recoveries"])
    assert job["result_sha256"] in browser.texts(".digest")[0]
    curve = cluster.request("GET", "/v1/jobs/job/overview", via=viewed).json["attempts"][0]["growth_by_step"]
    assert len(browser.texts(".plot .latest circle")) == len(curve) > 20
    assert curve[-1]["step"] == job["steps"] and curve[-1]["max_u"] == pytest.approx(job["growth"])


@pytest.mark.wan
def test_the_page_says_when_its_worker_is_silent_or_has_no_quorum(
        new_cluster: NewCluster, browser: Browser, example: Example) -> None:
    cluster = new_cluster(workers=4)
    viewed = cluster.node("worker1")
    cluster.submit(example("random", 1500), id="job", panel_width=1)
    sign_in(browser, cluster, viewed.name)
    cluster.pause(viewed.name)
    browser.wait_for("body.stale .warning", f"No news from {viewed.name}")
    assert len(browser.texts(".elsewhere a")) == 3
    cluster.resume(viewed.name)
    browser.wait_for(".pulse", "live")

    cluster.cut(viewed.site, keep_clients=True)
    browser.wait_for(".warning", f"{viewed.name} has no quorum")
    browser.wait_for(".queue tr", "job paused")
    browser.wait_for(".tile.workers", "Unknown")
    cluster.heal()
    wait_until(lambda: not browser.texts(".warning"), "the warning to go", every_s=0.25)


def test_the_ranks_of_a_jobs_tiles_are_drawn(cluster: Cluster, browser: Browser, example: Example) -> None:
    user = new_user(cluster)
    job = user.solve(example("dam", 1500), id="dam", method="low-rank", panel_width=128)
    user.solve(example("dam", 200), id="small")
    sign_in(browser, user)
    browser.wait_for(".ended tr", "low-rank")
    browser.go("/jobs/dam")
    browser.wait_for(".factors", "e-4 Tiles up to 128 wide")
    browser.wait_for(".factors", f"Held twice Passes over A {job['attempts'][0]['passes']}")

    ranks = np.array(user.request("GET", "/v1/jobs/dam/overview").json["attempts"][0]["ranks"])
    assert ranks.shape == (job["steps"], job["steps"]) and np.trace(ranks) == 1500
    assert 0 < ranks.min() < 30
    cells = browser.run("return [...document.querySelectorAll('.map rect')].map((cell) => "
                        "[cell.y.baseVal.value, cell.x.baseVal.value, cell.textContent, "
                        "getComputedStyle(cell).fill])")
    assert len(cells) == ranks.size and all(text.endswith(f"rank {ranks[i, j]}") for i, j, text, _ in cells)
    colours = {ranks[i, j]: colour for i, j, _, colour in cells}
    assert colours[ranks.min()] != colours[ranks.max()]

    browser.go("/jobs/small")
    browser.wait_for(".attempts", "dense fp32")
    assert not browser.texts(".factors")


@pytest.mark.wan
def test_a_running_job_that_may_be_free_to_move_is_marked(new_cluster: NewCluster, browser: Browser,
                                                          example: Example) -> None:
    cluster = new_cluster(workers=4)
    sign_in(browser, cluster)
    holds.hold("job", "refining")
    cluster.submit(example("springs-1e-14", 4000), id="job", panel_width=64)
    holds.hold_next_attempt("job")
    cluster.watch("job", lambda job: job["warning"])
    browser.wait_for(".queue tr", "may be free to move")
    browser.click(".queue td.name a")
    browser.wait_for(".job .note.is-warn", "unknowns that move most")
    cluster.ask("cancel", "job")
