# Defaults that suited only our hosts

**TCP's memory.** The package set `tcp_mem` to numbers that [0191](0191-the-first-upload-to-256.md) found for 4 GiB. Linux gives TCP 9.4% of the memory, so from 11 GiB on the package lowered the limit, for every program of the host.
A sysctl file has no conditions, and a script in `postinst` would not run at the next boot. So that one line is now a unit with `ConditionMemory=<10G`, which each node wants.
`systemd-analyze verify` accepts it. It has not been run under a booted systemd.

**Locks.** Any error of `flock` on a data folder was called "another node". On a file system without locks, the operator then looked for a process that did not exist. Only EWOULDBLOCK says that now.

**Certificates.** Apple's systems refuse a server's certificate that holds for over 825 days, even from a private authority, and the dashboard is served with a worker's. Ours held for 1,102, with the week of backdating.
They now hold for 817. That is from memory of Apple's rule: no Safari was at hand. The cost is a renewal every 27 months in place of 36.
