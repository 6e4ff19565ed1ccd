# The sandbox of a model

**Problem.** Workers must run a user's native program, whose entries may cost 0.4 ns each. It may be hostile, and a paused worker must not make it fail.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| how to start it | `clone` with shared memory, as `vfork`, straight into five namespaces. The child makes only bare system calls | `fork` copies the page tables of a worker's gigabytes. A helper program is one more file to find, and needs a second fork for its process namespace |
| an empty root | `fsopen` and `fsmount` of a tmpfs that is attached nowhere | mounting over /tmp needs that folder |
| dying with the worker | each process has a thread of its own as its parent | the signal of a parent's death follows the *thread*, and callers' threads come and go |
| limits of time | that thread reads the child's CPU clock ten times a second | `RLIMIT_CPU` cannot be raised again for each request. A wall clock would count pauses |
| a program that blocks | no call that sleeps is allowed, so it spins. It can wait only on its pipe of requests, so the caller puts a byte there: if that is gone before the answer comes, the program is at fault | any timeout would also convict a frozen or starved process |
| memory | `RLIMIT_AS`, and no shared anonymous mappings, which stay allocated after they are unmapped | cgroups need delegation |
| the clock | allowed | forbidding `rdtsc` would crash every model that times itself |

The alternatives were reasoned about, not built. As the first process of its namespace, a model ignores its own `abort()`, so the library's `main` reports that itself.

## What a request costs

`dam` of 250,000, far from the diagonal, with both processes on one core of a busy machine (AMD EPYC, AVX-512). CPU nanoseconds an entry, one run each.

| request | the model | the caller, reading in place | the caller, copying and checking |
|---|---|---|---|
| 96 × 192 | 0.56 | 0.33 | 0.45 |
| 96 × 336 | 0.50 | 0.20 | 0.35 |
| 96 × 672 | 0.46 | 0.11 | 0.31 |
| 192 × 1,344 | 0.40 | 0.04 | 0.34 |

"In place" leaves out the reading itself. An empty round trip takes 8.5 µs, and 13 on two cores.

**A wrong guess:** that small requests would win by staying in the second cache. They do not, and the copy costs more than the call. So `peek` lends the shared window itself. With the copy, the sandbox adds two thirds to our
cheapest kernel, which misses the aim of nearly nothing.

## The same bits

`GLIBC_TUNABLES` turns off glibc's fused versions of `sin`, `exp`, `log` and `pow`. A static program that calls all four gave other bits inside the sandbox than outside, and took 60 ns for 44.
No processor without FMA was at hand to compare with. The pkg-config file adds `-ffp-contract=off`, and `-O3`, since the documented command would otherwise not optimise.

## The service unit

It forbade all namespaces. It now allows five, and four more system calls, which takes systemd's measure of its exposure to 2.3. A test applies the unit's two filters to `model check`. It has not run under systemd itself.
