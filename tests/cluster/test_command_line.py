"""What the command line says to a newcomer, and how it guards them against their own slips."""

import re
from pathlib import Path

import numpy as np
import pytest
from common import BAD_INPUT, Example

import farsolve as package
from farsolve_lab import Cluster, issued, program
from farsolve_lab.command import farsolve
from farsolve_lab.manual import manual_of


def test_the_program_and_the_python_package_have_one_version() -> None:
    assert farsolve("--version").checked().stdout.startswith(f"farsolve {package.__version__} (protocol ")


def test_the_help_names_every_kind_of_command_and_the_exit_codes() -> None:
    manual = manual_of(str(program()))
    assert {"solve", "whoami", "local"} <= set(manual.subcommands)
    assert "FARSOLVE_CONFIG" in manual.text and "Exit codes" in manual.text


@pytest.mark.parametrize("words, said", [
    ("slove A.npy", "there is no command 'slove'; see `farsolve --help`"),
    ("local start DIR", "there is no command 'start'; see `farsolve local --help`"),
    ("user add", "is required; see `farsolve user add --help`"),
    ("estimate 0", "not in range 1 to"),
])
def test_a_slip_is_named_with_the_help_that_explains_it(words: str, said: str) -> None:
    reply = farsolve(*words.split())
    assert (reply.code, said in reply.stderr) == (BAD_INPUT, True), reply.stderr


def test_a_client_file_that_cannot_be_opened_is_reported_with_the_cause(scratch: Path) -> None:
    reply = Cluster(scratch / "never-started").run("list")
    assert (reply.code, "No such file" in reply.stderr) == (BAD_INPUT, True)


def test_x_never_replaces_the_matrix(cluster: Cluster, scratch: Path) -> None:
    np.save(scratch / "A.npy", np.eye(3))
    np.save(scratch / "b.npy", np.ones(3))
    reply = cluster.run("solve", scratch / "A.npy", scratch / "b.npy", output=f"{scratch}/./A.npy")
    assert (reply.code, np.load(scratch / "A.npy").shape) == (BAD_INPUT, (3, 3))


def test_a_new_token_never_replaces_the_file_of_another(cluster: Cluster) -> None:
    user = cluster.add_user("first-comer")
    assert cluster.run("user", "add", "second-comer", output=user.config).code == BAD_INPUT
    assert user.ask("whoami")["name"] == "first-comer"


def test_bad_numbers_without_an_id_leave_nothing_to_fill_a_quota(cluster: Cluster, scratch: Path) -> None:
    user = cluster.add_user("careless", max_jobs=1)
    files = scratch / "A.npy", scratch / "b.npy"
    np.save(files[0], np.diag([1] * 299 + [np.nan]))
    np.save(files[1], np.ones(300))
    assert user.run("submit", *files).code == BAD_INPUT
    assert user.run("list", json=True).json == []

    assert user.run("submit", *files, id="named").code == BAD_INPUT
    np.save(files[0], np.eye(300))
    assert user.ask("solve", *files, id="named", output=scratch / "x.npy")["state"] == "solved"


def test_the_list_can_be_kept_to_some_states(cluster: Cluster, scratch: Path) -> None:
    def listed(states: str) -> list[str]:
        return [job["id"] for job in user.run("list", state=states, json=True).checked().json]

    user = cluster.add_user("lister")
    np.save(scratch / "A.npy", np.eye(3))
    np.save(scratch / "b.npy", np.ones(3))
    user.ask("solve", scratch / "A.npy", scratch / "b.npy", id="done", output=scratch / "x.npy")
    user.ask("upload", scratch / "A.npy", id="begun", n=3, run=issued("begun"))
    assert (listed("solved"), listed("queued,uploading"), listed("failed")) == (["done"], ["begun"], [])


def test_a_report_says_where_the_time_went(cluster: Cluster, example: Example) -> None:
    job = cluster.solve(example("dam", 1500), method="low-rank", panel_width=128)
    seconds = job["seconds"]
    assert seconds["order"] > 0 and seconds["compress"] > 0
    report = cluster.run("status", job["id"]).stdout.partition("where the time went")[2]
    shares = [int(share) for share in re.findall(r"^ +(\d+)% \D+ \(", report, re.MULTILINE)]
    assert 1 <= len(shares) <= 4 and shares == sorted(shares, reverse=True) and sum(shares) <= 102
