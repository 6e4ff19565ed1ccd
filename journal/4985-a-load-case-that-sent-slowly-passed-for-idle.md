# A load case that sent slowly passed for idle

**Found by** an independent test of [4944](4944-idle-uploads-decided-what-was-evicted.md).

**How it showed.** A load case sent 16 MB of b at 2 Mbit/s, with no pause. After 25 s it was released as idle. On short disks its matrix was then evicted before its commit.

**Cause.** A worker renewed the hold only when it had the whole of a part. A part of b has 8 MiB, and several share the line, so none may end within 20 s.

**Fix.** The worker also renews the hold while a part arrives, or waits for memory. A sender that falls silent is cut off by the server's least rate, as before, and is idle from then on.

**Test.** `test_a_load_case_holds_its_matrix_while_one_part_of_b_crawls_in`.

**Cost.** A part of b that takes over 2 s costs one read of its job. If that is a load case, it costs a touch every 4 s too.
