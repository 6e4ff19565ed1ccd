# Documents that run

**The problem.** Nothing ran the commands in the documents. Most were indented blocks in which commands, placeholders and explanations
stood side by side, so they could not even be pasted.

| option | |
|---|---|
| a test that repeats each page's commands | the two drift apart, which is the problem itself |
| run the blocks that are marked to be run | a forgotten mark is a silent gap |
| **every block has a mark, and plain `sh` or `python` means that it is run** | an excuse must be written down: `needs=machines`, `root` or `time` |

An excused block is still checked against `--help`, and so are commands within sentences. That finds a renamed option or command. It does
not find a wrong value, a missing argument, or an example of output that has gone stale.

Shell and Python blocks alternate on one page, so each shell block hands its variables and its folder back to the test, which runs the Python
ones itself. Pages share one cluster. Those that inject faults start their own.

The README's example went from n = 8,000 to 2,000, since it now runs with every test.

**The references are generated** from `--help`, the package's docstrings and openapi.yaml, and a test fails when they are stale. A reference
written by hand could only be tested for mentioning each option, and not for what it says of it.

**Each limit of a promise is stated once,** in docs/promises.md. They had been on four pages, and a change to
the kernels had already left the README's copy of one behind.
