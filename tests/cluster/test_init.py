"""`farsolve init` on a folder that holds a cluster already."""

import re
import tomllib
from pathlib import Path

import pytest
from common import BAD_INPUT

from farsolve_lab import Json, Reply, farsolve


def init(folder: Path, north: list[str], *options: str) -> Reply:
    others = "south = ['10.0.0.1', '10.0.0.2']\nwest = ['10.0.1.1', '10.0.1.2']\n"
    (folder / "inventory.toml").write_text(f"[sites]\nnorth = {north}\n{others}")
    return farsolve("init", folder / "inventory.toml", folder / "plan", *options)


def files(folder: Path) -> dict[str, Json]:
    return {file.stem: tomllib.loads(file.read_text()) for file in folder.glob("plan/**/*.toml")}


def test_only_the_owner_can_read_a_key_and_no_node_gets_the_authority_s(scratch: Path) -> None:
    init(scratch, ["n1"]).checked()
    written = [file for file in scratch.glob("plan/**/*") if file.is_file()]
    assert [file.name for file in written if file.stat().st_mode & 0o077 and file.name != "ca.pem"] == []
    secret = (scratch / "plan/ca.key").read_text().splitlines()[1]
    assert [file.name for file in written if secret in file.read_text()] == ["ca.key"]
    assert "PRIVATE KEY" not in (scratch / "plan/client.toml").read_text()


def test_new_hosts_get_workers_and_the_old_nodes_stay_as_they_are(scratch: Path) -> None:
    init(scratch, ["n1", "n2"], "--set=threads=3").checked()
    before = files(scratch)
    init(scratch, ["n0", "n1", "n2", "n2"]).checked()
    after = files(scratch)

    assert [after[name]["address"] for name in ("worker7", "worker8")] == ["n0:11000", "n2:11001"]
    assert after["worker7"]["tls"]["ca"] == before["client"]["ca"]
    assert after["worker7"]["settings"] == before["worker1"]["settings"] | {"founding_workers": 5}
    assert len(after["client"]["endpoints"]) == 8
    old, new = ([node | {"settings": None} for node in each["client"].pop("plan")["nodes"]]
                for each in (before, after))
    assert new[:-2] == old
    for name in before:
        changing = "endpoints" if name == "client" else "settings"
        assert before[name] | {changing: None} == after[name] | {changing: None}


def test_the_admins_way_to_the_cluster_stays(scratch: Path) -> None:
    init(scratch, ["n1", "n2"]).checked()
    file = scratch / "plan/client.toml"
    forwarded = re.sub("""address = ['"]n1:12000['"]""", "address = 'localhost:17001'\nserver_name = 'n1'",
                       file.read_text())
    file.write_text(f'proxy = "http://proxy.example:3128"\nmax_upload_mbit = 50\n{forwarded}')
    init(scratch, ["n1", "n2", "n3"]).checked()
    after = files(scratch)["client"]
    assert (after["proxy"], after["max_upload_mbit"]) == ("http://proxy.example:3128", 50)
    forwards = [(each["address"], each["server_name"]) for each in after["endpoints"] if len(each) > 3]
    assert forwards == [("localhost:17001", "n1")]
    assert len(after["endpoints"]) == 7


def test_a_setting_that_was_edited_for_one_machine_stays_until_it_is_set_for_all(scratch: Path) -> None:
    def shares() -> list[tuple[int, int]]:
        settings = [files(scratch)[f"worker{number}"]["settings"] for number in (1, 2, 6)]
        return [(each["threads"], each["disk_mb"]) for each in settings]

    init(scratch, ["n1"]).checked()
    large = scratch / "plan/nodes/worker1.toml"
    large.write_text(large.read_text().replace("threads = 1", "threads = 64"))
    init(scratch, ["n1", "n2"], "--set=disk_mb=900").checked()
    assert shares() == [(64, 900), (1, 900), (1, 900)]
    init(scratch, ["n1", "n2"], "--set=threads=8").checked()
    assert shares() == [(8, 900)] * 3


def test_renewal_changes_the_nodes_keys_and_nothing_else(scratch: Path) -> None:
    init(scratch, ["n1"]).checked()
    before = files(scratch)
    init(scratch, ["n1"], "--renew").checked()
    after = files(scratch)
    assert before.pop("client") == after.pop("client")
    for name in before:
        for secret in ("key", "certificate"):
            assert before[name]["tls"].pop(secret) != after[name]["tls"].pop(secret)
    assert before == after


