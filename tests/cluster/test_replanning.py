"""`farsolve init` keeps what it was not asked to change."""

import re
import shutil
import tomllib

import pytest
from common import BAD_INPUT

from farsolve_lab import farsolve

SITES = {"east": ["e1", "e2"], "north": ["n1", "n2"], "south": ["s1", "s2"]}


def init(folder, sites, *words, data_dir="/data"):
    inventory = folder.parent / "inventory.toml"
    inventory.write_text(f"data_dir = '{data_dir}'\n[sites]\n"
                         + "".join(f"{site} = {hosts}\n" for site, hosts in sites.items()))
    return farsolve("init", inventory, folder, *words, json=True)


def plan(folder, sites, *words, **options):
    """Each node's file, by its host and role."""
    nodes = init(folder, sites, *words, **options).checked().json
    files = [tomllib.loads((folder / f"nodes/{node['name']}.toml").read_text()) for node in nodes]
    assert len({file["name"] for file in files}) == len(files)
    return {(node["host"], file["role"]): file for node, file in zip(nodes, files)}


def anew(old, name="new"):
    (new := old.with_name(name)).mkdir()
    for file in ("ca.pem", "ca.key", "client.toml"):
        shutil.copy(old / file, new)
    return new


def places(nodes, wanted):
    return {key: (nodes[key]["name"], nodes[key]["data_dir"]) for key in wanted}


def values(nodes, setting):
    return {file["settings"][setting] for file in nodes.values()}


def test_every_node_keeps_its_name_and_folder_when_a_site_comes_and_goes(scratch):
    plan(scratch / "old", SITES)
    sites = SITES | {"east": ["e1", "e2", "e3"]}
    before = plan(scratch / "old", sites, data_dir="/big")
    assert before["e3", "worker"]["data_dir"] == "/big/worker7"
    after = plan(anew(scratch / "old"), sites | {"central": ["c1", "c2"]}, data_dir="/other")
    assert places(after, before) == places(before, before)
    assert after["c1", "voter"]["data_dir"] == "/other/voter7"
    plan(anew(scratch / "new", "third"), {"east": sites["east"], "west": ["w1", "w2"]})
    assert places(plan(anew(scratch / "third", "fourth"), sites), before) == places(before, before)


def test_nodes_whose_addresses_have_all_changed_keep_their_folders(scratch):
    before = plan(scratch / "old", SITES)
    moved = {site: [f"{host}.example" for host in hosts] for site, hosts in SITES.items()}
    after = plan(anew(scratch / "old"), moved, data_dir="/other")
    assert list(places(after, after).values()) == list(places(before, before).values())


def test_a_worker_whose_file_is_lost_gets_it_back_and_no_other_host_its_name(scratch):
    before = plan(scratch / "old", SITES | {"south": ["s1", "s2", "s3"]})
    (scratch / "old/nodes/worker7.toml").unlink()
    assert plan(scratch / "old", SITES | {"south": ["s1", "s2", "s4"]})["s4", "worker"]["name"] == "worker8"
    sites = SITES | {"east": ["e1", "e2", "e3"], "south": ["s1", "s2", "s3", "s4"]}
    after = plan(scratch / "old", sites, data_dir="/other")
    assert places(after, before) == places(before, before)


@pytest.mark.parametrize("written", [1, 5])
def test_an_interrupted_init_is_finished_by_the_next(scratch, written):
    plan(scratch / "old", SITES)
    survivors = {"north": SITES["north"], "south": ["s1"]}
    whole = plan(anew(scratch / "old"), survivors)
    (anew(scratch / "old", "cut") / "nodes").mkdir()
    for file in sorted(scratch.glob("new/nodes/*"))[:written]:
        shutil.copy(file, scratch / "cut/nodes")
    finished = plan(scratch / "cut", survivors)
    assert places(finished, finished) == places(whole, whole)


def test_a_worker_that_takes_anothers_name_has_one_file(scratch):
    plan(scratch / "old", SITES)
    sites = SITES | {"south": ["s1", "s3"]}
    plan(anew(scratch / "old"), sites)
    file = scratch / "new/nodes/worker7.toml"
    file.write_text(file.read_text().replace("worker7", "worker6"))
    assert "rename" in init(scratch / "new", sites, "--renew").stderr
    file.rename(file.with_stem("worker6"))
    for _ in range(2):
        assert plan(scratch / "new", sites, "--renew")["s3", "worker"]["data_dir"] == "/data/worker6"


