# Six uploads at once

**Problem.** The first day on 64 machines was stopped after seven minutes, with none of its jobs acknowledged. The cores were about 80% idle,
and four machines in five had had an upload end with exit 3. One upload at a time had been fine, with the same pauses.

**How we found it.** The errors named the same few workers. One of those had 50 open requests, 450 MB in its sockets, and had been under TCP memory
pressure for 125 s, dropping packets. Every put waits for 62 of the 64 workers, so a few such workers hold up all.

**The chain.** A worker reads four parts at a time, and each client offered 16, which waited in the kernel. A client gave its worker up if
the first health check, 1 s into the wait, took over 1.5 s, which a pause of 2 s can do. It then sent all its parts to the one other worker that had
answered its survey, for 15 s or more. That worker had its own three clients already.

**Options.**
- *Fewer threads in the client.* Forty users could still meet at one worker.
- *Small receive buffers on the API's port.* They would slow a distant client.
- **`Expect: 100-continue`**, which the server already understood. A part stays with its client until the worker has room for it. It costs
  a round trip a part, which the other threads hide.

Also, a worker that has a part now gets 6 s for a health check, and a client makes one check a second for all its threads, not one each.
We did not measure the three apart. With them the same six uploads all ended, and none with exit 3.
