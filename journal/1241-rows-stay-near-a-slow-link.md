# Rows stay near their sender if the links are slow

**The problem.** A client in one of four sites sends three quarters of A over its site's links. At 200 Mbit/s and n = 48,000 those need 184 s, and the solve itself far less.
Keeping the rows at home spares that, but leaves the passes a quarter of the workers, which is wrong on quick links.

| how to choose | |
|---|---|
| the cost model, from the links' known rates | not built. An idle cluster has no fresh rate, a client outside the sites has other links, and a wrong figure costs minutes either way |
| a probe before the upload | not built. It costs every upload a second, and a short burst passes a shaper at full speed |
| the upload itself as the probe | chosen. Each site has a window, and a site whose parts are overtaken by later ones is slow |

It needs no figure, and gives a middling link what that can carry. `room_of_sites` in the plan bounds each site's share by its disks and memory.

**Wrong guesses**, the first two found by a test on an imaginary clock.

- A part was late if it took longer than the quickest site's. Behind a slow link of the client's own, every site looked slow but the first, which got 98.7% of the parts. Now only overtaking counts.
- A site was rated from the moment it was found slow. The parts that had queued for it all went elsewhere at once, so a middling link looked useless, and was closed. It now carries 78% of what it could.
- Whatever a link carries was taken for a gain. At 200 Mbit/s, 8% of the rows went far, and the solve waited longer for them than the upload had saved. A site that takes under a third of its share now gets nothing.
- Placing the rows was taken to be enough. But the job was still allocated over all sites, and pulled its tiles across. It now runs in the site that has over three quarters of the parts.

**Measured** with 16 local workers on a busy machine, the dam at n = 20,000, a client in one site, and links of 200 Mbit/s. Each row is one run, and other load moved the solve's time by half. Spread evenly, the upload alone would need 32 s.

| | upload | answered | bytes between sites, upload + solve | acknowledged |
|---|---|---|---|---|
| rows near, job on all sites | 6.1 s | 25.7 s | solve: 1,339 MB | |
| and the job in that site | 6.6 s | 14.5 s | 256 + 465 MB | 55 s |
| and very slow sites get nothing | 6.5 s, 4.9 s | 19.2 s, 17.0 s | 123 + 400 MB | 62 s |

The last step halves the rows that go far, but its gain in time is lost in the noise. The links need 43 s for the second copies, which begin only after the answer.
They used to begin together with the ending's record, and the client then got x 3.8 s after the job's end. With the record first, that is 1.1 s.
The coordinator may still be at a far site, and the first windows' parts stay where they went.

The deal is weighted by threads, up to eight, and bounded by half of a worker's memory and a quarter of its disk. The passes' readers are weighted likewise. That has tests, and no timing.
