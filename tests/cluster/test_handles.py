"""A handle, a saved struct or a pickle reaches only its own job, and harms no other."""

import ctypes
import hashlib
import pickle
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from common import NewCluster, new_id

import farsolve
from farsolve_lab import Cluster, program

pytestmark = pytest.mark.usefixtures("configured")


def test_octave_refuses_a_loaded_lu_and_a_transposed_factorisation(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OCTAVE_PATH", str(program().parents[1] / "share/farsolve/matlab"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch))
    for text in ("lu = farsolve_lu_factor(2 * eye(3)); save('-binary', 'saved', 'lu');",
                 """other = farsolve_lu_factor(4 * eye(3)); load('saved');
                    fail('farsolve_lu_solve(lu, ones(3, 1))', 'in this process');
                    fail('farsolve_lu_free(lu)', 'in this process');
                    assert(farsolve_lu_solve(other, [4; 4; 4]), ones(3, 1));
                    fail("farsolve_lu_factor(eye(3), 'transpose', 'T')", 'each solve');"""):
        subprocess.run(["octave-cli", "--no-history", "--eval", text], cwd=scratch, check=True)


def test_pickled_factors_neither_use_nor_free_another_clusters_matrix(
        new_cluster: NewCluster, scratch: Path) -> None:
    name, trial = new_id(), new_cluster(workers=4)
    saved = pickle.dumps(farsolve.Client(trial.config).lu_factor(2 * np.eye(3), id=name))
    assert np.allclose(pickle.loads(saved).job.solve(np.full(3, 2.0)), 1)
    shutil.move(trial.config, scratch / "moved")
    with farsolve.lu_factor(4 * np.eye(3), id=name) as other:
        with pickle.loads(saved) as lu, pytest.raises(farsolve.NoSuchJob):
            lu.job.solve(np.ones(3))
        assert np.allclose(other.solve(np.full(3, 4.0)), 1)


@pytest.mark.parametrize("factors_first", [False, True])
def test_a_committed_job_outlives_a_handle_whose_factorisation_has_failed(factors_first: bool) -> None:
    job = c.Job(None, 3, c.REAL)
    if factors_first:
        job.put(0, 0, 2 * np.eye(3)[:1])
        pytest.raises(c.Refusal, job.factor)
    job.put(0, 0, 2 * np.eye(3))
    job.commit(np.full(3, 2.0))
    if not factors_first:
        pytest.raises(c.Refusal, job.factor)
    name = job.get("id")
    job.close()
    assert np.allclose(farsolve.attach(name).result(), 1)


def test_a_models_job_outlives_a_handle_that_has_committed_and_then_factored_it(cluster: Cluster,
                                                                                scratch: Path) -> None:
    cluster.run("example", "dam", 100, scratch / "m", "--model").checked()
    job = c.Job(None, str(program().parents[1] / "share/farsolve/models/dam"), str(scratch / "m/mesh.bin"),
                ctypes.c_double(0), how="open_model")
    job.commit_model()
    job.factor()
    name = job.get("id")
    job.close()
    assert farsolve.attach(name).result().any()


def test_freeing_attached_factors_deletes_no_result() -> None:
    job = farsolve.submit(2 * np.eye(3), np.full(3, 2.0))
    with farsolve.lu_attach(job.id) as lu:
        pytest.raises(farsolve.InvalidInput, lu.free)
    assert np.allclose(job.result(), 1)


def test_a_held_solve_ignores_no_option_and_gives_no_x_that_has_underflowed(cluster: Cluster) -> None:
    job, x = c.Job(None, 3, c.REAL), np.ones(3, "f")
    job.lu_factor(1e25 * np.eye(3))
    with pytest.raises(c.Refusal, match="too small"):
        job.lu_solve(ord("N"), np.full(3, 1e-25, "f"), x)
    target = f"/v1/jobs/{job.get('id')}/solve?rhs_count=0&sha256={hashlib.sha256().hexdigest()}"
    assert [cluster.request("POST", target + more).status for more in ("", "&conjugate=true")] == [200, 400]
    job.set("entry_error", "1e-3")
    with pytest.raises(c.Refusal, match="of its factorisation"):
        job.lu_solve(ord("N"), x, x)
    job.close()


def test_a_handler_that_was_registered_first_still_solves_at_the_exit(scratch: Path) -> None:
    (scratch / "p.c").write_text("""
        #include <farsolve.h>
        #include <stdio.h>
        #include <stdlib.h>
        farsolve_job job;
        double a = 2, b = 6;
        void solve(void) {
          farsolve_array x = farsolve_vector(FARSOLVE_REAL, &b, 1);
          farsolve_lu_solve(job, 'N', x, x), printf("%g", b);
        }
        int main(void) {
          atexit(solve), farsolve_open("", 1, FARSOLVE_REAL, &job);
          return farsolve_lu_factor(job, farsolve_vector(FARSOLVE_REAL, &a, 1));
        }""")
    flags = f"$(PKG_CONFIG_PATH={program().parents[1]}/lib/pkgconfig pkg-config --cflags --libs farsolve)"
    assert subprocess.check_output(f"cc p.c {flags} && ./a.out", shell=True, cwd=scratch) == b"3"


def test_leaving_the_factors_of_a_named_model_leaves_its_x(scratch: Path) -> None:
    subprocess.check_call([program(), "example", "dam", "100", scratch, "--model"])
    model = farsolve.Model(program().parents[1] / "share/farsolve/models/dam", scratch / "mesh.bin")
    x = farsolve.solve(model, id=(name := new_id()))
    with farsolve.lu_factor(model, id=name):
        pass
    assert (farsolve.attach(name).result() == x).all()


def test_a_first_call_without_memory_returns_a_code_after_dlopen_too(scratch: Path) -> None:
    (scratch / "p.c").write_text("""
        #include <dlfcn.h>
        #include <stdio.h>
        void* __libc_malloc(size_t size);
        volatile int exhausted;
        void* malloc(size_t size) { return exhausted ? NULL : __libc_malloc(size); }
        int main(int count, char** words) {
          void* library = dlopen(words[1], RTLD_NOW);
          int (*attach)(const char*, long*) = dlsym(library, "farsolve_attach");
          const char* (*message)(void) = dlsym(library, "farsolve_message");
          exhausted = 1;
          long job, code = attach("any", &job);
          const char* said = message();
          exhausted = 0;
          printf("%ld %s", code, said);
        }""")
    said = subprocess.check_output(f"cc p.c && ./a.out {program().parents[1]}/lib/libfarsolve.so", shell=True,
                                   cwd=scratch, text=True)
    assert said.startswith(f"{c.UNAVAILABLE} ") and said.endswith("out of memory")


def test_after_dlopen_a_thread_needs_no_memory_for_the_librarys_variables(scratch: Path) -> None:
    (scratch / "p.c").write_text("""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <pthread.h>
        void *__libc_malloc(size_t size), *__tls_get_addr(size_t* module_and_offset);
        volatile int exhausted;
        void* malloc(size_t size) { return exhausted ? NULL : __libc_malloc(size); }
        void* use(void* variable) { return exhausted = 1, __tls_get_addr(variable), exhausted = 0, NULL; }
        int main(int count, char** words) {
          for (pthread_t thread; *++words; pthread_join(thread, NULL)) {
            static size_t variable[2];
            dlinfo(dlopen(*words, RTLD_LAZY), RTLD_DI_TLS_MODID, variable);
            pthread_create(&thread, NULL, use, variable);
          }
        }""")
    subprocess.check_call(f"cc p.c && ./a.out {program().parents[1]}/lib/libfarsolve.so libstdc++.so.6",
                          shell=True, cwd=scratch)


def test_a_program_can_join_a_working_thread_at_its_exit(cluster: Cluster, scratch: Path) -> None:
    source, library = Path(__file__).with_name("callers"), program().parents[1] / "lib/libfarsolve.so"
    done = subprocess.run(f"cc {source}/joins_at_exit.c -lssl && FARSOLVE_CONFIG={cluster.config} "
                          f"timeout 120 ./a.out {library}", shell=True, cwd=scratch, stdout=subprocess.PIPE)
    assert (done.returncode, done.stdout) == (7, b"joined\n")


def test_a_program_can_join_a_thread_that_needs_a_new_connection_at_its_exit(new_cluster: NewCluster,
                                                                             scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    source, library = Path(__file__).with_name("callers"), program().parents[1] / "lib/libfarsolve.so"
    with subprocess.Popen(f"cc -DIN_AN_OUTAGE {source}/joins_at_exit.c -lssl && "
                          f"FARSOLVE_CONFIG={cluster.config} timeout 120 ./a.out {library}",
                          shell=True, cwd=scratch, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as host:
        assert host.stdout and host.stdout.readline() == b"open\n"
        cluster.kill(*(f"worker{k}" for k in range(1, 5)))
        assert (host.communicate()[0], host.returncode) == (b"joined\n", 7)


def test_a_thread_that_has_used_the_library_can_end_after_openssls_cleanup(scratch: Path) -> None:
    (scratch / "p.c").write_text("""
        #include <dlfcn.h>
        #include <openssl/sha.h>
        #include <pthread.h>
        #include <stdlib.h>
        pthread_t thread;
        pthread_barrier_t both;
        void* work(void* attach) {
          long job;
          ((int (*)(const char*, long*))attach)("any", &job);
          return pthread_barrier_wait(&both), pthread_barrier_wait(&both), NULL;
        }
        void join(void) { pthread_barrier_wait(&both), pthread_join(thread, NULL); }
        int main(int count, char** words) {
          unsigned char digest[32];
          pthread_barrier_init(&both, NULL, 2), atexit(join), SHA256(digest, 0, digest);
          pthread_create(&thread, NULL, work, dlsym(dlopen(words[1], RTLD_NOW), "farsolve_attach"));
          pthread_barrier_wait(&both);
        }""")
    subprocess.check_call(f"cc p.c -lcrypto && timeout 100 ./a.out {program().parents[1]}/lib/libfarsolve.so",
                          shell=True, cwd=scratch)


EXITS_DURING_A_SOLVE = """
import atexit, ctypes, threading, time
libc, exits = ctypes.CDLL(None), threading.Event()
libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(900_000), None)
atexit.register(lambda: (exits.set(), time.sleep(0.06)))
import numpy as np, farsolve
farsolve.estimate(100)
a = np.random.rand(1200, 1200)
def work(delay):
    exits.wait(), time.sleep(delay)
    farsolve.solve(a, np.ones(1200), keep="none")
for delay in 0.01, 0.03, 0.05:
    threading.Thread(target=work, args=[delay], daemon=True).start()
"""


def test_python_exits_cleanly_while_the_library_is_at_work(new_cluster: NewCluster,
                                                           monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("FARSOLVE_CONFIG", str(new_cluster(workers=4).config))
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(subprocess.call, 6 * [[sys.executable, "-c", EXITS_DURING_A_SOLVE]])) == 6 * [0]
