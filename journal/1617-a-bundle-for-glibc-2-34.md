# A bundle for glibc 2.34

**Problem.** [The bundle](0072-bundle.md) needed glibc 2.36, and RHEL 9 has 2.34. It had no client library.

We expected to need an older toolchain. But of its 110 files, only two asked for more than 2.34: libstdc++ for `arc4random`, and libgcc_s for `_dl_find_object`.
And of GCC 12's libstdc++, the others use one symbol that GCC 11's lacks: a new version of `condition_variable::wait`.

| option | verdict |
|---|---|
| carry glibc too | no help for a library in a user's process |
| build on an older system | gRPC and all else would have to be built there too |
| carry a libstdc++ that needs less | in a caller's process it could displace a newer one |
| **use the machine's, and bind that symbol to its older version** | chosen. It changes a name and a hash in each such file. The versions differ only for cancelled threads |

The programs' libraries moved to `lib/programs`. A caller's search path has `lib/`, where it would have found our OpenBLAS and HDF5 in place of its own.

**Tried.** In a chroot with only Red Hat's build of glibc 2.34 and a libstdc++ 6.0.29, both from conda-forge, and Debian's OpenSSL 3: a cluster of four workers and its voters,
the command line with an HDF5 result, the C example, and `dgesv` through the stand-in. A test holds every file to those versions.
**Not tried:** RHEL itself, its OpenSSL, and the wheel on that glibc.
