# The client measures its line

**The problem.** 8 MB never got through 0.5 Mbit/s, or 5 Mbit/s with a round trip of 650 ms. [3351](3351-a-cut-body-goes-on.md) is about lines that break.

| cause | now |
|---|---|
| All parts left at once, so each fell under the worker's 4 KiB/s | `Line` admits as many as get 32 KiB/s each, oldest first. One that meets silence gives up its turn |
| Silence meant that no call had returned, though bytes were moving | It means that the kernel has counted none. So do the 300 s for a reply |
| Health checks had 0.4 or 1.5 s at any distance | They get four round trips more, beyond the first 100 ms |
| A dead line counted as a cluster without a quorum: 6 to 60 s | If a line has worked and no host answers or refuses: 90 s, and 600 s in a transfer |
| The pacing window aims at a round trip of at most 0.5 s, and beyond that shrinks to its least | A client's aims at 1.3 times the distance or more |
| It took TCP's slow start and repairs for a queue | A client's samples are bounded by the kernel's round trips, and a loss without a queue is left to TCP |

**What each step gained,** in seconds for `solve` on four local workers, one run each, on a busy machine. The lines have 5 Mbit/s, and all but the last carry 8 MB, whose floor is 13 s.

| | 650 ms | 2% loss | up 10 s in 30 | 2 s, 4.6 MB |
|---|---|---|---|---|
| the first five rows, and resuming | 134 | 63 | 65 | over 200 |
| the kernel's round trips as samples | 27 | 38 | 40 | over 70 |
| 1.3 times the distance, not 0.1 s more; up to eight bodies at 8 KiB/s | 55 | 39 | 37 | over 90 |
| turns by the request's age, and no sample under the least round trip | 28 | 23 | 39 | 85 |

**Wrong guesses.** The third row was meant to help, and showed no gain by itself. A trace had only one site's window in use: waiting parts connect early, the nearest site's were ready first, and they took all the turns.
It also had a sample of 61 ms on the line of 2 s, after which the window sank to 2 KB.
Bounding the bytes in transit, and not the bodies, was dropped unbuilt: it would hold a fast lossy line to a few connections.

**Other lines,** each with one command, and at most 1.11 times the bytes.

| line | s | floor |
|---|---|---|
| 0.1 Mbit/s | 114 | 103 |
| 1 Mbit/s with a queue of 4 s | 44 | 37 |
| 2 Mbit/s with 8% loss | 50 | 19 |
| twelve clients on 10 Mbit/s | 53 | 44 |
| up 4 s in every 8 | 60 | 25 |
| up 12 s in every 82 | 166 | 83 |
| an x of 7 MB, up 10 s in every 25 | 79 | 54 |

**A fast line costs the same.** The old and the new client took turns at one cluster. Medians of an upload:

| | old | new | runs |
|---|---|---|---|
| 8 MB, no cap | 0.52 | 0.55 | 7, from 0.42 to 0.65 |
| 200 MB, no cap | 1.23, then 1.07 | 1.40, then 1.07 | 5, and 14 more since those differed |
| 8 MB, 100 Mbit/s and 30 ms | 1.57 | 1.52 | 5 |
| 8 MB, one worker of four paused | 3.48 | 3.59 | 3 |

**A real matrix.** Capytaine 2.3.1 made the matrix K of a semi-submersible in heave, on an unstructured mesh from gmsh: n = 4,050, complex, 262 MB. The line had 20 Mbit/s, 100 ms and 0.1% loss.
One `solve` took **117.5 s, against a floor of 105.0**, or 109 with the packets' headers. By numpy the relative residual is 3.3e-15, and x is 4.2e-16 from its own.
e786603f gets through this line too, in 119.2 s. While other tests shared the cores of the line's relay, the two took 138 and 157 s, and sent 1.04 and 1.22 times the bytes.

**Cost, and what is left.** A client whose whole cluster has gone silent now waits 90 or 600 s. A first contact still fails after 6 s.
A round trip of 2 s gets a tenth of the line for a small job. A line whose queue is filled by other programs' traffic was not measured.
