# The command in the wheel, and Julia

**Problem.** A wheel carried the `farsolve` command only inside its package, and only if `FARSOLVE_PREFIX` was set. After `pip install`, no shell found it, and an install from a git URL had no `here=True`.

- **A launcher is installed only beside the command.** An entry point is fixed before the build, and without the command it would hide one further on in the `PATH`. It would also import numpy and SciPy at each call.
- **The command finds its libraries by an RPATH.** `LD_LIBRARY_PATH` would pass our OpenBLAS on to etcd and to the command of `wait --then`.
- **From sources, pip builds the command if CMake finds its packages,** in the checkout's own `build`. Otherwise it builds the library alone, as before, and warns.

The tests' git URL holds too few sources for the command, whose build would take minutes. They cover the command through a wheel.

**Julia** needs no package: `@ccall` passes `farsolve_array` by value. Debian 12 has no Julia. conda-forge's takes 1.3 GB, and was installed in 13 s.
That happens beside the build, is given a minute, and cannot fail the checks. The recipe's test took 6.7 s on loaded cores.

**Tried by hand:** pip installed the whole repository from a local git URL into a new environment, in 156 s with a warm compiler cache on loaded cores. Its command started four workers, and the README's example gave numpy's x, from the shell, from Python and with `here=True`.
