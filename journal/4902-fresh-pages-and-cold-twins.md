# Fresh pages, and twins that have not read

**Problem.** At the full size the median block was compressed after 11 s, and the last after 21 ([4900](4900-from-the-last-byte-to-the-factors.md)). We took the last machines for slow ones, or busy with their links.

**Their counters say otherwise.** One of them never idled for 19 s. In seconds in which it moved under 0.2 MB, it spent 0.3 s computing and 0.6 s in the kernel, where an idle machine spends 0.1.
We take that for page faults, which a virtual machine pays dearly for. It was not profiled there. On one machine, clearing fresh pages is a third of a reader's first round.

A reader holds about 115 MB for each of its two or three strips, beside 90 MB of sums and three slabs. The upload left it 256 MB of touched buffers, and the smaller half of the terms came from the heap, which those do not feed.
And whenever a reader paused for 0.3 s, its twin was asked. That twin had to make the near tiles of two or three more strips, which took longer than the pause, and so became late for its own dozen blocks. Two pairs in three meet a pause in ten seconds.

| change | what it should gain |
|---|---|
| The upload touches up to 640 MiB, or a sixth of the memory. They are given back when memory is short | The faults of three strips move into the upload, in which workers idle for 70% |
| Small terms are copied into large buffers | So they use those pages |
| A piece of zeros is not held | Its tile need not be dense |
| A silent or late reader gets twice the time that its share takes to decode, from 0.3 s to 2.5 | At the full size a pause is waited out. A small matrix's twin is asked as soon as before |

**These were not timed apart,** and one machine cannot time them: its pages and its cores are not a worker's. The cost is 2.2 s more before the twin of a reader that has died silently is asked.
[4021](4021-compressing-from-the-coded-factors.md) had shortened that wait without timing it, on the ground that a twin begins at once. It does so only for strips that it has read.
