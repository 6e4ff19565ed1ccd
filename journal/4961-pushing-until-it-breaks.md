# Pushing until it breaks

**The questions, which only separate machines can answer.** What gives way under twice the office day's peak, with the largest matrix that the disks hold, with matrices that compress badly, and on 1,000 workers?
One machine hides each worker's own core and memory. The first three need a quarter of the full size: 64 machines with matrices of half the order give each worker the same bytes.
