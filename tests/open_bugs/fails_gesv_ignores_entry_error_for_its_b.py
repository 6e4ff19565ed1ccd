"""With FARSOLVE_ENTRY_ERROR=0, dgesv still refuses exact short loads, and tells the user to set what is set
(R16, R15, R8).

There is no fault. A string of 1,000 springs has balanced loads of three decimals, which are exact.
libraries.md says that FARSOLVE_ENTRY_ERROR is --entry-error, and promises.md that 0 "says that the
numbers are exact, whatever their form and digits". dgesv gives INFO = -2000, with A and B overwritten by
NaNs, and "If the entries are exact, set --entry-error 0". No setting helps.

Cause: the stand-in's ?gesv is a factorisation and then a held solve (clients/lapack/routines.cpp), so the
call's own B counts as a later load case's. A held solve cannot vouch for its b: its options are cleared
(src/job/coordinator/epoch/held_system.cpp, src/job/protocol/stated_accuracy.cpp). So ?getrs, p?getrs and
lu_solve have no way to follow that advice either.

Controls: the same numbers are solved by `solve --entry-error 0`, and by pdgesv under the same variable.
"""

import os
import subprocess

import numpy as np

from case import ROOT, SCRATCH, cluster, given, main, promise

PROGRAM = """program p
  integer, parameter :: n = 1000
  integer :: grid, da(9), db(9), ipiv(2*n), info
  real(8), allocatable :: a(:, :), b(:)
  allocate (a(n, n), b(n))
  open (10, file='system.bin', access='stream'); read (10) a, b
#ifdef SCALAPACK
  call blacs_get(-1, 0, grid); call blacs_gridinit(grid, 'R', 1, 1)
  call descinit(da, n, n, 64, 64, 0, 0, grid, n, info); call descinit(db, n, 1, 64, 64, 0, 0, grid, n, info)
  call pdgesv(n, 1, a, 1, 1, da, ipiv, b, 1, 1, db, info)
  call blacs_exit(0)
#else
  call dgesv(n, 1, a, n, ipiv, b, n, info)
#endif
  print '(i0)', info
  open (11, file='x.bin', access='stream'); write (11) b
end"""


def case():
    n = 1000
    a = 2 * np.eye(n) - np.eye(n, k=1) - np.eye(n, k=-1)
    b = np.round(a @ np.random.default_rng(1).standard_normal(n), 3)
    wanted = np.linalg.solve(a, b)
    is_right = lambda x: bool(np.abs(x - wanted).max() < 1e-7 * np.abs(wanted).max())  # noqa: E731
    (SCRATCH / "system.bin").write_bytes(a.tobytes() + b.tobytes())
    np.save(SCRATCH / "a.npy", a), np.save(SCRATCH / "b.npy", b)
    (SCRATCH / "p.F90").write_text(PROGRAM)
    with cluster(workers=4, rtt_ms=0) as lab:

        def run(compiler, *words):
            subprocess.run(
                [compiler, "p.F90", "-o", "p", f"-L{ROOT}/build/lib", f"-Wl,-rpath,{ROOT}/build/lib", *words],
                cwd=SCRATCH,
                check=True,
            )
            said = subprocess.run(
                ["./p"],
                cwd=SCRATCH,
                text=True,
                stdout=subprocess.PIPE,
                timeout=120,
                check=True,
                env=os.environ
                | {"FARSOLVE_CONFIG": str(lab.config), "FARSOLVE_FROM_N": "100", "FARSOLVE_ENTRY_ERROR": "0"},
            )
            return int(said.stdout), is_right(np.fromfile(SCRATCH / "x.bin"))

        lab.ask("solve", SCRATCH / "a.npy", SCRATCH / "b.npy", "-o", SCRATCH / "x.npy", "--entry-error", "0")
        given(is_right(np.load(SCRATCH / "x.npy")), "solve --entry-error 0 gives LAPACK's x")
        given(
            run("mpif90.mpich", "-DSCALAPACK", "-lfarsolve_scalapack", "-lscalapack-mpich") == (0, True),
            "pdgesv gives it too",
        )
        print("control: solve --entry-error 0, and pdgesv with FARSOLVE_ENTRY_ERROR=0, give LAPACK's x")
        info, right = run("gfortran", "-lfarsolve_lapack", "-llapack")
        promise(
            info == 0 and right,
            f"dgesv with FARSOLVE_ENTRY_ERROR=0 gives INFO = {info}, and {'the' if right else 'no'} x",
        )


main(case)
