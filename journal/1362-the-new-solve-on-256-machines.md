# The new upload and solve on 256 machines

**Questions that one machine cannot answer.** It has the whole matrix in its page cache, 16 workers where the design is for 256, and no tunnel that takes half of each core.

1. What does each phase cost at n = 250,000, and which of them wait for the slowest of 256 workers?
2. Do two levels of skeleton rounds beat one, and the plain ring?
3. Does one host fill its link, and how long after its last byte is the answer there?
