# From an office

**Problem.** A newcomer found no way through a proxy, had the certificate refused through `ssh -L`, and saw an upload take the office's whole link. During the longest phase `status` had no estimate, and a dead sender's job read "uploading" for an hour.

**The cap is on each write, and not on turns.** `Line::limit_to` was at hand. But it lets a whole 8 MB body go at full speed, and one at least every 20 s, which is 3 Mbit/s. A cap that waits before each 10 ms of bytes looks like a slow line to all the rest: the count of bodies adapts, and the probe for coding meets it too.

**`server_name` belongs to an endpoint,** since each worker's certificate names only its own hosts. A key that is appended to client.toml lands in its last table, where TOML would hide it, so a misplaced one is an error.

**The workers measure the pace, and not the sender.** A sender's own report would miss many senders, and senders over plain HTTP. Two readings by the asked worker would need the same worker twice. So each worker remembers the bytes and the last request of each upload, and `status` adds those up. That is one more question to each worker, beside the one for the fraction, and as rarely. `list` does not ask.

**Figures.** `submit` of `dam`, to four workers 25 to 40 ms apart, on four cores of a machine with a load of 100. Wall seconds, once each.

| | 8 MB | 128 MB |
|---|---|---|
| direct | 1.3 | 2.1 |
| through a proxy in Python | 0.9 | 2.3 |
| capped, at 8 and at 40 Mbit/s | 8.5 | 26.3 |
| the cap's floor | 8.0 | 25.6 |

| in that upload, after | 6.2 | 12.6 | 19.2 | 22.4 |
|---|---|---|---|---|
| `status` said | 42 | 20 | 11 | 6.7 |
| it took | 20 | 14 | 7.1 | 3.9 |

The estimate is too long, since only whole parts count and this matrix has few. It was not measured on a long upload. `wait` on a solved job took 0.18 s, and 0.22 s with `--then true`.
