# The readers of a wide pass held more than was counted

**Found by** reading, and left open in [2253](2253-two-uses-of-memory-had-no-check.md).

**Cause.** A reader's working memory has room for five copies of a batch of 32 MiB. The verdict's hundred vectors are 200 MB at n = 250,000.

**Fix.** A wider pass is made in slices of that size.

**Test.** `Batches.GiveTheReadersOfAWidePassNoMoreAtOnceThanOfABatch`.

**Cost.** From n = 42,000 such a pass reads A more than once: seven times at 250,000. Only very soft matrices make one.
