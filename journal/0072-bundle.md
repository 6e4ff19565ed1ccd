# The bundle

**Problem.** Cluster machines may have no package access, and farsolve needs etcd and many shared libraries.

**Options.** None was timed.

1. Link statically. Debian does not ship every library we use as an archive that links alone, and etcd, `ip` and
   `tc` would still need carrying.
2. Copy everything, glibc too, and start programs through the copied loader. Then `/proc/self/exe` names the
   loader, and a voter uses it to find its etcd, as the lab does to start nodes.
3. Copy everything but glibc, and point each file at `$ORIGIN/../lib` with patchelf.

**Choice.** The third. It needs no wrapper and no environment variable, and asks only for glibc 2.36 or later.
Two tests hold it to that: each program starts in a chroot with nothing else, and a moved bundle solves a system
with an empty PATH while its worker maps no library from outside.
