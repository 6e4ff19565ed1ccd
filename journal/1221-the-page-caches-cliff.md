# The page cache's cliff

**Problem.** The kernel evicts what was used longest ago, and in a repeated scan that is what comes next. A worker a little short of memory read everything from its disk in every pass.

| option | |
|---|---|
| scan back and forth | every caller must know, and several scans at once spoil it |
| always read misses past the cache | a cold matrix never warms up, though memory is free |
| let a fixed first share in | after an upload the cache holds the last share, so the first pass misses everywhere |
| **let a miss in only if it fits beside what is cached of the same bucket** | needs no order and no state. `mincore` samples the files, and `MemAvailable` and the cgroup give the room |

**Measured.** `dam` of 14,000 on two workers, so 784 MB each, with `--memory-cap-mb 900`. Two load cases each, on a busy machine:

| | cached, MB | read from disk in a pass, MB | refining, s |
|---|---|---|---|
| `24f04b1d` | 721 | 787 | 7.6 to 7.7, for five passes |
| now | 673 | 170 to 174 | 1.4 to 1.8, for six |

So 8% short cost 100%, and now costs 22%. The rest is the slack of 128 MiB that we leave, and probably parts that are cached only in part. With a cap of 1,100 MB neither read anything.

**Cached parts are mapped.** With the checksum, that costs 0.05 to 0.07 s a GB, where a copy costs 0.07 to 0.10. A mapping shows the file's changes, so the checksum follows the scanner and does not precede it.
A file that shrinks or fails raises `SIGBUS`. The handler puts zeros in the stretch's place, and the scan fails as a read would have.