def test_renewal_without_the_authority_s_files_founds_another(scratch: Path) -> None:
    init(scratch, ["n1"]).checked()
    leaked = files(scratch)["client"]["ca"]
    for file in scratch.glob("plan/ca.*"):
        file.unlink()
    init(scratch, ["n1"], "--renew").checked()
    trusted = {file.get("tls", file)["ca"] for file in files(scratch).values()}
    assert trusted == {(scratch / "plan/ca.pem").read_text()} != {leaked}


def test_renewal_does_not_overwrite_the_authority_s_key_if_its_certificate_is_missing(scratch: Path) -> None:
    init(scratch, ["n1"]).checked()
    before, key = files(scratch), (scratch / "plan/ca.key").read_text()
    (scratch / "plan/ca.pem").unlink()
    reply = init(scratch, ["n1"], "--renew")
    assert (scratch / "plan/ca.key").read_text() == key and files(scratch) == before
    assert reply.code == BAD_INPUT and "ca.pem back" in reply.stderr


def test_what_would_split_a_cluster_is_refused_and_changes_nothing(scratch: Path) -> None:
    init(scratch, ["n1", "n2", "n4"]).checked()
    before = files(scratch)
    assert "nodes/worker3.toml" in init(scratch, ["n1", "n2"]).stderr
    assert init(scratch, ["n1", "n2", "n4"], "--set=encrypt=0").code == BAD_INPUT
    (scratch / "plan/ca.key").unlink()
    assert "ca.key back" in init(scratch, ["n1", "n2", "n4", "n3"]).stderr
    (scratch / "plan/ca.pem").unlink()
    assert "ca.key back" in init(scratch, ["n1", "n2", "n4", "n3"]).stderr
    assert files(scratch) == before


@pytest.mark.parametrize("deleted", [["worker2"], ["worker2", "voter2"]])
def test_a_host_with_a_voter_is_dropped_only_by_changing_the_voters(scratch: Path,
                                                                    deleted: list[str]) -> None:
    init(scratch, ["n1", "n2"]).checked()
    for name in deleted:
        (scratch / f"plan/nodes/{name}.toml").unlink()
    before = files(scratch)
    refusal = init(scratch, ["n1", "n3"])
    assert refusal.code == BAD_INPUT and "n2, where voter2 runs" in refusal.stderr
    assert files(scratch) == before


def test_the_survivors_of_a_cluster_are_planned_although_they_are_uneven(scratch: Path) -> None:
    init(scratch, ["n1", "n2", "n3"]).checked()
    survivors, folder = scratch / "survivors.toml", scratch / "new"
    survivors.write_text("[sites]\nnorth = ['n1', 'n2', 'n3']\nsouth = ['10.0.0.1', '10.0.0.2']\n")
    reply = farsolve("init", survivors, folder)
    assert reply.code == BAD_INPUT and "north has too many of the workers, 3 of 5" in reply.stderr
    folder.mkdir(exist_ok=True)
    for name in ("ca.pem", "ca.key", "client.toml"):
        (folder / name).write_bytes((scratch / "plan" / name).read_bytes())
    farsolve("init", survivors, folder).checked()
    survivors.write_text(survivors.read_text().replace("'n3'", "'n3', 'n4'"))
    assert farsolve("init", survivors, folder).code == BAD_INPUT


def test_the_survivors_of_a_cluster_keep_their_names_and_so_their_data(scratch: Path) -> None:
    init(scratch, ["n1", "n2"]).checked()
    before, survivors, folder = files(scratch), scratch / "survivors.toml", scratch / "new/plan"
    survivors.write_text("[sites]\nsouth = ['new', '10.0.0.2', '10.0.0.1']\nwest = ['10.0.1.1']\n")
    folder.mkdir(parents=True)
    for name in ("ca.pem", "ca.key", "client.toml"):
        (folder / name).write_bytes((scratch / "plan" / name).read_bytes())
    farsolve("init", survivors, folder).checked()
    after = {name: file for name, file in files(scratch / "new").items() if name.startswith("worker")}
    assert after.pop("worker7")["address"] == "new:11000", "worker6 may come back"
    assert sorted(after) == ["worker3", "worker4", "worker5"]
    for name, file in after.items():
        assert (file["address"], file["data_dir"]) == (before[name]["address"], before[name]["data_dir"])


