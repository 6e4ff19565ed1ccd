# Where the time goes from coded tiles

**The questions, which only separate machines can answer.** [3700](3700-where-the-time-goes-at-the-full-size.md) left a solve of 125 s after the last byte. With the survey on arrival, products from the tiles' factors and a root whose steps overlap, what is left of it, and what do load cases take?
Do those fit a worker's 4 GiB? Each needs all 256 machines, since a strip's size and the number of pauses that a phase meets cannot be scaled down together. The method is that of 3700.

**The next questions.** Do the mends that followed that run hold at this size? And what does the slowest job of the office day's peak wait, with six lines and twelve jobs of their real sizes? That takes the same 256 machines, and one for each office.
