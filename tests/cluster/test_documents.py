"""The commands in the documents work. docs/contributing.md says how a page marks its blocks."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from common import ROOT
from markdown_it import MarkdownIt
from markdown_it.token import Token

from farsolve_lab import Cluster, program, reference
from farsolve_lab.manual import manual_of

PAGES = ["README.md", *sorted(str(page.relative_to(ROOT)) for page in ROOT.glob("docs/**/*.md"))]
OTHERS = ["CHANGELOG.md", *sorted(str(page.relative_to(ROOT)) for page in ROOT.glob("tests/audit/*.md"))]
JOURNAL = sorted(str(entry.relative_to(ROOT)) for entry in ROOT.glob("journal/*.md"))
MARKS = re.compile(r"(sh|python)( needs=(machines|root|time))?|julia|usage|(text|toml|json|yaml)( file=\S+)?")
PROGRAMS = re.compile(r"(?:^|[\s(])(?:build/bin/)?(farsolve|(?:bench|scripts)/[\w-]+)(?=\s|$)([^;&)]*)")


@dataclass(frozen=True)
class Block:
    where: str
    mark: str
    text: str


def tokens(page: str) -> Iterator[Token]:
    for token in MarkdownIt().enable("table").parse((ROOT / page).read_text()):
        yield from [token, *(token.children or [])]


def blocks(page: str) -> list[Block]:
    return [Block(f"{page}:{token.map[0] + 1}", token.info, token.content)
            for token in tokens(page) if token.type in ("fence", "code_block") and token.map]


def commands(text: str) -> Iterator[tuple[str, list[str]]]:
    """Each use of one of our programs, without the brackets of a synopsis."""
    for line in text.replace("\\\n", " ").splitlines():
        for piece in re.sub(r"(^|\s)#.*", "", line).split(" | "):
            for name, rest in PROGRAMS.findall(piece):
                yield name, re.sub(r"[][]", " ", rest).partition(" -- ")[0].split()


def mistakes(name: str, words: list[str]) -> list[str]:
    file = program() if name == "farsolve" else ROOT / name
    if not file.exists():
        return [f"there is no {name}"]
    options = [word.partition("=")[0] for word in words if re.match("--?[a-z]", word)]
    # The other scripts hand their arguments on, and would start work if they were asked for help.
    if name != "farsolve" and not re.search(r"python3.* -m farsolve_(?!lab)", file.read_text()):
        return []
    path = [manual_of(str(file))]
    for word in words:
        if word in path[-1].subcommands:
            path.append(path[-1].of(word))
    if path[-1].subcommands and any(word[0].islower() and word not in path[-1].command for word in words):
        return [f"{name} {' '.join(words)}: there is no such command"]
    known = {option for manual in path for option in manual.options}
    return [f"{name} {' '.join(words)}: there is no {option}" for option in options if option not in known]


@pytest.mark.parametrize("page", [*PAGES, *OTHERS])
def test_every_block_is_marked_and_every_command_has_its_options(page: str) -> None:
    assert [block.where for block in blocks(page) if not MARKS.fullmatch(block.mark)] == []
    for block in blocks(page):
        if block.mark.startswith("sh"):
            subprocess.run(["bash", "-n"], input=block.text, text=True, check=True)
        if block.mark.startswith("python"):
            compile(block.text, block.where, "exec")
    texts = [block.text for block in blocks(page) if block.mark.startswith(("sh", "usage"))]
    texts += [token.content for token in tokens(page) if token.type == "code_inline"]
    assert [mistake for text in texts for command in commands(text) for mistake in mistakes(*command)] == []


@pytest.mark.parametrize("wrong", [
    "farsolve solve A.npy b.npy [--panel-wdth D]", "sudo build/bin/farsolve local start DIR", "scripts/tests",
    "farsolve wait ID --matrix-of ID", "N=$(farsolve --json lst | jq length)", "bench/run day \\\n --pinned",
])
def test_a_wrong_command_would_be_noticed(wrong: str) -> None:
    assert any(mistakes(*command) for command in commands(wrong))


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: str) -> Iterator[str]:
    links = [str(token.attrs.get("href") or token.attrs["src"])
             for token in tokens(page) if token.type in ("link_open", "image")]
    for file, _, anchor in (link.partition("#") for link in links if "://" not in link):
        target = (ROOT / page).parent / file if file else ROOT / page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page}: {file}#{anchor}"


def test_every_link_leads_somewhere() -> None:
    assert [link for page in [*PAGES, *OTHERS, *JOURNAL] for link in broken_links(page)] == []


def test_the_readme_names_every_page() -> None:
    index = (ROOT / "README.md").read_text()
    assert [page for page in PAGES if f"({page})" not in index] == ["README.md"]


def test_the_journals_indexes_name_every_entry() -> None:
    index = "".join((ROOT / f"journal/{name}.md").read_text() for name in ("README", "decisions", "bugs"))
    assert [entry for entry in JOURNAL if f"({Path(entry).name})" not in index] == []


def test_the_references_are_what_scripts_reference_would_write() -> None:
    assert [file.name for file, text in reference.pages().items() if file.read_text() != text] == []


def test_the_page_of_settings_has_each_one_with_its_default(scratch: Path) -> None:
    (scratch / "inventory.toml").write_text('data_dir = "/data"\n[sites]\na = ["a"]\nb = ["b"]\nc = ["c"]\n')
    rows = re.findall(r"^\| `(\w+)` \| ([\d.]+) \|", (ROOT / "docs/settings.md").read_text(), re.MULTILINE)
    init = [program(), "init", "inventory.toml", "plan"]
    refusal = subprocess.run([*init, "--set=none=1"], cwd=scratch, capture_output=True, text=True).stderr
    assert set(dict(rows)) == set(refusal.strip().partition("the settings are ")[2].split(", "))
    subprocess.run([*init, *(f"--set={name}={default}" for name, default in rows)], cwd=scratch, check=True)
    subprocess.run([*init[:-1], "plain"], cwd=scratch, check=True)
    stated, plain = (tomllib.loads((scratch / folder / "nodes/worker1.toml").read_text())["settings"]
                     for folder in ("plan", "plain"))
    assert stated == plain


def run_in_shell(block: Block, monkeypatch: pytest.MonkeyPatch, state: Path) -> None:
    """Its variables and its folder carry over to the blocks that follow, in either language."""
    print(f"--- {block.where}", flush=True)
    subprocess.run(["bash", "-aexo", "pipefail", "-c", f"{block.text}\nenv -0 > {state}"], check=True,
                   stdin=subprocess.DEVNULL, timeout=600)
    for variable in filter(None, state.read_text().split("\0")):
        monkeypatch.setenv(*variable.split("=", 1))
    monkeypatch.chdir(os.environ["PWD"])


@pytest.fixture
def checkout(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """A working folder that looks like a built checkout, in which pip stays offline."""
    folder = scratch / "checkout"
    shutil.copytree(ROOT / "clients", folder / "clients")  # pip builds inside it
    (folder / "build").mkdir()
    for built in ("bin", "include", "lib", "share"):
        (folder / "build" / built).symlink_to(program().parents[1] / built)
    for shared in ("bench", "deploy", "docs", "examples", "scripts"):
        (folder / shared).symlink_to(ROOT / shared)
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PATH", f"{program().parent}:{Path(sys.executable).parent}", prepend=":")
    monkeypatch.setenv("FARSOLVE_PREFIX", str(folder / "build"))
    monkeypatch.setenv("PIP_NO_INDEX", "1")
    monkeypatch.setenv("PIP_NO_BUILD_ISOLATION", "0")  # pip reads this one backwards
    monkeypatch.setenv("no_proxy", "*")
    yield
    for lock in folder.glob("*/keeper.lock"):  # a page that fails does not reach its own `local down`
        Cluster(lock.parent).down()


def run_page(page: str, scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    names: dict[str, object] = {}
    for block in blocks(page):
        if block.mark == "sh":
            run_in_shell(block, monkeypatch, scratch / "environment")
        elif block.mark == "python":
            exec(compile(block.text, block.where, "exec"), names)
        elif file := block.mark.partition(" file=")[2]:
            Path(file).write_text(block.text)


def code_of(page: str) -> str:
    return "".join(block.text for block in blocks(page) if block.mark in ("sh", "python"))


def test_no_two_pages_use_one_job_id_since_a_reader_may_follow_both_on_one_cluster() -> None:
    ids = [id for page in PAGES for id in set(re.findall(r'(?:--id | id=")([\w-]+)', code_of(page)))]
    assert [id for id in ids if ids.count(id) > 1] == []


WITH_OWN_CLUSTER = [page for page in PAGES if "farsolve local up" in code_of(page)]


@pytest.mark.usefixtures("checkout")
@pytest.mark.parametrize("page", WITH_OWN_CLUSTER)
def test_a_page_that_starts_a_cluster_needs_no_other(page: str, scratch: Path,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    run_page(page, scratch, monkeypatch)


@pytest.mark.usefixtures("configured", "checkout")
@pytest.mark.parametrize("page", [page for page in PAGES if code_of(page) and page not in WITH_OWN_CLUSTER])
def test_the_blocks_of_a_page_run_in_order(page: str, scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run_page(page, scratch, monkeypatch)


JULIA = shutil.which("julia", path=f"{ROOT}/build/julia/bin:{os.environ['PATH']}")


@pytest.mark.skipif(not JULIA, reason="there is no Julia, which scripts/install-conda tries to get")
@pytest.mark.usefixtures("configured")
def test_the_recipe_for_julia_solves_and_reports_a_refusal(scratch: Path) -> None:
    [recipe] = (block.text for block in blocks("docs/recipes.md") if block.mark == "julia")
    refusal = "try farsolve(ones(3, 3), [1.0, 2, 3]) catch problem print(problem.msg) end"
    environment = {"LD_LIBRARY_PATH": str(program().parents[1] / "lib"), "JULIA_DEPOT_PATH": f"{scratch}:"}
    said = subprocess.run([str(JULIA), "--startup-file=no", "-O0", "-e", recipe + refusal], check=True,
                          env=os.environ | environment, stdout=subprocess.PIPE, text=True, timeout=600).stdout
    assert "singular" in said