def plan_anew(old: Path, new: Path) -> Path:
    new.mkdir(parents=True)
    for name in ("ca.pem", "ca.key", "client.toml"):
        (new / name).write_bytes((old / name).read_bytes())
    return new


@pytest.mark.parametrize("is_planned_anew_again", [False, True])
def test_a_survivor_that_is_listed_later_keeps_its_name(scratch: Path, is_planned_anew_again: bool) -> None:
    def names_after(south: list[str], west: list[str]) -> dict[str, str]:
        (scratch / "survivors.toml").write_text(f"[sites]\nsouth = {south}\nwest = {west}\n")
        nodes = farsolve("init", scratch / "survivors.toml", folder, "--json").checked().json
        return {node["host"]: node["name"] for node in nodes if node["name"].startswith("worker")}

    init(scratch, ["n1", "n2"]).checked()
    folder = plan_anew(scratch / "plan", scratch / "second")
    names_after(["10.0.0.1"], ["10.0.1.1"])
    if is_planned_anew_again:
        folder = plan_anew(folder, scratch / "third")
    assert names_after(["10.0.0.1", "10.0.0.2"], ["10.0.1.1", "new"])["new"] == "worker7"
    assert names_after(["10.0.0.1", "10.0.0.2", "n2"], ["10.0.1.1", "10.0.1.2", "new"]) == {
        "n2": "worker2", "10.0.0.1": "worker3", "10.0.0.2": "worker4", "10.0.1.1": "worker5",
        "10.0.1.2": "worker6", "new": "worker7"}


@pytest.mark.parametrize("is_planned_anew, intact, damaged", [
    (False, "[[endpoints]]", "[[endpoints]"), (True, "[[endpoints]]", "[[endpoints]"),
    (True, "[[endpoints]]", "[[endpoint]]"), (True, "name =", "nome ="), (True, ":12000", ":"),
    (False, "fs_", "fs_0"), (True, "fs_", "fs_0"), (False, "[[endpoints]]", "[[endpoint]]"),
    (False, "token =", "tokem ="), (False, "token =", "token = 5 #"), (False, "token =", "token = '' #"),
    pytest.param(False, "token =", f"token = 'fs_{64 * '0'}' #", id="another-token"),
    (False, "BEGIN CERT", "BEGIN CRT"), (True, "BEGIN CERT", "BEGIN CRT")])
def test_a_damaged_client_file_is_refused_and_kept(scratch: Path, is_planned_anew: bool, intact: str,
                                                   damaged: str) -> None:
    init(scratch, ["n1", "n2"]).checked()
    folder = plan_anew(scratch / "plan", scratch / "new") if is_planned_anew else scratch / "plan"
    (folder / "client.toml").write_text((folder / "client.toml").read_text().replace(intact, damaged))
    before = {file: file.read_bytes() for file in folder.rglob("*.toml")}
    reply = farsolve("init", scratch / "inventory.toml", folder)
    assert reply.code == BAD_INPUT and "put a copy back" in reply.stderr
    assert {file: file.read_bytes() for file in folder.rglob("*.toml")} == before


def test_a_site_with_most_of_the_workers_is_refused_at_first_and_later(scratch: Path) -> None:
    hosts = [f"n{number}" for number in range(5)]
    reply = init(scratch, hosts)
    assert reply.code == BAD_INPUT and "north has too many of the workers, 5 of 9" in reply.stderr
    assert files(scratch) == {}
    init(scratch, hosts[:4]).checked()
    before = files(scratch)
    assert init(scratch, hosts).code == BAD_INPUT and files(scratch) == before


@pytest.mark.parametrize("host", ["n2:7000", "10.0.0.9:22", "https://n2", "root@n2", "n2, n3", "", "fd00::2"])
def test_what_is_not_a_host_is_refused(scratch: Path, host: str) -> None:
    reply = init(scratch, ["n1", host])
    assert reply.code == BAD_INPUT and f"'{host}' in site north is not a host" in reply.stderr
    assert files(scratch) == {}
