"""Each target of tests/fuzz replays its corpus, and then fuzzes: briefly, or for $FARSOLVE_FUZZ_S seconds."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from farsolve_lab import farsolve

ROOT = Path(__file__).parents[2]
CORPORA = ROOT / "tests/fuzz/corpus"
TARGETS = sorted(source.stem for source in (ROOT / "tests/fuzz").glob("*.cpp"))
# For each core, up to MOST_CORES. Unlike a time, a count and a seed try much the same inputs on any machine.
BRIEF_RUNS = {"node_messages": 2, "etcd_records": 1, "api_requests": 15, "hdf5_file": 25, "replies": 100,
              "disk_files": 100, "stored_blocks": 1, "packed_rounds": 60, "coded_slab": 100}
USUAL_BRIEF_RUNS = 500
MOST_CORES = 8
ENVIRONMENT = {
    # What is made once for all inputs is never freed, and neither is a child's cluster.
    "ASAN_OPTIONS": "handle_abort=1:handle_sigill=1:detect_leaks=0:malloc_context_size=5:"
                    "max_allocation_size_mb=1536",
    "UBSAN_OPTIONS": "print_stacktrace=1",
    "OPENBLAS_NUM_THREADS": "1"}


def add_real_configurations(corpus: Path, folder: Path) -> None:
    """They hold keys, so they are not committed."""
    farsolve("init", CORPORA / "config_file/inventory", folder).checked()
    for file in (folder / "client.toml", folder / "nodes/worker1.toml"):
        (corpus / file.name).write_bytes(file.read_bytes())


def effort(target: str) -> str:
    if seconds := os.environ.get("FARSOLVE_FUZZ_S"):
        return f"-max_total_time={seconds}"
    runs = BRIEF_RUNS.get(target, USUAL_BRIEF_RUNS) * min(len(os.sched_getaffinity(0)), MOST_CORES)
    return f"-runs={runs + len(list((CORPORA / target).iterdir()))}"


@pytest.mark.parametrize("target", TARGETS)
def test_no_input_breaks_it(target: str, tmp_path: Path) -> None:
    grown = tmp_path / "corpus"
    grown.mkdir()
    if target == "config_file":
        add_real_configurations(grown, tmp_path / "cluster")
    seed = os.environ.get("FARSOLVE_SEED", "1")
    run = subprocess.run(
        [ROOT / f"build-fuzz/bin/fuzz_{target}", effort(target), f"-seed={seed}", "-timeout=300",
         f"-dict={CORPORA}/words.dict", "-print_final_stats=1", "-print_funcs=0", "-len_control=0",
         grown, CORPORA / target],
        cwd=tmp_path, env=os.environ | ENVIRONMENT | {"TMPDIR": str(tmp_path)}, stderr=subprocess.PIPE,
        text=True, errors="replace")
    (tmp_path / "log").write_text(run.stderr)
    assert run.returncode == 0, f"the input and the log are in {tmp_path}\n{run.stderr[-6000:]}"
    print(target, *re.findall(r"#\d+\s+DONE.*", run.stderr))