def test_settings_outlast_a_change_of_the_voters(scratch):
    plan(scratch / "old", SITES, "--set=run_models=0", "--set=cache_retention_s=2592000.5")
    large = scratch / "old/nodes/worker2.toml"
    large.write_text(large.read_text().replace("threads = 1", "threads = 64"))
    before = plan(scratch / "old", SITES)
    after = plan(anew(scratch / "old"), SITES | {"west": ["w1"]}, "--set=disk_mb=900")
    for key, file in before.items():
        assert after[key]["settings"] == file["settings"] | {"disk_mb": 900}
    assert values(after, "run_models") == {0} and values(after, "threads") == {1, 64}


@pytest.mark.parametrize("chosen", [3, 4])
def test_founding_workers_are_counted_only_if_nobody_has_chosen_them(scratch, chosen):
    more = {site: [*hosts, f"{site}3"] for site, hosts in SITES.items()}
    plan(scratch / "old", SITES, f"--set=founding_workers={chosen}")
    assert values(plan(scratch / "old", more, "--renew"), "founding_workers") == {chosen}
    assert values(plan(anew(scratch / "old"), more), "founding_workers") == {chosen}
    assert values(plan(scratch / "old", more, "--set=founding_workers=0"), "founding_workers") == {5}


def test_a_client_file_without_a_plan_is_brought_up_to_date_in_its_own_folder(scratch):
    before = plan(scratch / "old", SITES, "--set=run_models=0", "--set=founding_workers=2")
    client = scratch / "old/client.toml"
    text = client.read_text()
    client.write_text(text[:text.find("[plan]")] + text[text.find("[[endpoints]]"):])
    reply = init(anew(scratch / "old"), SITES)
    assert reply.code == BAD_INPUT and "on the old folder" in reply.stderr
    assert plan(scratch / "old", SITES) == before
    assert values(plan(anew(scratch / "old", "third"), SITES), "run_models") == {0}


def test_a_users_file_does_not_have_the_plan(cluster):
    user = cluster.add_user("unplanned")
    assert "endpoints" in user.config.read_text() and "data_dir" not in user.config.read_text()


def test_a_default_is_not_written_so_that_an_upgrade_can_change_it(scratch):
    assert "max_running_jobs" not in plan(scratch / "old", SITES)["e1", "worker"]["settings"]


WRITTEN_BY_FORMAT_2 = """
authenticate=1 batch_bytes=12582912 cache_retention_s=86400.0 chunk_bytes=524288 defer_parity_from_n=8000
defer_parity_s=900.0 disk_mb=0 encrypt=1 failure_timeout_s=3.5 founding_workers=2 hang_timeout_s=30.0
least_move_gain=0.1 least_paused_share=0.02 least_slabs=1 lend_tiles=1 low_rank_from_n=4000
max_lost_work_s=600.0 max_running_jobs=8 memory_mb=0 most_vector_bits=512 one_site_up_to_n=0
own_kernels=1 ring_size=0 sketch_from_n=60000 stall_timeout_s=600.0 threads=1 twins=1
upload_expiry_s=3600.0
""".replace(" ", "\n")


@pytest.mark.parametrize("written, kept", [
    (WRITTEN_BY_FORMAT_2, None), (WRITTEN_BY_FORMAT_2 + "run_models=1", None),
    (WRITTEN_BY_FORMAT_2.replace("jobs=8", "jobs=3"), 3), ("max_running_jobs=8", 8)],
    ids=["format-2", "kept-by-format-3", "chosen-then", "chosen-now"])
def test_an_earlier_releases_default_is_no_choice(scratch, written, kept):
    plan(scratch / "old", SITES)
    file = scratch / "old/nodes/worker1.toml"
    file.write_text(re.sub(r"\[settings\][^[]*", f"[settings]\n{written}\n", file.read_text()))
    settings = plan(scratch / "old", SITES)["e1", "worker"]["settings"]
    assert settings.get("max_running_jobs") == kept and "sketch_from_n" not in settings
